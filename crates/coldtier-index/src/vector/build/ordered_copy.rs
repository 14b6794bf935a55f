//! Writes the [ordered copies](crate::vector::ordered_copy) from the clusters' own codes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::iter::repeat_n;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{IndexOutput, WrittenCluster};
use crate::model::{AttributeId, Result};
use crate::simd::BLOCK_ROW_COUNT;
use crate::vector::codes::{copy_code, iterate_blocks};
use crate::vector::ordered_copy::{
    COUNTS_LENGTH, CopyAttribute, CopyLayout, GROUP_COUNT, LOCATIONS_LENGTH, compute_count_unit,
    decode_count, get_copy_block_length,
};

/// Groups do not span runs, so rare buckets of the category share one.
const RUN_COUNT_MAX: usize = 12;

/// The copy by category omits a bucket with a greater share of the rows: probing the clusters reads
/// fewer bytes than its codes have.
const COPIED_CATEGORY_SHARE_MAX: f32 = 0.3;

/// The part of a copy that one pass over the clusters assembles in memory.
const WINDOW_LENGTH: usize = if cfg!(test) { 256 << 10 } else { 64 << 20 };

/// An attribute whose keys are divided into buckets.
pub(crate) struct BucketedAttribute {
    pub(crate) attribute_id: AttributeId,
    pub(crate) separators: Vec<Vec<u8>>,
    /// The bucket of each vector of the source.
    pub(crate) buckets: Vec<u16>,
}

/// The attributes that order copies.
#[derive(Default)]
pub(crate) struct OrderingAttributes {
    /// An attribute with few values.
    pub(crate) category: Option<BucketedAttribute>,
    /// An attribute with many values, which filters select by range.
    pub(crate) key: Option<BucketedAttribute>,
}

/// The buckets of a cell, in the order by which groups are formed. An absent attribute has bucket 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Cell {
    /// A set of categories.
    run: u16,
    key: u16,
    category: u16,
}

/// The order of the copies.
pub(super) struct CopyOrder {
    pub(super) layout: CopyLayout,
    /// The cell of each position.
    cell_indexes: Vec<u32>,
}

impl CopyOrder {
    /// Orders the `clustered` vectors, unless there is no attribute.
    pub(super) fn compute(attributes: &OrderingAttributes, clustered: &[u32]) -> Option<Self> {
        let OrderingAttributes { category, key } = attributes;
        category.as_ref().or(key.as_ref())?;
        let get_buckets = |index: u32| {
            [category, key]
                .map(|attribute| attribute.as_ref().map_or(0, |a| a.buckets[index as usize]))
        };
        let category_sizes = count_items(clustered.iter().map(|&index| get_buckets(index)[0]));
        let runs = assign_runs(&category_sizes, clustered.len());
        let get_cell = |&index: &u32| {
            let [category, key] = get_buckets(index);
            Cell { run: runs[&category], key, category }
        };
        let sizes = count_items(clustered.iter().map(get_cell));
        let group_sizes = form_groups(&sizes, clustered.len());
        let (cells, cell_sizes): (Vec<_>, Vec<_>) = sizes.into_iter().unzip();

        let mut by_key = Vec::from_iter(0..cells.len() as u32);
        by_key.sort_by_key(|&cell| cells[cell as usize].key);
        let mut by_category = by_key.clone();
        let size_max = (COPIED_CATEGORY_SHARE_MAX * clustered.len() as f32) as u32;
        by_category.retain(|&cell| category_sizes[&cells[cell as usize].category] <= size_max);
        by_category.sort_by_key(|&cell| cells[cell as usize].category);
        let copies = key.as_ref().map(|_| by_key).into_iter().chain([by_category]).collect();

        let describe = |attribute: &Option<BucketedAttribute>, get_bucket: fn(&Cell) -> u16| {
            attribute.as_ref().map(|attribute| CopyAttribute {
                attribute_id: attribute.attribute_id,
                separators: attribute.separators.clone(),
                cell_buckets: cells.iter().map(get_bucket).collect(),
            })
        };
        let attributes = [describe(category, |cell| cell.category), describe(key, |cell| cell.key)];
        let attributes = attributes.into_iter().flatten().collect();
        let cell_indexes = FxHashMap::from_iter(cells.iter().copied().zip(0..));
        Some(Self {
            layout: CopyLayout {
                attributes,
                cell_sizes,
                copies,
                group_sizes,
                counts: Bytes::new(),
            },
            cell_indexes: clustered.iter().map(|index| cell_indexes[&get_cell(index)]).collect(),
        })
    }

