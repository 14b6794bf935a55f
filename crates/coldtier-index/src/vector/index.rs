//! The stored form of a vector index.
//!
//! A vector's position is its index in the column's cluster order. Positions with a code come
//! first, then those that are always scored exactly (all of a tiny column, and vectors with a norm
//! above 1e15), then zero vectors of a cosine column. `width` is the dimension count rounded up to
//! a multiple of 64, and `bits` is the length of a code. Numbers are little-endian.
//!
//! ```text
//! root part = header (type, counts, bits, probe model, center, error sample),
//!             in version 2 its extensions (packed axes, replica blocks, their temperature, copy layout),
//!             in version 3 the offset, entry count and greatest deviation of each digest table,
//!             in version 4 the optional header of the routing, directory if at most 768 KiB
//! data      = clusters, ordinal of each position (u32; further columns only), directory if larger, ordered copies,
//!             residual lists, digest tables
//! directory = (first position u32, first block u32) x (clusters + 1), blocks of centroid codes, projection,
//!             first replica block u32 x (clusters + 1) if there are replicas, routing
//! cluster   = centroid step f32, centroid i8 x width, blocks of row codes, replica blocks
//! replica block = position u32 x 16, block
//! block     = offset f32 x 16, scale f32 x 16, then each code byte for all 16 rows in turn
//! ```
//!
//! A code holds the signs of the rotated vector's residual from its centroid. In a column of at
//! least 8,192 vectors with at most 1,536 dimensions, some signs are inverted to lower the error
//! for typical queries, and the header has the quantization errors of 32 rows at one byte per
//! element, from which a query derives its error bounds.
//!
//! In a large column of at least 768 dimensions whose variance is concentrated, `bits` is two
//! thirds of `width`. Each bit is then the sign of one axis, and the projection is `(step f32,
//! axis) x bits`. Otherwise `bits` is `width` and the projection is empty.
//!
//! | Version | Unprojected codes would have | An axis is |
//! |---|---|---|
//! | 1 | 32 MiB | `i8 x width` |
//! | 2 | `20 x width^2` bytes: 122,880 rows of 768 dimensions | packed: byte `i` has elements `i` (low half) and `i + width / 2`, each plus 7.5 |
//!
//! In version 2, a column with 1 MiB of codes gives about 40% of its vectors, or 70% from 100,000
//! rows, a *replica*: a code of their residual from a second centroid, in that cluster. The padding
//! of a replica block or copy block has position 2^32 - 1. In version 3, a new column has no
//! replicas and no projection.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::codes::ErrorSample;
use super::digests::DigestTables;
use super::directory::{Directory, get_clusters_length, get_directory_length};
use super::extents::REQUEST_COST;
use super::ordered_copy::{CopyLayout, get_copy_block_length};
use super::rotation::rotate_vector;
use super::routing::{Routing, RoutingHeader};
use super::space::{add_scaled, get_padded_dimension_count};
use crate::compat::projection::CodeSize;
use crate::format::FormatVersion;
use crate::model::{AttributeId, IndexError, Result, VectorType};
use crate::plan::SegmentReader;
use crate::simd::BLOCK_ROW_COUNT;

/// Beyond this length of the codes, the cost of a request grows in proportion, as the storage
/// planner raises it for a round of many requests.
const FIXED_COST_CODES_LENGTH_MAX: f32 = 40e6;
const COST_FACTOR_MAX: f32 = 8.0;

/// The description of an index. Positions are in the order clustered, unclustered, zero.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) vector_type: VectorType,
    /// The number of vectors that have a code.
    pub(crate) clustered_count: u32,
    /// The number of vectors that every search scores exactly.
    pub(crate) unclustered_count: u32,
    /// The number of zero vectors, under the cosine distance.
    pub(crate) zero_count: u32,
    pub(crate) cluster_count: u32,
    pub(crate) block_count: u32,
    /// The length of a code.
    pub(crate) bit_count: u32,
    pub(crate) has_ordinals: bool,
    pub(crate) is_directory_in_root: bool,
    pub(crate) probe_model: ProbeModel,
    /// The point that is subtracted from every vector before the rotation.
    pub(crate) center: Vec<f32>,
    /// Empty unless the codes are noise-shaped.
    pub(crate) error_sample: ErrorSample,
    #[serde(skip)]
    pub(crate) extensions: HeaderExtensions,
    /// They follow the extensions from version 3 on, and are empty before.
    #[serde(skip)]
    pub(crate) digest_tables: DigestTables,
    /// It follows those from version 4 on. A column without it is scanned whole.
    #[serde(skip)]
    pub(crate) routing: Option<RoutingHeader>,
}

/// The depths and the optional temperature and norm by which releases up to 0.3 choose their first
/// clusters. No search uses them now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProbeModel([u32; 7], Option<[f32; 2]>);

impl ProbeModel {
    /// Marks a [routing](super::routing) whose cosine bounds were measured.
    pub(crate) const COSINE_BOUNDS: Self = Self([0; 7], None);

    pub(crate) fn create_default(row_count: u32) -> Self {
        Self([(row_count / 8).max(2048); 7], None)
    }
}

