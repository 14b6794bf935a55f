//! What a write may touch, so that only writes whose order matters wait for each other.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::model::{
    AttributeChange, AttributeId, BoundWrite, Comparison, Document, Filter, ID_ATTRIBUTE, Id,
    Predicate, RowKind, Schema, UntypedRow, Value, WriteConditions, WriteRequest,
};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use twox_hash::XxHash3_64;

use crate::cluster::builders::UpsertHashes;

/// The prefix of a string that its hash covers.
const HASHED_BYTES_MAX: usize = 256;

/// A superset of the effects of a write. The lists hold hashes in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WriteSet {
    /// The write changes the namespace itself, or one of its attributes.
    is_global: bool,
    /// It invalidates the preparation of other writes, as a new attribute does.
    pub(crate) changes_schema: bool,
    /// The ids of its operations, and the attributes that it declares first.
    keys: Vec<u64>,
    /// Its declarations by the hash of their name, if it creates the namespace.
    #[serde(skip)]
    declarations: BTreeMap<u64, AttributeChange>,
    /// The values of its upserts.
    values: Vec<u64>,
    /// Whether `keys` stands for the ids among them, which halves the memory of millions of rows.
    #[serde(skip)]
    omits_id_values: bool,
    /// Whether it has a patch by id or a condition.
    reads_rows: bool,
    /// The attributes that it patches, and those that its operations by filter read.
    patched_names: Vec<u64>,
    filter_names: Vec<u64>,
    has_filter_patch: bool,
    /// For each operation by filter, values of which every match has one; `None` for any row.
    filters: Vec<Option<Vec<u64>>>,
    #[serde(serialize_with = "serialize_matches", deserialize_with = "deserialize_matches")]
    matches: Mutex<FilterMatches>,
}

fn serialize_matches<S: Serializer>(
    matches: &Mutex<FilterMatches>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    matches.lock().serialize(serializer)
}

fn deserialize_matches<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Mutex<FilterMatches>, D::Error> {
    FilterMatches::deserialize(deserializer).map(Mutex::new)
}

impl From<UpsertHashes> for WriteSet {
    fn from(UpsertHashes { keys, values }: UpsertHashes) -> Self {
        Self { keys, values, ..Self::default() }
    }
}

/// The rows that the filters of a write matched when a group last applied it.
#[derive(Default, Serialize, Deserialize)]
enum FilterMatches {
    /// The group compares them with the earlier writes when it finds them.
    #[default]
    NotEvaluated,
    Unknown,
    Keys(Vec<u64>),
}

/// The part of a [`WriteSet`] that describes the operations by id.
#[derive(Default)]
pub(super) struct RowHashes {
    seeds: BTreeMap<AttributeId, u64>,
    keys: Vec<u64>,
    values: Vec<u64>,
    omits_id_values: bool,
    patched_names: BTreeSet<u64>,
    has_patches: bool,
}

impl RowHashes {
    pub(super) fn new(request: &WriteRequest, schema: &Schema) -> Self {
        let seeds =
            schema.attributes.iter().map(|(name, attribute)| (attribute.id, hash_name(name)));
        let omits_id_values =
            request.deferred_rows.is_some() && request.count_rows(RowKind::Upsert) > 0;
        Self { seeds: seeds.collect(), omits_id_values, ..Self::default() }
    }

    /// Unlike its bound form, `patch` also names the attributes that have no type.
    pub(super) fn add_patched_names(&mut self, patch: &UntypedRow) {
        self.patched_names.extend(patch.attributes.iter().map(|(name, _)| hash_name(name)));
    }

    pub(super) fn add_operation(&mut self, kind: RowKind, document: &Document) {
        let key = hash_id(&document.id);
        self.keys.push(key);
        self.has_patches |= kind == RowKind::Patch;
        if kind != RowKind::Upsert {
            return;
        }
        if !self.omits_id_values {
            self.values.push(key);
        }
        for (id, value) in &document.attributes {
            let elements = match value {
                Value::Array(elements) => elements,
                _ => std::slice::from_ref(value),
            };
            let seed = self.seeds[id];
            self.values.extend(elements.iter().filter_map(|element| hash_value(seed, element)));
        }
    }
}

impl WriteSet {
    pub(crate) fn create_global() -> Self {
        Self { is_global: true, ..Self::default() }
    }