    /// Adds to the layout the rows of each of `clusters` in each group.
    pub(super) fn count_rows(&mut self, clusters: &[WrittenCluster]) {
        let unit = compute_count_unit(self.cell_indexes.len(), clusters.len());
        // Only an empty group gets code 0, for which a search skips the cluster.
        let encode_count = |count: usize| {
            let is_nearest = |&code: &u8| {
                2 * count <= unit * usize::from(decode_count(code) + decode_count(code + 1))
            };
            (u8::from(count > 0)..15).find(is_nearest).unwrap_or(15)
        };
        let groups = self.layout.group_sizes.iter().enumerate();
        let groups: Vec<_> =
            groups.flat_map(|(group, &size)| repeat_n(group, size as usize)).collect();
        let encode_counts = |cluster: &WrittenCluster| -> [u8; COUNTS_LENGTH] {
            let mut counts = [0; GROUP_COUNT];
            for position in cluster.positions.clone() {
                counts[groups[self.cell_indexes[position as usize] as usize]] += 1;
            }
            let codes = counts.map(encode_count);
            std::array::from_fn(|index| codes[index] | codes[index + COUNTS_LENGTH] << 4)
        };
        self.layout.counts = clusters.iter().flat_map(encode_counts).collect();
    }

    /// Appends the copies of `clusters`, which `output` holds.
    pub(super) fn write_codes(
        &self,
        clusters: &[WrittenCluster],
        bit_count: usize,
        output: &mut dyn IndexOutput,
    ) -> Result<()> {
        for copy in &self.layout.copies {
            let mut cell_rows = vec![0..0; self.layout.cell_sizes.len()];
            self.layout.iterate_cells(copy).for_each(|(cell, rows)| cell_rows[cell] = rows);
            let row_count = cell_rows.iter().map(ExactSizeIterator::len).sum();
            let take_index = |&cell: &u32| cell_rows[cell as usize].next().unwrap_or(u32::MAX);
            let indexes: Vec<_> = self.cell_indexes.iter().map(take_index).collect();
            write_copy(clusters, &indexes, row_count, bit_count, output)?;
        }
        Ok(())
    }
}

/// Appends `row_count` codes. `indexes` has the index of each position among them, or a greater one.
pub(super) fn write_copy(
    clusters: &[WrittenCluster],
    indexes: &[u32],
    row_count: usize,
    bit_count: usize,
    output: &mut dyn IndexOutput,
) -> Result<()> {
    let block_length = get_copy_block_length(bit_count);
    let window_size = WINDOW_LENGTH.div_ceil(block_length) * BLOCK_ROW_COUNT;
    let mut codes = Vec::new();
    for window_start in (0..row_count).step_by(window_size) {
        let window = window_start..row_count.min(window_start + window_size);
        let mut bytes = vec![0; window.len().div_ceil(BLOCK_ROW_COUNT) * block_length];
        let last_block_start = bytes.len() - block_length;
        bytes[last_block_start..][..LOCATIONS_LENGTH / 2].fill(u8::MAX);
        for (cluster, cluster_index) in clusters.iter().zip(0u32..) {
            codes.resize((cluster.codes.end - cluster.codes.start) as usize, 0);
            output.read_written(cluster.codes.start, &mut codes)?;
            let blocks = iterate_blocks(&codes, bit_count);
            let rows = blocks.flat_map(|block| (0..BLOCK_ROW_COUNT).map(move |i| (block, i)));
            for ((block, source_index), position) in rows.zip(cluster.positions.clone()) {
                let index = indexes[position as usize] as usize;
                if !window.contains(&index) {
                    continue;
                }
                let block_start = (index - window.start) / BLOCK_ROW_COUNT * block_length;
                let (locations, target) =
                    bytes[block_start..][..block_length].split_at_mut(LOCATIONS_LENGTH);
                let (locations, row_index) = (locations.as_chunks_mut().0, index % BLOCK_ROW_COUNT);
                locations[row_index] = position.to_le_bytes();
                locations[BLOCK_ROW_COUNT + row_index] = cluster_index.to_le_bytes();
                // A scan adds the cluster's score, which includes its penalty.
                copy_code(block, source_index, target, row_index, -cluster.profile.penalty);
            }
        }
        output.write_all(&bytes)?;
    }
    Ok(())
}

