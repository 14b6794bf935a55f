//! Splits the rows of a segment into groups, one part of the group key at a time.

use std::sync::OnceLock;

use super::context::AttributeRef;
use super::row_set::RowSet;
use crate::model::{Result, ValueType};
use crate::segment::{ColumnValues, Dictionary, Field, KeyConversion, Segment};

/// Rows are partitioned by a counting sort unless the key has this many times more values.
const COUNTING_SORT_VALUES_PER_ROW_MAX: usize = 8;

/// One part of the group key, for every row of a segment. An *element* is the rank of a value plus
/// 1, or 0 for the null group, which has the missing values and the empty arrays.
pub(super) struct KeyColumn {
    dictionary: Dictionary,
    elements: KeyElements,
    conversion: Option<KeyConversion>,
}

enum KeyElements {
    Scalar(ColumnValues),
    /// The postings are transposed on first use; the first part of a key does not need that.
    Array {
        row_count: u32,
        transposed: OnceLock<Result<RowElements>>,
    },
}

/// The elements of each row, in a run of `elements` that starts at its entry of `starts`.
struct RowElements {
    starts: Vec<usize>,
    elements: Vec<u32>,
}

/// The rows that have one element, in ascending order.
type Partition = (u32, Vec<u32>);

/// Calls `visit` with the key's elements and the ascending rows of each of the first `limit` groups of `rows`,
/// and returns their number. `prefix` has the key's earlier parts. Every partition holds a group,
/// so `limit` also bounds the work for a product of long arrays.
pub(super) fn for_each_group(
    keys: &[KeyColumn],
    prefix: &mut Vec<u32>,
    rows: &[u32],
    limit: usize,
    visit: &mut impl FnMut(&[u32], &[u32]) -> Result<()>,
) -> Result<usize> {
    let Some((key, later_keys)) = keys.split_first() else {
        return visit(prefix, rows).map(|()| 1);
    };
    let mut group_count = 0;
    let partitions = match key.elements {
        KeyElements::Array { row_count, .. } if prefix.is_empty() => {
            partition_by_postings(&key.dictionary, row_count, rows, limit)?
        }
        _ => key.partition_rows(rows, limit)?,
    };
    for (element, rows) in partitions {
        prefix.push(element);
        group_count += for_each_group(later_keys, prefix, &rows, limit - group_count, visit)?;
        prefix.pop();
        if group_count == limit {
            break;
        }
    }
    Ok(group_count)
}

impl KeyColumn {
    /// Reads the whole field in at most one round.
    pub(super) async fn read(
        attribute: AttributeRef<'_>,
        field: Field<'_>,
        segment: &Segment,
    ) -> Result<Self> {
        let (row_count, conversion) =
            (segment.get_row_count(), attribute.get_key_conversion(segment));
        if matches!(attribute.value_type, ValueType::Array(_)) {
            let dictionary = field.read_dictionary().await?;
            let elements = KeyElements::Array { row_count, transposed: OnceLock::new() };
            return Ok(Self { elements, dictionary, conversion });
        }
        let column = field.get_column();
        let (dictionary, column) = futures::try_join!(field.read_dictionary(), column.read_all())?;
        Ok(Self { dictionary, elements: KeyElements::Scalar(column), conversion })
    }

    pub(super) fn get_key(&self, rank: u32) -> Result<Vec<u8>> {
        let key = self.dictionary.get_key(rank)?;
        self.conversion.map(|conversion| conversion.widen_key(&key)).unwrap_or(Ok(key))
    }

