//! The memory of one request: its result, and the working memory of its operands.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::context::{AttributeRef, Context};
use super::score::SharedColumns;
use crate::model::bind::ExpressionSize;
use crate::model::limits::{RESULT_BYTES_MAX, RESULT_OVERHEAD_BYTES_MAX, WORKING_BYTES_MAX};
use crate::model::{IndexError, NamedValues, Result, Value};
use crate::query::ResultRow;
use crate::query::packed_values::{PackedArray, PackedValues, ValuePacker};
use crate::segment::Row;

/// Raises [`WORKING_BYTES_MAX`], so that a few columns or 256 row sets fit in any namespace.
const WORKING_BYTES_PER_ROW: usize = 32;

/// The most operators of one expression that wait for the same round.
const BATCH_OPERATOR_COUNT_MAX: usize = 1024;

/// The futures and ranges of an operator that waits for a round, in one segment.
const PENDING_OPERATOR_BYTES: usize = 2 << 10;

/// The most row bytes that the hits of all subqueries read in one round.
const ROUND_ROW_BYTES_MAX: usize = 128 << 20;

/// Beyond this overhead of a result, its further rows are packed.
const UNPACKED_OVERHEAD_BYTES_MAX: usize = 32 << 20;

/// Arrays up to this length are always decoded. Those of one row take at most 16 MiB.
const DECODED_ARRAY_LENGTH: usize = 512;

/// The state that all subqueries of a request share.
#[derive(Default)]
pub(super) struct RequestMemory {
    result_bytes: AtomicUsize,
    result_overhead_bytes: AtomicUsize,
    /// The memory of the running subqueries that grows with their operands.
    working_bytes: AtomicUsize,
    /// The part of `working_bytes` that depends on the segments, and so on rows that are not live.
    layout_bytes: AtomicUsize,
    /// The subqueries that share rounds; 0 counts as 1.
    joined_query_count: AtomicUsize,
    /// The part of [`UNPACKED_OVERHEAD_BYTES_MAX`] that belongs to the rows of other units.
    remote_overhead_bytes: AtomicUsize,
    pub(super) columns: SharedColumns,
}

impl RequestMemory {
    pub(super) fn set_joined_query_count(&self, query_count: usize) {
        self.joined_query_count.store(query_count, Ordering::Relaxed);
    }

    /// Leaves this unit's `row_count` rows their part of what a result of `total_count` keeps decoded.
    pub(super) fn set_result_share(&self, row_count: usize, total_count: usize) {
        let own_bytes = UNPACKED_OVERHEAD_BYTES_MAX / total_count.max(row_count).max(1) * row_count;
        self.remote_overhead_bytes
            .store(UNPACKED_OVERHEAD_BYTES_MAX - own_bytes, Ordering::Relaxed);
    }

    fn sum_result_overhead(&self) -> usize {
        self.result_overhead_bytes.load(Ordering::Relaxed)
            + self.remote_overhead_bytes.load(Ordering::Relaxed)
    }

    /// Follows the end of all running subqueries.
    pub(super) fn release_working_memory(&self) {
        self.working_bytes.store(0, Ordering::Relaxed);
        self.layout_bytes.store(0, Ordering::Relaxed);
        self.columns.clear();
    }

    pub(super) fn get_result_bytes(&self) -> usize {
        self.result_bytes.load(Ordering::Relaxed)
    }
}

