//! The columns of score operands, which a request reads once.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::weighted_sum::LengthNorms;
use crate::model::Score;
use crate::query::value_column::ValueColumn;
use crate::segment::ColumnValues;

/// The columns that the operands of a request have read, so that each is in memory once.
#[derive(Default)]
pub(in crate::query) struct SharedColumns {
    pub(super) values: ColumnCache<ValueColumn<f64>>,
    pub(super) lengths: ColumnCache<ColumnValues>,
    pub(super) norms: ColumnCache<LengthNorms>,
}

impl SharedColumns {
    pub(in crate::query) fn clear(&self) {
        self.values.clear();
        self.lengths.clear();
        self.norms.clear();
    }
}

/// The columns of all attributes on which a score depends.
pub(in crate::query) struct Dependencies {
    values: Vec<Arc<[ValueColumn<f64>]>>,
    norms: Vec<Arc<[LengthNorms]>>,
}

impl Dependencies {
    /// Returns `None` if `score`, which has been read, has a value without any attribute.
    pub(super) fn find(columns: &SharedColumns, score: &Score) -> Option<Self> {
        let (mut names, mut pending) = (BTreeSet::new(), vec![score]);
        while let Some(score) = pending.pop() {
            match (score, score.get_operands()) {
                (Score::Bm25(name, _) | Score::Attribute(name), _) => _ = names.insert(name),
                (_, []) => return None,
                (_, operands) => pending.extend(operands),
            }
        }
        Some(Self {
            values: names.iter().filter_map(|name| columns.values.get(name)).collect(),
            norms: names.iter().filter_map(|name| columns.norms.get(name)).collect(),
        })
    }

    pub(super) fn has_any_value(&self, segment_index: usize, ordinal: u32) -> bool {
        self.values.iter().any(|columns| columns[segment_index].has_value(ordinal))
            || self.norms.iter().any(|norms| norms[segment_index].lengths.get(ordinal).is_some())
    }
}

/// One `T` for each segment, by attribute name.
pub(super) struct ColumnCache<T>(Mutex<FxHashMap<String, Arc<[T]>>>);

impl<T> Default for ColumnCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> ColumnCache<T> {
    pub(super) fn get(&self, name: &str) -> Option<Arc<[T]>> {
        self.0.lock().get(name).cloned()
    }

    /// Returns the first `columns` that were inserted for `name`.
    pub(super) fn get_or_insert(&self, name: &str, columns: Vec<T>) -> Arc<[T]> {
        self.0.lock().entry(name.into()).or_insert_with(|| columns.into()).clone()
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }
}
