//! Builds the index of one column in bounded memory. The output depends only on the input.

mod calibration;
mod cluster_order;
mod clustering;
mod cosine_bounds;
mod covariance;
mod encoding;
mod kmeans;
mod loader;
mod matrix;
mod ordered_copy;
mod points;
mod reassignment;
mod residual_lists;
mod shaping;

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;

use self::calibration::Calibrator;
use self::cosine_bounds::ResidualMatches;
use self::encoding::{ClusterEncoder, Encoder};
use self::loader::VectorLoader;
pub(crate) use self::ordered_copy::{BucketedAttribute, OrderingAttributes};
use self::ordered_copy::{CopyOrder, write_copy};
use self::residual_lists::{ResidualLists, ResidualLoader};
use super::calibration::Calibration;
use super::codes::{BlockWriter, ErrorSample, get_block_length};
use super::digests::DigestTables;
use super::directory::{DirectoryWriter, split_cluster};
use super::distance::get_stored_length;
use super::index::{Header, HeaderExtensions, ProbeModel, VectorIndex};
use super::routing::{ClusterProfile, RoutingHeader, encode_profiles, store_cosine_bounds};
use super::space::{VectorClass, get_padded_dimension_count};
use crate::format::FormatVersion;
use crate::format::size_threshold::resolve_threshold;
use crate::model::{IndexError, Result, VectorType};
use crate::simd::{BLOCK_ROW_COUNT, Simd};

/// A column of at most this many bytes and rows gets no codes: scoring it takes a few microseconds.
const UNCLUSTERED_LENGTH_MAX: usize = 64 << 10;
const UNCLUSTERED_COUNT_MAX: usize = 128;

/// The largest directory in a root, where it saves a round: that of 400,000 rows of 768 dimensions.
const ROOT_DIRECTORY_LENGTH_MAX: usize = 768 << 10;

/// Shorter codes are scanned whole: a probe would cost as much in requests, and enlarge the root.
const ROUTED_CODES_LENGTH_MIN: usize = 1_600_000;

/// The limits of the clusters that are encoded, in parallel, before they are written.
const ENCODING_BATCH_LENGTH_MAX: usize = 128;
const ENCODING_BATCH_ROW_COUNT_MAX: usize = 32 << 10;

/// Shorter codes cost less than three requests, so they get no ordered copy.
const COPIED_CODES_LENGTH_MIN: usize = 256 << 10;

/// The counts of more clusters would exceed 128 KiB of the root.
const COUNTED_CLUSTER_COUNT_MAX: usize = 4096;

/// The destination of an index.
pub(crate) trait IndexOutput: Write {
    /// Returns the number of bytes written.
    fn get_offset(&self) -> u64;

    /// Fills `output` from `offset`. The bytes must lie within one write.
    fn read_written(&self, offset: u64, output: &mut [u8]) -> std::io::Result<()>;
}

/// A cluster in an [`IndexOutput`].
struct WrittenCluster {
    positions: Range<u32>,
    /// The bytes of its blocks.
    codes: Range<u64>,
    profile: ClusterProfile,
}

/// The vectors of a column. They are read several times, in any order, from several threads.
pub(crate) trait VectorSource: Sync {
    /// Returns the class of each vector.
    fn get_classes(&self) -> &[VectorClass];

    /// Returns the [digest](super::compute_digest) of each vector.
    fn get_digests(&self) -> &[u32];

    /// Calls `visit` with the little-endian elements of each vector of `indexes`.
    fn visit_vectors(&self, indexes: &[u32], visit: &mut dyn FnMut(&[u8])) -> Result<()>;
}

/// The vectors of a column, grouped into clusters, with near clusters adjacent.
pub(crate) struct VectorLayout {
    vector_type: VectorType,
    order: Vec<u32>,
    cluster_sizes: Vec<u32>,
    unclustered_count: u32,
    zero_count: u32,
    version: FormatVersion,
    /// Whether the index gets [routing](super::routing).
    is_routed: bool,
    /// Whether it omits the routing and the noise shaping, because a merge will replace it.
    is_provisional: bool,
}