    /// Returns `None` if the write has an effect that its hashes do not describe.
    pub(crate) fn into_upsert_hashes(self) -> Option<UpsertHashes> {
        let has_other_effect =
            self.is_global || self.changes_schema || self.reads_rows || self.has_filter();
        (!has_other_effect && !self.omits_id_values)
            .then_some(UpsertHashes { keys: self.keys, values: self.values })
    }

    #[cfg(test)]
    pub(super) fn from_key(key: u64) -> Self {
        Self { keys: vec![key], ..Self::default() }
    }

    /// Describes `request`, which is bound as `rows` and `write`, and turns `base_schema` into `schema`.
    pub(super) fn new(
        request: &WriteRequest,
        rows: RowHashes,
        write: &BoundWrite,
        base_schema: Option<&Schema>,
        schema: &Schema,
    ) -> Self {
        let RowHashes { mut keys, values, omits_id_values, mut patched_names, has_patches, .. } =
            rows;
        let mut is_global = request
            .schema
            .keys()
            .any(|name| name != ID_ATTRIBUTE && !schema.attributes.contains_key(name));
        if let Some(Schema { attributes, .. }) = base_schema {
            is_global |=
                attributes.iter().any(|(name, old)| schema.attributes.get(name) != Some(old));
            let is_new = |name: &&String| *name != ID_ATTRIBUTE && !attributes.contains_key(*name);
            keys.extend(request.schema.keys().filter(is_new).map(|name| hash_name(name)));
        }
        let declarations = request.schema.iter().filter(|_| base_schema.is_none());
        let patch_filter = write.patch_by_filter.as_ref().map(|(filter, _)| filter);
        let filters = write.delete_by_filter.iter().chain(patch_filter);
        // Unlike the bound write, the request also names the attributes that have no type.
        let mut filter_names = Vec::new();
        let filter_patch = request.patch_by_filter.as_ref();
        for filter in request.delete_by_filter.iter().chain(filter_patch.map(|(filter, _)| filter))
        {
            collect_name_hashes(filter, &mut filter_names);
        }
        let patch = filter_patch.iter().flat_map(|(_, patch)| patch);
        patched_names.extend(patch.map(|(name, _)| hash_name(name)));
        Self {
            is_global,
            changes_schema: base_schema != Some(schema),
            keys: sort_hashes(keys),
            declarations: declarations
                .map(|(name, change)| (hash_name(name), change.clone()))
                .collect(),
            values: sort_hashes(values),
            omits_id_values,
            reads_rows: has_patches || write.conditions != WriteConditions::default(),
            patched_names: Vec::from_iter(patched_names),
            filter_names: sort_hashes(filter_names),
            has_filter_patch: patch_filter.is_some(),
            matches: Mutex::default(),
            filters: filters.map(|filter| list_required_values(filter).map(sort_hashes)).collect(),
        }
    }

    /// Reports whether `earlier` may undo this write, or leave other rows, if it follows it.
    pub(crate) fn overlaps_write_set(&self, earlier: &Self) -> bool {
        self.is_global
            || earlier.is_global
            || have_common_hash(&self.keys, &earlier.keys)
            || self.has_conflicting_declaration(earlier)
            || self.may_match_new_rows_of(earlier)
            || earlier.may_match_new_rows_of(self)
            || (self.reads_rows && earlier.has_filter())
            || (self.has_filter() && self.matches_keys(&earlier.keys))
            || (self.has_filter_patch && earlier.has_filter_deletion())
            || (earlier.has_filter_patch && self.has_common_filter_value(earlier))
            || (self.has_filter_patch
                && earlier.has_filter_patch
                && have_common_hash(&self.patched_names, &earlier.patched_names))
    }

    /// Reports whether its serialized form is complete.
    pub(super) fn is_serializable(&self) -> bool {
        self.declarations.is_empty() && !self.omits_id_values
    }

    pub(crate) fn has_filter(&self) -> bool {
        !self.filters.is_empty()
    }

    fn has_filter_deletion(&self) -> bool {
        self.filters.len() > usize::from(self.has_filter_patch)
    }

    fn has_common_filter_value(&self, other: &Self) -> bool {
        self.filters.iter().flatten().any(|values| {
            other.filters.iter().flatten().any(|other| have_common_hash(values, other))
        })
    }

