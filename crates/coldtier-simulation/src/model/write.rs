//! Writes, and their effect on the model.

use bytes::Bytes;
use coldtier_engine::RowCounts;
use http::Request;
use serde_json::{Value, json};

use super::{Contents, GROUP_COUNT, IdentifiedRow, Row, Rows};
use crate::random::Random;
use crate::scenario::Scenario;

#[derive(Clone, Debug)]
pub(crate) enum Write {
    Rows(RowWrite),
    /// Valid upserts beside a vector of the wrong length.
    Invalid(RowWrite),
    DeleteNamespace,
    CopyNamespace {
        source_index: usize,
        /// `copy_from_namespace` or `branch_from_namespace`.
        field: &'static str,
        replaces_rows: bool,
    },
    /// A restore in place, or else a branch of the source's restore point.
    Restore {
        source_index: usize,
        version: u64,
    },
    /// Replaces the namespace by a snapshot of the source in the backup.
    RestoreFromBackup {
        source_index: usize,
        version: u64,
    },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RowWrite {
    /// Rises with the time at which a write is generated.
    value: u64,
    deleted_group: Option<u64>,
    patched_group: Option<u64>,
    upserts: Vec<IdentifiedRow>,
    patched_ids: Vec<u64>,
    deleted_ids: Vec<u64>,
    /// Operations by id skip the stored rows of this group.
    protected_group: Option<u64>,
    /// Changing either setting rebuilds an index. The tokenizers agree on the model's words.
    tokenizer: Option<&'static str>,
    has_regex_index: Option<bool>,
}

impl Write {
    /// Reports whether the order of this write and `other` can decide the contents of a row.
    pub(crate) fn overlaps_write(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Invalid(_), _) | (_, Self::Invalid(_)) => false,
            (Self::Rows(first), Self::Rows(second)) => {
                first.list_ids().any(|id| second.list_ids().any(|other_id| id == other_id))
                    || first.filters_rows_of(second)
                    || second.filters_rows_of(first)
            }
            _ => true,
        }
    }

    pub(crate) fn generate(random: &Random, scenario: &Scenario, value: u64) -> Self {
        if random.sample_bool(scenario.lifecycle_probability) {
            Self::DeleteNamespace
        } else if scenario.namespaces.len() > 1
            && random.sample_bool(scenario.lifecycle_probability)
        {
            let source_index = random.sample_range(0..scenario.namespaces.len());
            let is_copy = random.sample_bool(0.25);
            let field = if is_copy { "copy_from_namespace" } else { "branch_from_namespace" };
            Self::CopyNamespace { source_index, field, replaces_rows: value.is_multiple_of(3) }
        } else if random.sample_bool(0.02) {
            Self::Invalid(RowWrite::generate(random, scenario, value))
        } else {
            Self::Rows(RowWrite::generate(random, scenario, value))
        }
    }

    pub(crate) fn encode(&self, scenario: &Scenario, index: usize) -> Request<Bytes> {
        let (namespaces, is_encrypted) = (&scenario.namespaces, scenario.variant.is_encrypted);
        let path = format!("/v2/namespaces/{}", namespaces[index]);
        let encode_body = |body: Value| Request::post(&path).body(body.to_string().into());
        let request = match self {
            Self::Rows(write) => encode_body(write.encode(None, is_encrypted)),
            Self::Invalid(write) => {
                encode_body(write.encode(Some(json!({"id": 1000, "vector": [1.0]})), is_encrypted))
            }
            Self::DeleteNamespace => Request::delete(&path).body(Bytes::new()),
            Self::CopyNamespace { source_index, field, replaces_rows } => {
                let name = namespaces[*source_index].as_str();
                let replacement = json!({"source_namespace": name, "replace": true});
                encode_body(json!({*field: if *replaces_rows { replacement } else { name.into() }}))
            }
            Self::Restore { source_index, version } if *source_index == index => {
                let body = json!({"as_of": version}).to_string();
                Request::post(format!("{path}/restore")).body(body.into())
            }
            Self::RestoreFromBackup { source_index, version } => {
                let name = namespaces[*source_index].as_str();
                let body = json!({"source_namespace": name, "as_of": version, "replace": true});
                Request::post(format!("{path}/restore_from_backup")).body(body.to_string().into())
            }
            Self::Restore { source_index, version } => {
                let name = namespaces[*source_index].as_str();
                let source = json!({"source_namespace": name, "as_of": version});
                encode_body(json!({"branch_from_namespace": source}))
            }
        };
        request.expect("a namespace name is a valid path segment")
    }
}

impl RowWrite {
    /// Returns an upsert of one row, which creates an absent namespace.
    pub(crate) fn generate_upsert(random: &Random, id: u64, value: u64) -> Self {
        let row = IdentifiedRow { id, row: Row::generate(random, value), score: 0.0 };
        Self { value, upserts: vec![row], ..Self::default() }
    }

    /// Returns an upsert of one row that also deletes every other id below `id_count`.
    pub(crate) fn generate_replacement(
        random: &Random,
        id: u64,
        id_count: u64,
        value: u64,
    ) -> Self {
        let deleted_ids = (0..id_count).filter(|&other_id| other_id != id).collect();
        Self { deleted_ids, ..Self::generate_upsert(random, id, value) }
    }

