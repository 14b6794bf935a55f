//! Collects the patched rows of a write, and estimates the time of their build.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::build::{CompactDocument, SegmentBuilder};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::bind::check_patched_size;
use coldtier_index::model::{Attribute, AttributeId, Result, Schema};

use crate::build::local::memory::check_build_size;

/// The *cost* of a stored byte is 1. A full-text index and a pattern index each add this much.
const TEXT_INDEX_COST: u64 = 6;

/// The cost of a value or an array element, besides its bytes.
const ELEMENT_COST: u64 = 16;

/// The share of its remaining time for which a patch waits for the scratch disk, before it uses memory.
const SCRATCH_TIME_SHARE: f64 = 0.2;

/// The new versions of patched rows. The *optional* ones are those that a partial patch could leave.
pub(super) struct PatchStaging {
    schema: Arc<Schema>,
    version: FormatVersion,
    scratch_directory: Option<PathBuf>,
    remaining_time: Duration,
    /// `None` until the first row.
    pub(super) builder: Option<SegmentBuilder>,
    /// Empty until the first optional row.
    byte_costs: BTreeMap<AttributeId, u64>,
    optional_cost_max: u64,
    pub(super) optional_cost: u64,
    pub(super) optional_row_count: u64,
}

impl PatchStaging {
    pub(super) fn new(
        schema: Arc<Schema>,
        version: FormatVersion,
        scratch_directory: Option<PathBuf>,
        remaining_time: Duration,
        optional_cost_max: u64,
    ) -> Self {
        Self {
            schema,
            version,
            scratch_directory,
            remaining_time,
            builder: None,
            byte_costs: BTreeMap::new(),
            optional_cost_max,
            optional_cost: 0,
            optional_row_count: 0,
        }
    }

    pub(super) fn add_document(&mut self, document: &CompactDocument) -> Result<()> {
        check_patched_size(document.get_id(), document.iter_sizes().map(|(.., size)| size).sum())?;
        let builder = self.builder.get_or_insert_with(|| {
            let directory = self.scratch_directory.clone();
            let mut builder = SegmentBuilder::new(self.schema.clone(), self.version, directory);
            builder.limit_scratch_wait(self.remaining_time.mul_f64(SCRATCH_TIME_SHARE));
            builder
        });
        builder.add_compact_document(document)?;
        if self.scratch_directory.is_some() {
            return Ok(());
        }
        check_build_size(
            builder.get_staged_size(),
            false,
            "without a scratch disk, the rows that the write patches",
            "send patch_rows and a partial patch_by_filter in separate writes",
        )
    }

    /// Adds `document` and returns true, unless the optional rows have reached their limit.
    pub(super) fn add_optional_document(&mut self, document: &CompactDocument) -> Result<bool> {
        if self.optional_cost >= self.optional_cost_max {
            return Ok(false);
        }
        if self.byte_costs.is_empty() {
            let attributes = self.schema.attributes.values();
            self.byte_costs = attributes.map(|a| (a.id, compute_byte_cost(a))).collect();
        }
        for (id, element_count, logical_size) in document.iter_sizes() {
            self.optional_cost += element_count as u64 * ELEMENT_COST
                + logical_size as u64 * self.byte_costs.get(&id).unwrap_or(&0);
        }
        self.optional_row_count += 1;
        self.add_document(document).map(|()| true)
    }
}

fn compute_byte_cost(attribute: &Attribute) -> u64 {
    let index_count =
        u64::from(attribute.full_text.is_some()) + u64::from(attribute.has_pattern_setting());
    1 + u64::from(attribute.filterable) + index_count * TEXT_INDEX_COST
}
