//! Splits the rows of a segment into groups, one part of the group key at a time.

use std::sync::OnceLock;

use rustc_hash::FxHashMap;

use super::row_expression::{Batch, Evaluator};
use crate::model::{Result, ValueType};
use crate::query::context::{AttributeRef, Context};
use crate::query::row_set::RowSet;
use crate::segment::{ColumnValues, Dictionary, Field, KeyConversion, PostingLists, Segment};

/// Rows are partitioned by a counting sort unless the key has this many times more values.
const COUNTING_SORT_VALUES_PER_ROW_MAX: usize = 8;

/// The most pairs of a row and an element that one part of the key partitions at once, unless
/// there are more rows.
const BATCH_PAIR_COUNT_MAX: usize = 1 << 20;

/// One part of the group key, for every row of a segment. An *element* is the rank of a value plus
/// 1, or 0 for the null group, which has the missing values and the empty arrays.
pub(super) struct KeyColumn<'a> {
    keys: Keys<'a>,
    /// Empty for a scalar.
    postings: PostingLists,
    elements: KeyElements,
}

/// The key of each rank.
enum Keys<'a> {
    Stored {
        field: Field<'a>,
        /// The most bytes of `dictionary`, which has only the next keys of a larger field.
        batch_size: u64,
        dictionary: Dictionary,
        conversion: Option<KeyConversion>,
    },
    /// The keys of an expression, after [`KeyColumn::compute_keys`].
    Computed(Evaluator<'a>, Vec<u64>),
}

enum KeyElements {
    Scalar(ColumnValues),
    Computed(Vec<u32>),
    /// Without `transposed`, each group of the earlier parts takes a pass over the postings.
    Array {
        row_count: u32,
        non_empty: OnceLock<Result<RowSet>>,
        transposed: Option<RowElements>,
    },
}

/// The elements of each row, in a run of `elements` that starts at its entry of `starts`.
struct RowElements {
    starts: Vec<usize>,
    elements: Vec<u32>,
}

/// The rows that have one element, in ascending order.
type Partition = (u32, Vec<u32>);

/// Takes an element and its rows, and reports whether it needs the next partition.
type PartitionVisitor<'a> = dyn FnMut(u32, &[u32]) -> Result<bool> + 'a;