fn count_items<T: Ord + Hash>(items: impl Iterator<Item = T>) -> BTreeMap<T, u32> {
    let mut counts = FxHashMap::default();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.into_iter().collect()
}

/// Returns the run of each category. Frequent categories come first.
fn assign_runs(category_sizes: &BTreeMap<u16, u32>, row_count: usize) -> BTreeMap<u16, u16> {
    let mut categories = Vec::from_iter(category_sizes);
    categories.sort_by_key(|&(_, size)| Reverse(size));
    let (mut runs, mut run, mut run_size) = (BTreeMap::new(), 0, 0);
    for (&category, &size) in categories {
        runs.insert(category, run);
        run_size += size as usize;
        if run_size * RUN_COUNT_MAX >= row_count {
            (run, run_size) = (run + 1, 0);
        }
    }
    runs
}

/// Divides the cells into groups of about equal size, none of which spans runs. Returns the number
/// of cells of each group.
fn form_groups(cell_sizes: &BTreeMap<Cell, u32>, row_count: usize) -> Vec<u32> {
    let last_run = cell_sizes.last_key_value().map_or(0, |(cell, _)| cell.run);
    let quantile_count = GROUP_COUNT - usize::from(last_run);
    let groups = cell_sizes.iter().scan(0, |end, (cell, &size)| {
        *end += size;
        Some((cell.run, (*end - size.div_ceil(2)) as usize * quantile_count / row_count))
    });
    count_items(groups).into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::KeyRange;
    use crate::vector::{KeyCondition, KeyFilter};

    #[test]
    fn counts_of_large_clusters_neither_saturate_nor_omit_a_row() {
        // The first cluster has one row of the second bucket, and the second cluster only such rows.
        let buckets = Vec::from_iter((0..8000).map(|row| if row < 3999 { 1 } else { 2 + row % 4 }));
        let (attribute_id, separators) = (AttributeId(0), (1..5).map(|key| vec![key]).collect());
        let key = Some(BucketedAttribute { attribute_id, separators, buckets });
        let attributes = OrderingAttributes { category: None, key };
        let mut order = CopyOrder::compute(&attributes, &Vec::from_iter(0..8000)).unwrap();
        let create_cluster =
            |positions| WrittenCluster { positions, codes: 0..0, profile: Default::default() };
        order.count_rows(&[0..4000, 4000..8000].map(create_cluster));

        let ranges = vec![KeyRange { start: vec![1], end: None }];
        let condition = KeyCondition { ranges, is_exact: true, matches_missing: false };
        let bounds = order.layout.bound_matches(&KeyFilter::Keys(attribute_id, condition));
        let [[_, sparse_count], [dense_count, _]] = [0, 1].map(|index| bounds.count_matches(index));
        assert!((1.0..=25.0).contains(&sparse_count), "{sparse_count} instead of 1 row");
        assert!((3400.0..4600.0).contains(&dense_count), "{dense_count} instead of 4,000 rows");
    }
}