impl VectorLayout {
    /// Clusters the vectors of `source`. A large column uses the current rayon thread pool.
    pub(crate) fn compute(
        vector_type: VectorType,
        source: &dyn VectorSource,
        version: FormatVersion,
        may_be_provisional: bool,
    ) -> Result<Self> {
        let loader = VectorLoader::new(vector_type, source);
        let select_class = |selected| -> Vec<u32> {
            let classes = (0..).zip(source.get_classes());
            classes.filter_map(|(index, &class)| (class == selected).then_some(index)).collect()
        };
        let mut clustered = select_class(VectorClass::Quantizable);
        let mut unclustered = select_class(VectorClass::Oversized);
        let zero = select_class(VectorClass::Zero);
        if clustered.len() <= UNCLUSTERED_COUNT_MAX
            && clustered.len() * get_stored_length(vector_type) <= UNCLUSTERED_LENGTH_MAX
        {
            unclustered.append(&mut clustered);
        }
        let is_provisional = may_be_provisional && needs_routing(vector_type, clustered.len());
        // Sparse neighbors share single coordinates, which no centroid or radius predicts.
        let is_routed = version >= FormatVersion::V4
            && !is_provisional
            && needs_routing(vector_type, clustered.len())
            && !loader.is_sparse(&clustered)?;
        let clusters = clustering::cluster_vectors(&loader, clustered, is_routed, is_provisional)?;
        Ok(Self {
            version,
            is_provisional,
            is_routed: is_routed && clusters.len() > 1,
            vector_type,
            cluster_sizes: clusters.iter().map(|cluster| cluster.len() as u32).collect(),
            unclustered_count: unclustered.len() as u32,
            zero_count: zero.len() as u32,
            order: clusters.into_iter().flatten().chain(unclustered).chain(zero).collect(),
        })
    }

    /// Returns the source index of the vector at each position.
    pub(crate) fn get_order(&self) -> &[u32] {
        &self.order
    }

    pub(crate) fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Reports whether the column may have ordered copies.
    pub(crate) fn needs_ordered_copies(&self) -> bool {
        let code_length = self.vector_type.dimension_count.div_ceil(8) as usize;
        self.cluster_sizes.len() > 1
            && self.order.len() * code_length >= resolve_threshold(COPIED_CODES_LENGTH_MIN)
    }