/// Calls `visit` with the key's elements and the ascending rows of each of the first `limit` groups of `rows`,
/// and returns their number. `prefix` has the key's earlier parts. Every partition holds a group,
/// so `limit` also bounds the work for a product of long arrays.
pub(super) fn for_each_group(
    keys: &[KeyColumn<'_>],
    prefix: &mut Vec<u32>,
    rows: &[u32],
    limit: usize,
    visit: &mut impl FnMut(&[u32], &[u32]) -> Result<()>,
) -> Result<usize> {
    let Some((key, later_keys)) = keys.split_first() else {
        return visit(prefix, rows).map(|()| 1);
    };
    let mut group_count = 0;
    key.for_each_partition(rows, limit, &mut |element, rows| {
        prefix.push(element);
        group_count += for_each_group(later_keys, prefix, rows, limit - group_count, visit)?;
        prefix.pop();
        Ok(group_count < limit)
    })?;
    Ok(group_count)
}

impl<'a> KeyColumn<'a> {
    /// Takes at most one round, unless the field is of a large array.
    pub(super) async fn read(
        attribute: AttributeRef<'_>,
        field: Field<'a>,
        segment: &Segment,
        batch_size: u64,
    ) -> Result<Self> {
        let (row_count, conversion) =
            (segment.get_row_count(), attribute.get_key_conversion(segment));
        let read_dictionary = async {
            match field.get_size() - field.get_column().get_size() <= batch_size {
                true => field.read_dictionary().await,
                false => Ok(Dictionary::default()),
            }
        };
        let read_elements = async {
            if matches!(attribute.value_type, ValueType::Array(_)) {
                let elements =
                    KeyElements::Array { row_count, non_empty: OnceLock::new(), transposed: None };
                return Ok((elements, field.read_posting_lists().await?));
            }
            Ok((KeyElements::Scalar(field.get_column().read_all().await?), PostingLists::default()))
        };
        let (dictionary, (elements, postings)) =
            futures::try_join!(read_dictionary, read_elements)?;
        let keys = Keys::Stored { field, batch_size, dictionary, conversion };
        Ok(Self { keys, postings, elements })
    }

    /// Creates a column that has no rows until [`Self::compute_keys`].
    pub(super) fn from_evaluator(evaluator: Evaluator<'a>) -> Self {
        let (keys, postings) = (Keys::Computed(evaluator, Vec::new()), PostingLists::default());
        Self { keys, postings, elements: KeyElements::Computed(Vec::new()) }
    }

    /// Ranks the values of an expression in the ascending `rows`. Other rows may not be valid for it.
    pub(super) async fn compute_keys(&mut self, context: Context<'_>, rows: &[u32]) -> Result<()> {
        let Keys::Computed(evaluator, keys) = &mut self.keys else { return Ok(()) };
        let row_count = rows.last().map_or(0, |&row| row as usize + 1);
        context.reserve_layout_memory(row_count * size_of::<u32>()).await?;
        // The values of the attribute's elements, or else of the rows, are numbered as they appear.
        let (mut numbers, mut numbers_by_key, mut previous) =
            (Vec::new(), FxHashMap::default(), (None, 0));
        let mut add_batch = |numbers: &mut Vec<u32>, batch: Batch| {
            numbers.extend(batch.encode_keys(evaluator.scalar_type).into_iter().map(|key| {
                if key != previous.0 {
                    let next_number = numbers_by_key.len() as u32 + 1;
                    previous =
                        (key, key.map_or(0, |k| *numbers_by_key.entry(k).or_insert(next_number)));
                }
                previous.1
            }));
        };
        let column =
            match (evaluator.find_truncated_runs()?, evaluator.find_small_column(rows.len() + 1)) {
                (Some((column, results, lengths)), _) => {
                    add_batch(&mut numbers, results);
                    let runs = std::mem::take(&mut numbers).into_iter().zip(lengths);
                    runs.for_each(|(number, length)| {
                        numbers.resize(numbers.len() + length as usize, number)
                    });
                    Some(column)
                }
                (None, Some(column)) => evaluator
                    .visit_elements(context.reader, column, |b| add_batch(&mut numbers, b))?
                    .then_some(column),
                (None, None) => None,
            };
        if let Some(column) = column {
            let mut elements = column.gather_elements(rows)?;
            elements.iter_mut().for_each(|element| *element = numbers[*element as usize]);
            numbers = elements;
        } else {
            numbers.clear();
            evaluator.for_each_batch(context.reader, rows, |b| add_batch(&mut numbers, b))?;
        }
        let mut entries = Vec::from_iter(numbers_by_key);
        entries.sort_unstable();
        let mut elements_by_number = vec![0; entries.len() + 1];
        (1..)
            .zip(&entries)
            .for_each(|(element, entry)| elements_by_number[entry.1 as usize] = element);
        let mut elements = vec![0; row_count];
        for (&row, number) in rows.iter().zip(numbers) {
            elements[row as usize] = elements_by_number[number as usize];
        }
        *keys = entries.iter().map(|entry| entry.0).collect();
        self.elements = KeyElements::Computed(elements);
        context.reserve_layout_memory(size_of_val(keys.as_slice())).await
    }

    pub(super) fn has_key(&self, rank: u32) -> bool {
        match &self.keys {
            Keys::Stored { dictionary, .. } => dictionary.has_rank(rank),
            Keys::Computed(..) => true,
        }
    }

    /// Replaces the available keys by those of the leading `ranks`.
    pub(super) async fn read_keys(&mut self, ranks: Vec<u32>) -> Result<()> {
        if let Keys::Stored { field, batch_size, dictionary, .. } = &mut self.keys {
            *dictionary = Dictionary::default();
            *dictionary = field.read_leading_keys(&ranks, *batch_size).await?;
        }
        Ok(())
    }

    /// Requires [`Self::has_key`].
    pub(super) fn get_key(&self, rank: u32) -> Result<Vec<u8>> {
        match &self.keys {
            Keys::Stored { dictionary, conversion, .. } => {
                let key = dictionary.get_key(rank)?;
                conversion.map(|conversion| conversion.widen_key(&key)).unwrap_or(Ok(key))
            }
            Keys::Computed(_, keys) => Ok(keys[rank as usize].to_be_bytes().to_vec()),
        }
    }

    /// Applies `convert` to the key of each of the ascending `ranks`. It also returns the bytes that
    /// it has allocated, which are reserved.
    pub(super) async fn map_keys<T>(
        &mut self,
        context: Context<'_>,
        ranks: &[u32],
        convert: impl Fn(&[u8]) -> (T, usize),
    ) -> Result<Vec<T>> {
        let mut results = Vec::with_capacity(ranks.len());
        while let remaining @ [first, ..] = &ranks[results.len()..] {
            if !self.has_key(*first) {
                self.read_keys(remaining.to_vec()).await?;
            }
            let mut size = 0;
            let mut add_key = |key: &[u8]| {
                let (result, result_size) = convert(key);
                results.push(result);
                size += result_size;
            };
            match &self.keys {
                Keys::Stored { dictionary, conversion: None, .. } => {
                    dictionary.visit_leading_keys(remaining, add_key)?;
                }
                _ => add_key(&self.get_key(*first)?),
            }
            context.reserve_memory(size).await?;
        }
        Ok(results)
    }

    /// Returns the element of each of `rows`, or none for an array.
    pub(super) fn gather_elements(&self, rows: &[u32]) -> Vec<u32> {
        match &self.elements {
            KeyElements::Scalar(column) => {
                let mut elements = vec![0; rows.len()];
                column.gather_elements(rows, &mut elements);
                elements
            }
            KeyElements::Computed(elements) => rows.iter().map(|&r| elements[r as usize]).collect(),
            KeyElements::Array { .. } => Vec::new(),
        }
    }

    /// Returns the bytes that [`Self::transpose_array`] allocates.
    pub(super) fn compute_transposed_size(&self) -> Result<usize> {
        let KeyElements::Array { row_count, .. } = self.elements else { return Ok(0) };
        let mut size = row_count as usize * size_of::<usize>();
        self.postings.for_each_term(|term| {
            size += term.postings.get_document_count() as usize * size_of::<u32>();
            Ok(())
        })?;
        Ok(size)
    }

    /// Lists the elements of each row, so that the time for a group depends only on its own rows.
    pub(super) fn transpose_array(&mut self) -> Result<()> {
        if let KeyElements::Array { row_count, transposed, .. } = &mut self.elements {
            *transposed = Some(transpose_postings(&self.postings, *row_count)?);
        }
        Ok(())
    }

    pub(super) fn drop_transposed_array(&mut self) {
        if let KeyElements::Array { transposed, .. } = &mut self.elements {
            *transposed = None;
        }
    }

    /// Visits the partitions of `rows` in ascending order, of which at most `limit` are needed.
    fn for_each_partition(
        &self,
        rows: &[u32],
        limit: usize,
        visit: &mut PartitionVisitor<'_>,
    ) -> Result<()> {
        match &self.elements {
            KeyElements::Scalar(_) | KeyElements::Computed(_) => {
                let elements = self.gather_elements(rows);
                visit_partitions(&partition_pairs(&elements, rows, limit), visit).map(drop)
            }
            KeyElements::Array { transposed: Some(transposed), .. } => {
                let batch_size = (BATCH_PAIR_COUNT_MAX / rows.len().max(1)).clamp(1, limit);
                let mut first_element = 0;
                loop {
                    let partitions = transposed.partition_rows(rows, first_element, batch_size);
                    if !visit_partitions(&partitions, visit)? || partitions.len() < batch_size {
                        return Ok(());
                    }
                    first_element = partitions[batch_size - 1].0 + 1;
                }
            }
            KeyElements::Array { row_count, non_empty, .. } => {
                let non_empty = non_empty.get_or_init(|| {
                    let mut rows = RowSet::create_empty(*row_count);
                    self.postings.for_each_term(|term| rows.insert_postings(&term.postings))?;
                    Ok(rows)
                });
                let non_empty = non_empty.as_ref().map_err(Clone::clone)?;
                partition_by_postings(&self.postings, *row_count, non_empty, rows, visit)
            }
        }
    }
}

impl RowElements {
    /// Returns the partitions of the `limit` smallest elements of `rows` from `first_element` on.
    fn partition_rows(&self, rows: &[u32], first_element: u32, limit: usize) -> Vec<Partition> {
        let (mut elements, mut ordinals) = (Vec::new(), Vec::new());
        for &row in rows {
            let run = &self.elements[self.starts[row as usize]..self.starts[row as usize + 1]];
            let run = if run.is_empty() { &[0] } else { run };
            let start = run.partition_point(|&element| element < first_element);
            for &element in run[start..].iter().take(limit) {
                elements.push(element);
                ordinals.push(row);
            }
        }
        partition_pairs(&elements, &ordinals, limit)
    }
}

/// Reports whether `visit` needs further partitions.
fn visit_partitions(partitions: &[Partition], visit: &mut PartitionVisitor<'_>) -> Result<bool> {
    for (element, rows) in partitions {
        if !visit(*element, rows)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Visits the partitions of `rows` in one pass over the postings of an array attribute.
fn partition_by_postings(
    postings: &PostingLists,
    row_count: u32,
    non_empty: &RowSet,
    rows: &[u32],
    visit: &mut PartitionVisitor<'_>,
) -> Result<()> {
    let mut selected = RowSet::create_empty(row_count);
    selected.insert_rows(rows);
    let mut members = Vec::from_iter(rows.iter().copied().filter(|&row| !non_empty.contains(row)));
    let mut is_needed = members.is_empty() || visit(0, &members)?;
    postings.for_each_term(|term| {
        if is_needed {
            members.clear();
            term.postings.for_each_block(|ordinals| {
                members.extend(ordinals.iter().filter(|&&ordinal| selected.contains(ordinal)));
            })?;
            is_needed = members.is_empty() || visit(term.rank + 1, &members)?;
        }
        Ok(())
    })
}

fn transpose_postings(postings: &PostingLists, row_count: u32) -> Result<RowElements> {
    // The entry after a row's is first its count, then its write position, and so finally its end.
    let mut starts = vec![0; row_count as usize + 1];
    postings.for_each_term(|term| {
        term.postings.for_each_block(|rows| rows.iter().for_each(|&r| starts[r as usize + 1] += 1))
    })?;
    let mut total = 0;
    starts.iter_mut().for_each(|entry| (*entry, total) = (total, total + *entry));
    let mut elements = vec![0; total];
    postings.for_each_term(|term| {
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
