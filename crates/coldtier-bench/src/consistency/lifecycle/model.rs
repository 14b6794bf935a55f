//! The sequential specification of a namespace, as `docs/api.md` gives it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The number of attributes that schema changes add and drop.
pub const ATTRIBUTE_COUNT: usize = 2;

/// A request to one namespace. Each `value` is unique in the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Operation {
    /// Replaces the rows of `ids`. It also sets `attribute_index`, which adds that to the schema.
    Upsert { ids: Range<u64>, value: u64, attribute_index: Option<usize> },
    /// Replaces row 0 if it is absent or has the value `expected`.
    CompareAndSet { expected: u64, value: u64 },
    /// Deletes every row by a filter.
    DeleteRows,
    /// Adds or drops an attribute.
    ChangeSchema { attribute_index: usize, is_drop: bool },
    /// Copies or branches another namespace of the group into this one.
    Clone { source_index: usize, is_branch: bool },
    /// Deletes the namespace.
    DeleteNamespace,
    /// Collects garbage at once, which must change no namespace.
    Purge,
    /// A strong query for all rows.
    ReadRows,
    /// Reads the schema.
    ReadSchema,
    /// Pins the snapshot, and queries it for all rows after a pause.
    ReadPinnedRows,
    /// Lists the namespaces whose names start with this one's.
    ReadListing,
}

/// The result of an [`Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// A success, with its `rows_affected` or 0.
    Written(usize),
    /// A 404 for the namespace or for the source of a clone.
    NotFound,
    /// A 400, because the destination of a clone has rows.
    NotEmpty,
    /// By ascending id.
    Rows(Vec<Row>),
    /// Whether each attribute exists.
    Schema([bool; ATTRIBUTE_COUNT]),
    /// Whether the listing has the namespace.
    Listed(bool),
}

/// A row without its padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    /// The id.
    pub id: u64,
    /// Identifies the write of this row.
    pub value: u64,
    /// The values of the attributes that can be dropped.
    pub attributes: [Option<u64>; ATTRIBUTE_COUNT],
}

/// The state of a namespace that exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    rows: BTreeMap<u64, Row>,
    has_attribute: [bool; ATTRIBUTE_COUNT],
}

impl Contents {
    fn upsert_rows(
        &mut self,
        ids: Range<u64>,
        value: u64,
        attribute_index: Option<usize>,
    ) -> Reply {
        let mut attributes = [None; ATTRIBUTE_COUNT];
        if let Some(index) = attribute_index {
            (attributes[index], self.has_attribute[index]) = (Some(value), true);
        }
        self.rows.extend(ids.clone().map(|id| (id, Row { id, value, attributes })));
        Reply::Written(ids.count())
    }
}

impl Operation {
    /// Reports whether the operation can change its namespace.
    pub fn is_write(&self) -> bool {
        use Operation::{Purge, ReadListing, ReadPinnedRows, ReadRows, ReadSchema};
        !matches!(self, Purge | ReadRows | ReadSchema | ReadPinnedRows | ReadListing)
    }

    /// Applies the operation to `namespace`. A clone takes its contents from `source`.
    pub fn apply_to(&self, namespace: &mut Option<Contents>, source: Option<Contents>) -> Reply {
        match (self, namespace.as_mut()) {
            (Self::Upsert { ids, value, attribute_index }, _) => {
                namespace.get_or_insert_default().upsert_rows(ids.clone(), *value, *attribute_index)
            }
            (Self::CompareAndSet { expected, .. }, Some(contents))
                if contents.rows.get(&0).is_some_and(|row| row.value != *expected) =>
            {
                Reply::Written(0)
            }
            (Self::CompareAndSet { value, .. }, _) => {
                namespace.get_or_insert_default().upsert_rows(0..1, *value, None)
            }
            (Self::Clone { .. }, Some(contents)) if !contents.rows.is_empty() => Reply::NotEmpty,
            (Self::Clone { .. }, _) => source
                .map_or(Reply::NotFound, |copy| Reply::Written(namespace.insert(copy).rows.len())),
            (Self::Purge, _) => Reply::Written(0),
            (Self::ReadListing, contents) => Reply::Listed(contents.is_some()),
            (_, None) => Reply::NotFound,
            (Self::DeleteRows, Some(contents)) => {
                Reply::Written(std::mem::take(&mut contents.rows).len())
            }
            (&Self::ChangeSchema { attribute_index, is_drop }, Some(contents)) => {
                contents.has_attribute[attribute_index] = !is_drop;
                for row in contents.rows.values_mut().filter(|_| is_drop) {
                    row.attributes[attribute_index] = None;
                }
                Reply::Written(0)
            }
            (Self::DeleteNamespace, Some(_)) => {
                *namespace = None;
                Reply::Written(0)
            }
            (Self::ReadRows | Self::ReadPinnedRows, Some(contents)) => {
                Reply::Rows(contents.rows.values().copied().collect())
            }
            (Self::ReadSchema, Some(contents)) => Reply::Schema(contents.has_attribute),
        }
    }
}