    /// Records the `ids` that the filters match, or `None` if they were not read.
    pub(crate) fn set_matches(&self, ids: Option<&[Id]>) {
        let convert =
            |ids: &[Id]| FilterMatches::Keys(sort_hashes(ids.iter().map(hash_id).collect()));
        *self.matches.lock() = ids.map_or(FilterMatches::Unknown, convert);
    }

    fn matches_keys(&self, keys: &[u64]) -> bool {
        match &*self.matches.lock() {
            FilterMatches::NotEvaluated => false,
            FilterMatches::Unknown => !keys.is_empty(),
            FilterMatches::Keys(matches) => have_common_hash(matches, keys),
        }
    }

    fn has_conflicting_declaration(&self, other: &Self) -> bool {
        let mut declarations = self.declarations.iter();
        declarations.any(|(name, change)| other.declarations.get(name).is_some_and(|c| c != change))
    }

    fn may_match_new_rows_of(&self, other: &Self) -> bool {
        have_common_hash(&self.filter_names, &other.patched_names)
            || self.filters.iter().any(|required| match required {
                Some(values) => {
                    have_common_hash(values, &other.values)
                        || (other.omits_id_values && have_common_hash(values, &other.keys))
                }
                None => other.omits_id_values || !other.values.is_empty(),
            })
    }

    pub(crate) fn count_bytes(&self) -> usize {
        let matches = self.matches.lock();
        let matches = if let FilterMatches::Keys(keys) = &*matches { Some(keys) } else { None };
        let lists = [&self.keys, &self.values, &self.patched_names, &self.filter_names];
        let lists = self.filters.iter().flatten().chain(lists).chain(matches);
        size_of::<Self>()
            + self.declarations.len() * size_of::<(u64, AttributeChange)>()
            + lists.map(|hashes| size_of_val(&hashes[..])).sum::<usize>()
    }
}

fn collect_name_hashes(filter: &Filter, hashes: &mut Vec<u64>) {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().for_each(|filter| collect_name_hashes(filter, hashes));
        }
        Filter::Not(filter) => collect_name_hashes(filter, hashes),
        Filter::Attribute(name, _) => hashes.push(hash_name(name)),
    }
}

fn list_required_values(filter: &Filter) -> Option<Vec<u64>> {
    let (name, values) = match filter {
        Filter::And(filters) => return filters.iter().find_map(list_required_values),
        // A filter on an untyped attribute matches nothing only until another write types it.
        Filter::Or(filters) if filters.is_empty() => return None,
        Filter::Or(filters) => {
            let lists: Option<Vec<_>> = filters.iter().map(list_required_values).collect();
            return Some(lists?.concat());
        }
        Filter::Attribute(name, Predicate::In(values)) => (name, &values[..]),
        Filter::Attribute(name, Predicate::Compare(Comparison::Eq, value)) => {
            (name, std::slice::from_ref(value))
        }
        _ => return None,
    };
    values.iter().map(|value| hash_value(hash_name(name), value)).collect()
}

fn hash_name(name: &str) -> u64 {
    XxHash3_64::oneshot(name.as_bytes())
}

fn hash_id(id: &Id) -> u64 {
    let seed = hash_name(ID_ATTRIBUTE);
    match id {
        Id::Uint(number) => hash_integer(seed, (*number).into()),
        Id::Uuid(number) => hash_integer(seed, *number as i128),
        Id::String(text) => hash_text(seed, text),
    }
}

/// Hashes a scalar. Equal numbers have equal hashes, whatever their types.
fn hash_value(seed: u64, value: &Value) -> Option<u64> {
    let number = match *value {
        Value::String(ref text) => return Some(hash_text(seed, text)),
        Value::Bool(flag) => flag.into(),
        Value::Int(number) | Value::Datetime(number) => number.into(),
        Value::Uint(number) => number.into(),
        Value::Float(number) => number as i128,
        Value::Uuid(number) => number as i128,
        _ => return None,
    };
    Some(hash_integer(seed, number))
}

fn hash_integer(seed: u64, number: i128) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &number.to_le_bytes())
}

fn hash_text(seed: u64, text: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &text.as_bytes()[..text.len().min(HASHED_BYTES_MAX)])
}

fn sort_hashes(mut hashes: Vec<u64>) -> Vec<u64> {
    hashes.sort_unstable();
    hashes.dedup();
    hashes.shrink_to_fit();
    hashes
}

fn have_common_hash(left: &[u64], right: &[u64]) -> bool {
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    shorter.iter().any(|hash| longer.binary_search(hash).is_ok())
}