impl Context<'_> {
    /// Counts a named `value` as part of the response, and fails if that exceeds its limits.
    pub(super) fn count_result_value(self, name: &str, value: &Value) -> Result<()> {
        self.count_result_overhead(name, value)?;
        self.count_result_bytes(value.get_logical_size())
    }

    pub(super) fn count_result_overhead(self, name: &str, value: &Value) -> Result<()> {
        let size = value.get_overhead_size(name);
        let total = self.memory.result_overhead_bytes.fetch_add(size, Ordering::Relaxed) + size;
        check_result_overhead(total)
    }

    pub(super) fn is_result_large(self) -> bool {
        self.memory.sum_result_overhead() > UNPACKED_OVERHEAD_BYTES_MAX
    }

    /// Packs the attributes of a complete `row`, which then count less.
    pub(super) fn pack_attributes(self, row: &mut ResultRow, packer: &ValuePacker) {
        let (vectors, others): (NamedValues, _) = std::mem::take(&mut row.attributes)
            .into_iter()
            .partition(|(_, value)| matches!(value, Value::Vector(_)));
        let count_saving = |(name, value): &(String, Value)| {
            value.get_overhead_size(name) - PackedValues::get_overhead_size(name, value)
        };
        self.memory
            .result_overhead_bytes
            .fetch_sub(others.iter().map(count_saving).sum(), Ordering::Relaxed);
        (row.attributes, row.packed_attributes) = (vectors, Some(packer.pack_values(others)));
    }

    /// Packs `attribute` of `row`, if it is an array whose decoded form would make the result large.
    pub(super) fn pack_long_array(
        self,
        row: &Row<'_>,
        attribute: AttributeRef<'_>,
    ) -> Result<Option<PackedArray>> {
        let overhead = self.memory.sum_result_overhead();
        let free_length = UNPACKED_OVERHEAD_BYTES_MAX.saturating_sub(overhead) / size_of::<Value>();
        PackedArray::pack_attribute(
            row,
            (attribute.name, attribute.get_definition()?.id),
            free_length.max(DECODED_ARRAY_LENGTH),
            |element| attribute.widen_value(element),
        )
    }

    /// Counts the packed arrays of a complete `row`. They may take a result that is not large yet
    /// beyond the limit of its structure, so that every stored row can be returned.
    pub(super) fn count_packed_arrays(self, row: &ResultRow) -> Result<()> {
        let size: usize = row.packed_arrays.iter().map(PackedArray::get_overhead_size).sum();
        match self.memory.result_overhead_bytes.fetch_add(size, Ordering::Relaxed) {
            ..=UNPACKED_OVERHEAD_BYTES_MAX => Ok(()),
            previous => check_result_overhead(previous + size),
        }
    }

    pub(super) fn count_result_bytes(self, size: usize) -> Result<()> {
        let total = self.memory.result_bytes.fetch_add(size, Ordering::Relaxed) + size;
        check_result_bytes(total)
    }

    /// Adds `size` to the working memory, and fails if that exceeds its limit. Then waits until the
    /// node has granted that memory and the result so far.
    pub(super) async fn reserve_memory(self, size: usize) -> Result<()> {
        let RequestMemory { result_bytes, result_overhead_bytes, working_bytes, .. } = self.memory;
        working_bytes.fetch_add(size, Ordering::Relaxed);
        self.check_working_memory()?;
        let counters = [result_bytes, result_overhead_bytes, working_bytes];
        let [values, overhead, working] = counters.map(|counter| counter.load(Ordering::Relaxed));
        self.reader.reserve_memory(values + overhead + working).await;
        self.reader.reserve_result_memory(values + overhead).await;
        self.reader.check_cancellation()
    }

    /// Like [`Self::reserve_memory`], for a `size` that depends on the segments or on deleted rows.
    pub(super) async fn reserve_layout_memory(self, size: usize) -> Result<()> {
        self.memory.layout_bytes.fetch_add(size, Ordering::Relaxed);
        self.reserve_memory(size).await
    }

    /// Like [`Self::reserve_memory`], for memory that the row count bounds. Only joined subqueries fail.
    pub(super) async fn reserve_hit_memory(self, size: usize) -> Result<()> {
        if self.memory.joined_query_count.load(Ordering::Relaxed) > 1 {
            return self.reserve_memory(size).await;
        }
        self.reader.reserve_memory(size).await;
        Ok(())
    }

    /// Returns the row bytes that one subquery may read at once.
    pub(super) fn get_row_batch_size(self) -> u64 {
        (ROUND_ROW_BYTES_MAX / self.memory.joined_query_count.load(Ordering::Relaxed).max(1)) as u64
    }

    /// Reserves the memory of a subquery's compiled patterns and pending operators.
    pub(super) async fn reserve_expression_memory(self, size: ExpressionSize) -> Result<()> {
        let pending_count = size.operator_count.min(BATCH_OPERATOR_COUNT_MAX);
        let pending_bytes = pending_count * self.snapshot.segments.len() * PENDING_OPERATOR_BYTES;
        // The segment count must not decide whether a query is valid.
        self.reserve_layout_memory(pending_bytes.min(WORKING_BYTES_MAX / 8)).await?;
        self.reserve_memory(2 * size.pattern_bytes).await
    }

    pub(super) fn check_working_memory(self) -> Result<()> {
        let size = self.memory.working_bytes.load(Ordering::Relaxed);
        if size <= WORKING_BYTES_MAX {
            return Ok(());
        }
        let get_limit = |row_count| WORKING_BYTES_MAX + WORKING_BYTES_PER_ROW * row_count;
        let (segments, stored_count) = (&self.snapshot.segments, self.count_stored_rows());
        if !self.hides_rows() {
            return check_working_size(size, get_limit(stored_count));
        }
        // A client chooses the size of its operands to the byte. With one limit for both parts, it
        // could measure the hidden rows by the size at which its query fails.
        let deleted_count: usize = segments.iter().map(|live| live.deleted.len() as usize).sum();
        let layout_size = self.memory.layout_bytes.load(Ordering::Relaxed);
        check_working_size(
            size - layout_size,
            get_limit(stored_count.saturating_sub(deleted_count)),
        )?;
        check_working_size(layout_size, get_limit(stored_count))
    }

    /// Reports whether no limit may tell a client about the rows that are not live.
    pub(super) fn hides_rows(self) -> bool {
        self.snapshot.segments.iter().any(|live| live.hides_rows)
    }

    /// Includes deleted rows.
    pub(super) fn count_stored_rows(self) -> usize {
        self.iter_segments().map(|segment| segment.get_row_count() as usize).sum()
    }
}