/// What version 2 adds to a header. Version 1 implies the defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeaderExtensions {
    pub(crate) has_packed_axes: bool,
    pub(crate) replica_block_count: u32,
    /// A part of the [`ProbeModel`].
    pub(crate) replica_temperature: Option<f32>,
    pub(crate) copy_layout: Option<CopyLayout>,
}

impl Header {
    pub(crate) fn encode_header(&self, version: FormatVersion) -> postcard::Result<Vec<u8>> {
        let bytes = postcard::to_stdvec(&(self, &self.extensions, &self.digest_tables))?;
        if version >= FormatVersion::V4 {
            postcard::to_extend(&self.routing, bytes)
        } else {
            Ok(bytes)
        }
    }

    /// Returns the header at the start of `bytes`, and the remainder.
    fn decode(bytes: &[u8], version: FormatVersion) -> postcard::Result<(Self, &[u8])> {
        let (mut header, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        if version >= FormatVersion::V2 {
            (header.extensions, rest) = postcard::take_from_bytes(rest)?;
        }
        if version >= FormatVersion::V3 {
            (header.digest_tables, rest) = postcard::take_from_bytes(rest)?;
        }
        if version >= FormatVersion::V4 {
            (header.routing, rest) = postcard::take_from_bytes(rest)?;
        }
        Ok((header, rest))
    }
}

/// The index of one vector column of a segment.
#[derive(Clone, Debug)]
pub(crate) struct VectorIndex {
    pub(crate) header: Header,
    pub(crate) data_offset: u64,
    root_directory: Bytes,
    /// What the first query has found in the directory for all others.
    pub(super) offset_range: OnceLock<[f32; 2]>,
}

impl VectorIndex {
    /// Opens the index with `root`, whose data starts at `data_offset` in the segment's data.
    pub(crate) fn open(root: Bytes, version: FormatVersion, data_offset: u64) -> Result<Self> {
        let create_error = |reason: String| IndexError::Corrupt(format!("vector index: {reason}"));
        let (header, rest) =
            Header::decode(&root, version).map_err(|error| create_error(error.to_string()))?;
        let root_directory = root.slice_ref(rest);
        let index = Self { header, data_offset, root_directory, offset_range: OnceLock::new() };
        index.validate_header().map_err(create_error)?;
        Ok(index)
    }

    /// Returns the index of `header` that is being built, and has no stored bytes.
    pub(crate) fn from_header(header: Header) -> Self {
        Self {
            header,
            data_offset: 0,
            root_directory: Bytes::new(),
            offset_range: Default::default(),
        }
    }

    fn validate_header(&self) -> Result<(), String> {
        let Header { clustered_count, unclustered_count, zero_count, cluster_count, .. } =
            self.header;
        let counts = [clustered_count, unclustered_count, zero_count];
        if counts.into_iter().try_fold(0, u32::checked_add).is_none() {
            return Err(format!("the sum of the vector counts {counts:?} overflows"));
        }
        if cluster_count > clustered_count || (cluster_count == 0) != (clustered_count == 0) {
            return Err(format!("{cluster_count} clusters cannot hold {clustered_count} vectors"));
        }
        let dimension_count = self.header.vector_type.dimension_count as usize;
        if !(1..=usize::from(u16::MAX)).contains(&dimension_count) {
            return Err(format!("dimension count {dimension_count} is out of range"));
        }
        let CodeSize { dimension_count: bit_count_max, bit_count, .. } = self.get_code_size();
        if !(64..=bit_count_max).contains(&bit_count) || !bit_count.is_multiple_of(64) {
            return Err(format!("codes of {dimension_count} dimensions have {bit_count} bits"));
        }
        let center_length = self.header.center.len();
        if cluster_count > 0 && center_length != dimension_count {
            return Err(format!("center has {center_length} elements, expected {dimension_count}"));
        }
        let length = self.root_directory.len();
        if self.header.is_directory_in_root && length != self.get_directory_length() {
            return Err(format!("directory of {cluster_count} clusters has {length} bytes"));
        }
        if self.data_offset > u64::MAX / 2 {
            return Err(format!("data offset {} is out of range", self.data_offset));
        }
        if let Some(routing) = self.header.routing.filter(|r| r.residual_start > u64::MAX / 4) {
            return Err(format!("residual list offset {} is out of range", routing.residual_start));
        }
        let copy_layout = self.header.extensions.copy_layout.as_ref();
        copy_layout.map_or(Ok(()), |layout| layout.validate_layout(clustered_count, cluster_count))
    }

    /// Reports whether release 0.4 has routed the column, so that a search reads most of its clusters.
    pub(crate) fn lacks_cosine_bounds(&self) -> bool {
        self.header.routing.is_some() && self.header.probe_model != ProbeModel::COSINE_BOUNDS
    }

    /// Returns the number of rows that have a vector.
    pub(crate) fn get_vector_count(&self) -> u32 {
        self.header.clustered_count + self.header.unclustered_count + self.header.zero_count
    }