    /// Returns the partitions of the `limit` smallest elements of `rows`, in ascending order.
    fn partition_rows(&self, rows: &[u32], limit: usize) -> Result<Vec<Partition>> {
        Ok(match &self.elements {
            KeyElements::Scalar(column) => {
                let mut elements = vec![0; rows.len()];
                column.gather_elements(rows, &mut elements);
                partition_pairs(&elements, rows, limit)
            }
            KeyElements::Array { row_count, transposed } => {
                let transposed =
                    transposed.get_or_init(|| transpose_postings(&self.dictionary, *row_count));
                let RowElements { starts, elements: all_elements } =
                    transposed.as_ref().map_err(Clone::clone)?;
                let (mut elements, mut ordinals) = (Vec::new(), Vec::new());
                for &row in rows {
                    let run = &all_elements[starts[row as usize]..starts[row as usize + 1]];
                    for &element in if run.is_empty() { &[0] } else { run }.iter().take(limit) {
                        elements.push(element);
                        ordinals.push(row);
                    }
                }
                partition_pairs(&elements, &ordinals, limit)
            }
        })
    }
}

/// Like [`KeyColumn::partition_rows`], in one pass over all postings of an array attribute.
fn partition_by_postings(
    dictionary: &Dictionary,
    row_count: u32,
    rows: &[u32],
    limit: usize,
) -> Result<Vec<Partition>> {
    let [mut selected, mut non_empty] = [row_count; 2].map(RowSet::create_empty);
    selected.insert_rows(rows);
    let mut partitions = Vec::new();
    dictionary.for_each_term(|term| {
        let mut members = Vec::new();
        term.postings.for_each_block(|ordinals| {
            non_empty.insert_rows(ordinals);
            if partitions.len() < limit {
                members.extend(ordinals.iter().filter(|&&ordinal| selected.contains(ordinal)));
            }
        })?;
        partitions.extend((!members.is_empty()).then_some((term.rank + 1, members)));
        Ok(())
    })?;
    let null_rows = non_empty.into_complement().into_intersection(&selected).list_rows();
    if !null_rows.is_empty() {
        partitions.insert(0, (0, null_rows));
        partitions.truncate(limit);
    }
    Ok(partitions)
}

fn transpose_postings(dictionary: &Dictionary, row_count: u32) -> Result<RowElements> {
    // The entry after a row's is first its count, then its write position, and so finally its end.
    let mut starts = vec![0; row_count as usize + 1];
    dictionary.for_each_term(|term| {
        term.postings.for_each_block(|rows| rows.iter().for_each(|&r| starts[r as usize + 1] += 1))
    })?;
    let mut total = 0;
    starts.iter_mut().for_each(|entry| (*entry, total) = (total, total + *entry));
    let mut elements = vec![0; total];
    dictionary.for_each_term(|term| {
        term.postings.for_each_block(|rows| {
            for &row in rows {
                let position = &mut starts[row as usize + 1];
                elements[*position] = term.rank + 1;
                *position += 1;
            }
        })
    })?;
    Ok(RowElements { starts, elements })
}

/// Groups the ascending `ordinals` by the corresponding `elements`, and keeps the first `limit`.
fn partition_pairs(elements: &[u32], ordinals: &[u32], limit: usize) -> Vec<Partition> {
    let value_count = elements.iter().copied().max().map_or(0, |element| element as usize + 1);
    let pairs = elements.iter().copied().zip(ordinals.iter().copied());
    if value_count > COUNTING_SORT_VALUES_PER_ROW_MAX * elements.len() {
        let mut pairs: Vec<_> = pairs.collect();
        pairs.sort_unstable();
        let runs = pairs.chunk_by(|a, b| a.0 == b.0).take(limit);
        return runs.map(|run| (run[0].0, run.iter().map(|pair| pair.1).collect())).collect();
    }
    // An element's entry is first its row count, and then the index of its partition.
    let mut entries = vec![0; value_count];
    elements.iter().for_each(|&element| entries[element as usize] += 1);
    let mut partitions: Vec<Partition> = Vec::new();
    for (element, entry) in (0..).zip(&mut entries).filter(|(_, count)| **count > 0).take(limit) {
        partitions.push((element, Vec::with_capacity(*entry as usize)));
        *entry = partitions.len() as u32 - 1;
    }
    let max_element = partitions.last().map_or(0, |partition| partition.0);
    for (element, ordinal) in pairs.filter(|&(element, _)| element <= max_element) {
        partitions[entries[element as usize] as usize].1.push(ordinal);
    }
    partitions
}