/// The error omits `size_max`, which may depend on hidden rows.
pub(super) fn check_working_size(size: usize, size_max: usize) -> Result<()> {
    if size > size_max {
        return Err(IndexError::InvalidRequest(format!(
            "the query needs over {WORKING_BYTES_MAX} bytes of memory; use fewer operators, tokens \
             or highlights, or fewer rows with long keys"
        )));
    }
    Ok(())
}

pub(super) fn check_result_bytes(size: usize) -> Result<()> {
    check_result_size(size, RESULT_BYTES_MAX, "")
}

pub(super) fn check_result_overhead(size: usize) -> Result<()> {
    check_result_size(size, RESULT_OVERHEAD_BYTES_MAX, " of names and structure")
}

fn check_result_size(size: usize, size_max: usize, description: &str) -> Result<()> {
    if size > size_max {
        return Err(IndexError::InvalidRequest(format!(
            "the returned attributes exceed {size_max} bytes{description}; lower top_k or limit, \
             or return fewer attributes"
        )));
    }
    Ok(())
}

/// Splits `operands` into batches of one operand, or of at most [`BATCH_OPERATOR_COUNT_MAX`] operators.
pub(super) fn split_operands<T>(operands: &[T], count_operators: fn(&T) -> usize) -> Vec<&[T]> {
    let mut operator_count = operands.first().map_or(0, count_operators);
    let batches = operands.chunk_by(|_, operand| {
        let added_count = count_operators(operand);
        let is_same_batch = operator_count + added_count <= BATCH_OPERATOR_COUNT_MAX;
        operator_count = added_count + if is_same_batch { operator_count } else { 0 };
        is_same_batch
    });
    batches.collect()
}