    pub(crate) fn get_code_size(&self) -> CodeSize {
        let dimension_count =
            get_padded_dimension_count(self.header.vector_type.dimension_count as usize);
        CodeSize {
            dimension_count,
            bit_count: self.header.bit_count as usize,
            has_packed_axes: self.header.extensions.has_packed_axes,
        }
    }

    /// Returns the normalized `vector` minus the center, rotated.
    pub(crate) fn rotate_vector(&self, vector: &[f32]) -> Vec<f32> {
        let dimension_count = self.get_code_size().dimension_count;
        let mut rotated = vec![0.0; dimension_count];
        rotated[..vector.len()].copy_from_slice(vector);
        add_scaled(&mut rotated, -1.0, &self.header.center);
        rotate_vector(&mut rotated, &mut vec![0.0; dimension_count]);
        rotated
    }

    fn get_directory_length(&self) -> usize {
        let has_replicas = self.header.extensions.replica_block_count > 0;
        get_directory_length(self.header.cluster_count as usize, has_replicas, self.get_code_size())
            + self.get_routing_length()
    }

    fn get_routing_length(&self) -> usize {
        let Header { routing, cluster_count, bit_count, .. } = self.header;
        routing.map_or(0, |routing| routing.get_length(cluster_count as usize, bit_count as usize))
    }

    /// Returns the length of the clusters without their replicas, from which prices are derived.
    pub(crate) fn get_codes_length(&self) -> u64 {
        get_clusters_length(
            self.header.cluster_count,
            self.header.block_count,
            0,
            self.get_code_size(),
        )
    }

    /// Returns the unneeded bytes that cost as much as one more request.
    pub(crate) fn get_request_cost(&self) -> f32 {
        let ratio = self.get_codes_length() as f32 / FIXED_COST_CODES_LENGTH_MAX;
        REQUEST_COST * ratio.clamp(1.0, COST_FACTOR_MAX)
    }

    pub(crate) fn get_clusters_length(&self) -> u64 {
        let Header { cluster_count, block_count, .. } = self.header;
        get_clusters_length(
            cluster_count,
            block_count,
            self.header.extensions.replica_block_count,
            self.get_code_size(),
        )
    }

    pub(crate) fn get_clusters_range(&self) -> Range<u64> {
        self.data_offset..self.data_offset + self.get_clusters_length()
    }

    /// Returns the range of the ordinals, which is empty if they equal the positions.
    pub(crate) fn get_ordinals_range(&self) -> Range<u64> {
        let start = self.get_clusters_range().end;
        let count = if self.header.has_ordinals { self.get_vector_count() } else { 0 };
        start..start + 4 * u64::from(count)
    }

    /// Returns the range of the directory, unless it is in the root.
    pub(crate) fn get_directory_range(&self) -> Option<Range<u64>> {
        let start = self.get_ordinals_range().end;
        let range = start..start + self.get_directory_length() as u64;
        (!self.header.is_directory_in_root).then_some(range)
    }

    /// Returns the range of `blocks` of the ordered copies.
    pub(crate) fn get_copy_range(&self, blocks: Range<u64>) -> Range<u64> {
        let start = self.get_directory_range().unwrap_or(self.get_ordinals_range()).end;
        let block_length = get_copy_block_length(self.header.bit_count as usize) as u64;
        start + blocks.start * block_length..start + blocks.end * block_length
    }

    /// Returns the range of the blocks that hold `rows` of the residual lists of `routing`.
    pub(crate) fn get_residual_range(
        &self,
        routing: RoutingHeader,
        rows: Range<u32>,
    ) -> Range<u64> {
        let size = BLOCK_ROW_COUNT as u64;
        let blocks = u64::from(rows.start) / size..u64::from(rows.end).div_ceil(size);
        let start = self.data_offset + routing.residual_start;
        let block_length = get_copy_block_length(self.header.bit_count as usize) as u64;
        start + blocks.start * block_length..start + blocks.end * block_length
    }

    /// Iterates over the attributes that order the copies of the codes.
    pub(crate) fn iterate_ordered_attributes(&self) -> impl Iterator<Item = AttributeId> {
        self.header
            .extensions
            .copy_layout
            .iter()
            .flat_map(|copy| &copy.attributes)
            .map(|attribute| attribute.attribute_id)
    }

    /// Wraps the result of [`Self::read_directory`].
    pub(crate) fn open_directory<'a>(&self, bytes: &'a [u8]) -> Directory<'a> {
        let bytes = &bytes[..bytes.len() - self.get_routing_length()];
        Directory::new(bytes, self.header.cluster_count as usize, self.get_code_size())
    }

    /// Wraps the routing in the result of [`Self::read_directory`].
    pub(crate) fn open_routing<'a>(&self, bytes: &'a [u8]) -> Option<Routing<'a>> {
        let Header { routing, cluster_count, bit_count, .. } = self.header;
        let bytes = &bytes[bytes.len() - self.get_routing_length()..];
        Some(Routing::new(routing?, bytes, cluster_count as usize, bit_count as usize))
    }

    pub(crate) async fn read_directory(&self, reader: SegmentReader<'_>) -> Result<Bytes> {
        match self.get_directory_range() {
            Some(range) => reader.read_range(range).await,
            None => Ok(self.root_directory.clone()),
        }
    }
}
