//! Builds the index of one column in bounded memory. The output depends only on the input.

mod calibration;
mod cluster_order;
mod clustering;
mod encoding;
mod kmeans;
mod loader;
mod matrix;
mod ordered_copy;
mod points;
mod reassignment;
mod shaping;
mod temperature;

use std::io::Write;
use std::ops::Range;

use self::calibration::{Calibration, Calibrator};
use self::encoding::{ClusterEncoder, Encoder};
use self::loader::VectorLoader;
use self::ordered_copy::CopyOrder;
pub(crate) use self::ordered_copy::{BucketedAttribute, OrderingAttributes};
use super::codes::ErrorSample;
use super::digests::DigestTables;
use super::directory::{Directory, DirectoryWriter, split_cluster};
use super::distance::get_stored_length;
use super::index::{Header, HeaderExtensions};
use super::space::VectorClass;
use crate::compat::projection::CodeSize;
use crate::format::size_threshold::resolve_threshold;
use crate::model::{IndexError, Result, VectorType};

/// A column of at most this many bytes and rows gets no codes: scoring it takes a few microseconds.
const UNCLUSTERED_LENGTH_MAX: usize = 64 << 10;
const UNCLUSTERED_COUNT_MAX: usize = 128;

/// The largest directory in a root, which every commit rewrites: 3,000 clusters of 768 dimensions.
const ROOT_DIRECTORY_LENGTH_MAX: usize = 448 << 10;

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
    penalty: f32,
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
}

impl VectorLayout {
    /// Clusters the vectors of `source`. A large column uses the current rayon thread pool.
    pub(crate) fn compute(vector_type: VectorType, source: &dyn VectorSource) -> Result<Self> {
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
        let clusters = clustering::cluster_vectors(&loader, clustered)?;
        Ok(Self {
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
        let (mut header, mut directory, clusters) = self.write_clusters(&loader, output)?;
        if let Some(ordinals) = ordinals {
            header.has_ordinals = true;
            let encode_ordinal = |&index: &u32| ordinals[index as usize].to_le_bytes();
            output.write_all(&self.order.iter().flat_map(encode_ordinal).collect::<Vec<_>>())?;
        }
        if !header.is_directory_in_root {
            output.write_all(&std::mem::take(&mut directory))?;
        }
        let clustered = &self.order[..header.clustered_count as usize];
        if let Some(mut order) = CopyOrder::compute(attributes, clustered) {
            if header.is_directory_in_root && clusters.len() <= COUNTED_CLUSTER_COUNT_MAX {
                order.count_rows(&clusters);
            }
            order.write_codes(&clusters, header.bit_count as usize, output)?;
            header.extensions.copy_layout = Some(order.layout);
        }
        let digests = clustered.iter().map(|&index| source.get_digests()[index as usize]);
        header.digest_tables = DigestTables::write(digests, data_offset, output)?;
        let header = header.encode_header().map_err(|error| IndexError::Io(error.to_string()))?;
        Ok([header, directory].concat())
    }

    /// Writes the clusters, and returns their header, directory and locations.
    fn write_clusters(
        &self,
        loader: &VectorLoader<'_>,
        output: &mut dyn IndexOutput,
    ) -> Result<(Header, Vec<u8>, Vec<WrittenCluster>)> {
        let clustered_count: u32 = self.cluster_sizes.iter().sum();
        let clustered = &self.order[..clustered_count as usize];
        let center = loader.compute_center(clustered)?;
        let mut calibrator = Calibrator::new(loader, clustered, &center)?;
        let encoder = Encoder::train(loader, clustered, &center)?;
        let (mut directory, mut errors) = (DirectoryWriter::default(), Vec::new());

        let positions = self.cluster_sizes.iter().scan(0, |end, &size| {
            *end += size;
            Some(*end - size..*end)
        });
        let contents = Vec::from_iter(positions);
        let cluster_encoder = ClusterEncoder { loader, center: &center, encoder: &encoder };
        let mut clusters = Vec::with_capacity(contents.len());
        let batch_length = ENCODING_BATCH_ROW_COUNT_MAX * contents.len() / clustered.len().max(1);
        for batch in contents.chunks(batch_length.clamp(1, ENCODING_BATCH_LENGTH_MAX)) {
            let results = loader.parallelism.map_items(batch, |positions| {
                let members = &clustered[positions.start as usize..positions.end as usize];
                let (mut matches, mut position) = (Vec::new(), positions.start);
                let cluster = cluster_encoder.encode_vectors(members, |vectors| {
                    matches.extend(calibrator.find_matches(vectors, position));
                    position += (vectors.len() / loader.bit_count) as u32;
                })?;
                Ok::<_, IndexError>((cluster, matches))
            });
            for (result, positions) in results.into_iter().zip(batch) {
                let (cluster, matches) = result?;
                output.write_all(&cluster.bytes)?;
                let length = split_cluster(&cluster.bytes, loader.bit_count).1.len();
                let codes = output.get_offset() - length as u64..output.get_offset();
                clusters.push(WrittenCluster {
                    positions: positions.clone(),
                    codes,
                    penalty: cluster.penalty,
                });
                let code = cluster.centroid_code.as_ref();
                directory.add_cluster(
                    positions.len() as u32,
                    &cluster.centroid,
                    code,
                    cluster.penalty,
                );
                calibrator.add_matches(matches);
                errors.extend(cluster.error);
            }
        }

        let (directory, block_count) = directory.finish_directory();
        let (dimension_count, bit_count) = (loader.bit_count, loader.bit_count);
        let size = CodeSize { dimension_count, bit_count, has_packed_axes: true };
        let view = Directory::new(&directory, self.cluster_sizes.len(), size);
        let Calibration { depths, model: neighbor_model } =
            calibrator.fit_model(&view, &self.cluster_sizes, loader.parallelism);
        let extensions = HeaderExtensions { has_packed_axes: true, ..Default::default() };
        let header = Header {
            vector_type: self.vector_type,
            clustered_count,
            unclustered_count: self.unclustered_count,
            zero_count: self.zero_count,
            cluster_count: self.cluster_sizes.len() as u32,
            block_count,
            bit_count: bit_count as u32,
            has_ordinals: false,
            is_directory_in_root: directory.len() <= resolve_threshold(ROOT_DIRECTORY_LENGTH_MAX),
            depths,
            neighbor_model,
            center,
            error_sample: ErrorSample::new(&errors),
            extensions,
            digest_tables: DigestTables::default(),
        };
        Ok((header, directory, clusters))
    }
}

pub(crate) fn invert_permutation(permutation: &[u32]) -> Vec<u32> {
    let mut inverse = vec![0; permutation.len()];
    (0..).zip(permutation).for_each(|(index, &value)| inverse[value as usize] = index);
    inverse
}