    fn generate(random: &Random, scenario: &Scenario, value: u64) -> Self {
        let id_count = scenario.id_count;
        let changes_schema = || random.sample_bool(scenario.schema_change_probability);
        let sample_group = |probability| {
            random.sample_bool(probability).then(|| random.sample_range(0..GROUP_COUNT))
        };
        let mut write = Self {
            value,
            deleted_group: sample_group(0.15),
            patched_group: sample_group(0.08),
            protected_group: sample_group(0.25),
            tokenizer: changes_schema()
                .then(|| random.choose_item(&["word_v4", "whitespace", "code"])),
            has_regex_index: changes_schema().then(|| random.sample_bool(0.5)),
            ..Self::default()
        };
        let (first_id, share) =
            (random.sample_range(0..id_count), random.choose_item(&[0.05, 0.5]));
        for id in (0..id_count).filter(|&id| id == first_id || random.sample_bool(share)) {
            match random.sample_range(0..10) {
                0 => write.patched_ids.push(id),
                1 | 2 => write.deleted_ids.push(id),
                _ => write.upserts.extend(Self::generate_upsert(random, id, value).upserts),
            }
        }
        write
    }

    fn encode(&self, extra_upsert: Option<Value>, is_encrypted: bool) -> Value {
        let mut body = json!({
            "distance_metric": "euclidean_squared",
            "schema": {
                "value": "uint",
                "group": "uint",
                "text": {"type": "string", "full_text_search": true},
                "vector": {"type": "[4]f32", "ann": true},
            },
        });
        if is_encrypted {
            body["encryption"] = json!({"mode": "customer-managed", "key_name": "file:tenant"});
        }
        if let Some(tokenizer) = self.tokenizer {
            body["schema"]["text"]["full_text_search"] = json!({"tokenizer": tokenizer});
        }
        if let Some(has_index) = self.has_regex_index {
            body["schema"]["padding"] = json!({"type": "string", "regex": has_index});
        }
        let upserts = self.upserts.iter().map(|row| json!(row)).chain(extra_upsert).collect();
        let patches = self.patched_ids.iter().map(|id| json!({"id": id, "value": self.value}));
        let operations: [(_, _, Vec<_>); 3] = [
            ("upsert_rows", "upsert_condition", upserts),
            ("patch_rows", "patch_condition", patches.collect()),
            ("deletes", "delete_condition", self.deleted_ids.iter().map(|id| json!(id)).collect()),
        ];
        for (field, condition_field, items) in operations.into_iter().filter(|o| !o.2.is_empty()) {
            body[field] = items.into();
            if let Some(group) = self.protected_group {
                body[condition_field] = json!(["group", "NotEq", group]);
            }
        }
        if let Some(group) = self.deleted_group {
            body["delete_by_filter"] = json!(["group", "Eq", group]);
        }
        if let Some(group) = self.patched_group {
            body["patch_by_filter"] =
                json!({"filters": ["group", "Eq", group], "patch": {"value": self.value}});
        }
        body
    }

    fn list_ids(&self) -> impl Iterator<Item = u64> {
        let upserted_ids = self.upserts.iter().map(|row| row.id);
        upserted_ids.chain(self.patched_ids.iter().chain(&self.deleted_ids).copied())
    }

    /// Reports whether a filter of this write selects a group that `other` upserts or patches.
    fn filters_rows_of(&self, other: &Self) -> bool {
        let mut groups = other.upserts.iter().map(|row| row.row.group).chain(other.patched_group);
        groups.any(|group| [self.deleted_group, self.patched_group].contains(&Some(group)))
    }

    pub(crate) fn has_tokenizer(&self) -> bool {
        self.tokenizer.is_some()
    }

    pub(crate) fn creates_namespace(&self) -> bool {
        !self.upserts.is_empty()
    }

    /// Returns the rows after the write, or `None` if the write must fail.
    pub(crate) fn apply_to(&self, contents: &Contents) -> Option<(Rows, RowCounts)> {
        let mut rows = contents.clone().or_else(|| self.creates_namespace().then(Rows::new))?;
        let is_protected = |row: &Row| Some(row.group) == self.protected_group;
        let mut counts = RowCounts::default();
        let old_row_count = rows.len();
        rows.retain(|id, row| {
            let is_deleted_by_id = self.deleted_ids.contains(id) && !is_protected(row);
            let is_deleted = Some(row.group) == self.deleted_group;
            let is_patched = Some(row.group) == self.patched_group
                || (self.patched_ids.contains(id) && !is_protected(row));
            if is_patched && !is_deleted {
                row.value = self.value;
                counts.patched += 1;
            }
            !is_deleted && !is_deleted_by_id
        });
        counts.deleted = (old_row_count - rows.len()) as u64;
        for IdentifiedRow { id, row, .. } in &self.upserts {
            if !rows.get(id).is_some_and(is_protected) {
                rows.insert(*id, row.clone());
                counts.upserted += 1;
            }
        }
        Some((rows, counts))
    }
}