    /// Writes the data of the index, and returns its root. `ordinals` gives the row of each source
    /// index; `None` means that the rows are stored in the order of [`Self::get_order`].
    pub(crate) fn write(
        &self,
        source: &dyn VectorSource,
        ordinals: Option<&[u32]>,
        attributes: &OrderingAttributes,
        output: &mut dyn IndexOutput,
    ) -> Result<Vec<u8>> {
        let (loader, data_offset) =
            (VectorLoader::new(self.vector_type, source), output.get_offset());
        let clustered = &self.order[..self.cluster_sizes.iter().sum::<u32>() as usize];
        let center = loader.compute_center(clustered)?;
        let encoder = Encoder::train(&loader, clustered, &center, !self.is_provisional)?;
        let encoder = ClusterEncoder { loader: &loader, center: &center, encoder: &encoder };
        let (mut header, mut directory, clusters) = self.write_clusters(&encoder, output)?;
        let mut residual_rows = Vec::new();
        if self.is_routed {
            let get_members = |Range { start, end }| &self.order[start as usize..end as usize];
            let members = Vec::from_iter(clusters.iter().map(|c| get_members(c.positions.clone())));
            let residuals = ResidualLoader { loader: &loader, center: &center, clusters: &members };
            let (routing, bytes, order) =
                Self::build_routing(encoder.encoder, &residuals, source, &clusters)?;
            header.routing = Some(routing);
            let routing_start = directory.len();
            directory.extend(bytes);
            residual_rows = vec![u32::MAX; clustered.len()];
            order
                .iter()
                .zip(0..)
                .for_each(|(&position, row)| residual_rows[position as usize] = row);
            let index = VectorIndex::from_header(header.clone());
            let calibrator = Calibrator {
                loader: &loader,
                index: &index,
                directory: &Bytes::from(directory.clone()),
                clustered,
                residual_rows: &residual_rows,
            };
            header.routing = calibrator.calibrate_routing()?;
            if let Some(routing) = header.routing {
                let matches =
                    ResidualMatches::measure_matches(&residuals, self.vector_type.dimension_count)?;
                let bounds = matches.compute_bounds(routing.calibration.temperature);
                store_cosine_bounds(&mut directory[routing_start..], &bounds);
                header.probe_model = ProbeModel::COSINE_BOUNDS;
            }
        }
        header.is_directory_in_root =
            directory.len() <= resolve_threshold(ROOT_DIRECTORY_LENGTH_MAX);
        if let Some(ordinals) = ordinals {
            header.has_ordinals = true;
            let encode_ordinal = |&index: &u32| ordinals[index as usize].to_le_bytes();
            output.write_all(&self.order.iter().flat_map(encode_ordinal).collect::<Vec<_>>())?;
        }
        if !header.is_directory_in_root {
            output.write_all(&std::mem::take(&mut directory))?;
        }
        if let Some(mut order) = CopyOrder::compute(attributes, clustered) {
            if header.is_directory_in_root && clusters.len() <= COUNTED_CLUSTER_COUNT_MAX {
                order.count_rows(&clusters);
            }
            order.write_codes(&clusters, header.bit_count as usize, output)?;
            header.extensions.copy_layout = Some(order.layout);
        }
        if let Some(routing) = &mut header.routing {
            routing.residual_start = output.get_offset() - data_offset;
            let row_count = routing.residual_row_count as usize;
            write_copy(&clusters, &residual_rows, row_count, loader.bit_count, output)?;
        }
        let digests = clustered.iter().map(|&index| source.get_digests()[index as usize]);
        header.digest_tables = DigestTables::write(digests, data_offset, output)?;
        let header = header
            .encode_header(self.version)
            .map_err(|error| IndexError::Io(error.to_string()))?;
        Ok([header, directory].concat())
    }

    /// Returns the header and the bytes of the routing, and the positions of all residual lists.
    fn build_routing(
        encoder: &Encoder,
        residuals @ &ResidualLoader { loader, clusters, .. }: &ResidualLoader<'_>,
        source: &dyn VectorSource,
        written: &[WrittenCluster],
    ) -> Result<(RoutingHeader, Vec<u8>, Vec<u32>)> {
        let mut profiles = Vec::from_iter(written.iter().map(|cluster| cluster.profile));
        let mut digests = Vec::new();
        for (members, cluster_index) in clusters.iter().zip(0u32..) {
            digests
                .extend(members.iter().map(|&i| (source.get_digests()[i as usize], cluster_index)));
        }
        digests.sort_unstable();
        digests.dedup();
        for &(_, index) in digests.chunk_by(|a, b| a.0 == b.0).filter(|g| g.len() > 1).flatten() {
            profiles[index as usize].has_external_copy = true;
        }

        let ResidualLists { lists, centroids } = residuals.build_lists()?;
        let (mut bytes, mut order) = (encode_profiles(&profiles), Vec::new());
        for list in lists.iter().chain([&Vec::new()]) {
            bytes.extend((order.len() as u32).to_le_bytes());
            order.extend(list);
        }
        let size = loader.bit_count;
        let encode_block = |centroids: &&[f32]| {
            let (mut block, origin) = (BlockWriter::default(), vec![0.0; size]);
            for (centroid, code) in centroids.chunks(size).zip(encoder.encode_residuals(centroids))
            {
                // This penalty leaves only the product with the query.
                let penalty = -Simd::detect().compute_dot_product(centroid, centroid);
                block.add_residual(centroid, code.as_ref(), &origin, penalty);
            }
            block.into_bytes()
        };
        let batches = Vec::from_iter(centroids.chunks(BLOCK_ROW_COUNT * size));
        bytes.extend(loader.parallelism.map_items(&batches, encode_block).concat());
        let header = RoutingHeader {
            calibration: Calibration::default(),
            residual_list_count: lists.len() as u32,
            residual_row_count: order.len() as u32,
            residual_start: 0,
        };
        Ok((header, bytes, order))
    }

    /// Writes the clusters, and returns their header, directory and locations.
    fn write_clusters(
        &self,
        encoder: &ClusterEncoder<'_>,
        output: &mut dyn IndexOutput,
    ) -> Result<(Header, Vec<u8>, Vec<WrittenCluster>)> {
        let clustered_count: u32 = self.cluster_sizes.iter().sum();
        let clustered = &self.order[..clustered_count as usize];
        let loader = encoder.loader;
        let (mut directory, mut errors) = (DirectoryWriter::default(), Vec::new());

        let positions = self.cluster_sizes.iter().scan(0, |end, &size| {
            *end += size;
            Some(*end - size..*end)
        });
        let contents = Vec::from_iter(positions);
        let mut clusters = Vec::with_capacity(contents.len());
        let batch_length = ENCODING_BATCH_ROW_COUNT_MAX * contents.len() / clustered.len().max(1);
        for batch in contents.chunks(batch_length.clamp(1, ENCODING_BATCH_LENGTH_MAX)) {
            let results = loader.parallelism.map_items(batch, |positions| {
                encoder.encode_vectors(&clustered[positions.start as usize..positions.end as usize])
            });
            for (result, positions) in results.into_iter().zip(batch) {
                let cluster = result?;
                output.write_all(&cluster.bytes)?;
                let length = split_cluster(&cluster.bytes, loader.bit_count).1.len();
                let codes = output.get_offset() - length as u64..output.get_offset();
                clusters.push(WrittenCluster {
                    positions: positions.clone(),
                    codes,
                    profile: ClusterProfile {
                        penalty: cluster.penalty,
                        radii: cluster.radii,
                        has_external_copy: false,
                    },
                });
                let code = cluster.centroid_code.as_ref();
                directory.add_cluster(
                    positions.len() as u32,
                    &cluster.centroid,
                    code,
                    cluster.penalty,
                );
                errors.extend(cluster.error);
            }
        }

        let (directory, block_count) = directory.finish_directory();
        let extensions = HeaderExtensions { has_packed_axes: true, ..Default::default() };
        let header = Header {
            vector_type: self.vector_type,
            clustered_count,
            unclustered_count: self.unclustered_count,
            zero_count: self.zero_count,
            cluster_count: self.cluster_sizes.len() as u32,
            block_count,
            bit_count: loader.bit_count as u32,
            has_ordinals: false,
            is_directory_in_root: false,
            probe_model: ProbeModel::create_default(clustered_count),
            center: encoder.center.to_vec(),
            error_sample: ErrorSample::new(&errors),
            extensions,
            digest_tables: DigestTables::default(),
            routing: None,
        };
        Ok((header, directory, clusters))
    }
}

/// Reports whether a column with the codes of `row_count` rows gets [routing](super::routing) in version 4.
pub(crate) fn needs_routing(vector_type: VectorType, row_count: usize) -> bool {
    let block_length =
        get_block_length(get_padded_dimension_count(vector_type.dimension_count as usize));
    row_count * block_length / BLOCK_ROW_COUNT >= resolve_threshold(ROUTED_CODES_LENGTH_MIN)
}

pub(crate) fn invert_permutation(permutation: &[u32]) -> Vec<u32> {
    let mut inverse = vec![0; permutation.len()];
    (0..).zip(permutation).for_each(|(index, &value)| inverse[value as usize] = index);
    inverse
}
