//! Schemas in requests and responses.

use std::collections::BTreeMap;

use coldtier_engine::NamespaceMetadata;
use coldtier_index::model::limits::ATTRIBUTE_COUNT_MAX;
use coldtier_index::model::{
    Attribute, AttributeChange, DeclaredType, DistanceMetric, FullTextChange, FullTextOptions,
    ID_ATTRIBUTE, Language, Schema, TokenizerKind, ValueType, format_datetime, quote_text,
};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::json::{Members, Shorthand};
use crate::api::error::{ApiError, Result};

/// Enough to drop every attribute, typed or not, and to declare as many new ones.
const ENTRY_COUNT_MAX: usize = 5000;

pub(super) type SchemaBody = Members<Shorthand<String, AttributeConfig>, { ENTRY_COUNT_MAX + 1 }>;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AttributeConfig {
    #[serde(rename = "type")]
    type_name: Option<String>,
    filterable: Option<bool>,
    full_text_search: Option<Shorthand<bool, FullTextChange>>,
    ann: Option<Shorthand<bool, AnnConfig>>,
    glob: Option<bool>,
    regex: Option<bool>,
    drop: Option<bool>,
    inferred: Option<bool>,
    fuzzy: Option<bool>,
    embed: Option<IgnoredAny>,
    sparse_knn: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AnnConfig {
    distance_metric: Option<DistanceMetric>,
    late_interaction: Option<bool>,
}

pub(super) fn parse_schema(body: SchemaBody) -> Result<BTreeMap<String, AttributeChange>> {
    if body.0.len() > ENTRY_COUNT_MAX {
        let message = format_args!(
            "schema has over {ENTRY_COUNT_MAX} entries, but a namespace has at most {ATTRIBUTE_COUNT_MAX} attributes"
        );
        return Err(ApiError::reject_value(message));
    }
    let mut changes = BTreeMap::new();
    for (name, config) in body.0 {
        if changes.contains_key(&name) {
            let message = format_args!("attribute {} occurs twice in schema", quote_text(&name));
            return Err(ApiError::reject_value(message));
        }
        let config = match config {
            Shorthand::Scalar(name) => {
                AttributeConfig { type_name: Some(name), ..Default::default() }
            }
            Shorthand::Full(config) => config,
        };
        let change = parse_attribute_config(config)
            .map_err(|error| error.add_context(format_args!("attribute {}", quote_text(&name))))?;
        changes.insert(name, change);
    }
    Ok(changes)
}

fn parse_attribute_config(config: AttributeConfig) -> Result<AttributeChange> {
    // The SDKs' schema objects have these settings, and send them as null or false.
    let unsupported_settings = [
        ("embed", config.embed.is_some()),
        ("sparse_knn", config.sparse_knn.is_some()),
        (
            "late_interaction",
            matches!(&config.ann, Some(Shorthand::Full(ann)) if ann.late_interaction == Some(true)),
        ),
    ];
    if let Some((name, _)) = unsupported_settings.iter().find(|(_, is_enabled)| *is_enabled) {
        return Err(ApiError::reject_unsupported(name));
    }
    let declared_type = config.type_name.map(|name| {
        DeclaredType::parse_name(&name)
            .ok_or_else(|| ApiError::reject_unsupported(format_args!("type {}", quote_text(&name))))
    });
    let full_text = config.full_text_search.map(|setting| match setting {
        Shorthand::Scalar(is_enabled) => is_enabled.then(FullTextChange::default),
        Shorthand::Full(change) => Some(change),
    });
    let (ann, distance_metric) = match config.ann {
        None => (None, None),
        Some(Shorthand::Scalar(is_enabled)) => (Some(is_enabled), None),
        Some(Shorthand::Full(ann)) => (Some(true), ann.distance_metric),
    };
    Ok(AttributeChange {
        declared_type: declared_type.transpose()?,
        filterable: config.filterable,
        full_text,
        glob: config.glob,
        regex: config.regex,
        fuzzy: config.fuzzy,
        ann,
        distance_metric,
        drop: config.drop == Some(true),
        is_inferred: config.inferred == Some(true),
    })
}

/// The settings of each attribute, by name.
type SchemaDescription<'a> = BTreeMap<&'a str, serde_json::Value>;

/// Returns the response of the schema routes.
pub(in crate::api) fn describe_schema(schema: &Schema) -> SchemaDescription<'_> {
    let id = schema.id_type.map(|id_type| {
        let config =
            json!({"type": id_type.to_string(), "filterable": null, "full_text_search": null});
        (ID_ATTRIBUTE, config)
    });
    let attributes = schema.attributes.iter();
    attributes
        .map(|(name, attribute)| (name.as_str(), describe_attribute(attribute)))
        .chain(id)
        .collect()
}

fn describe_attribute(attribute: &Attribute) -> serde_json::Value {
    let is_vector = matches!(attribute.value_type, ValueType::Vector(_));
    let mut config = json!({
        "type": attribute.value_type.to_string(),
        "filterable": (!is_vector).then_some(attribute.filterable),
        "full_text_search": attribute.full_text.as_ref().map(describe_full_text),
    });
    for (setting, is_enabled) in [
        ("ann", is_vector),
        ("glob", attribute.glob),
        ("regex", attribute.regex),
        ("fuzzy", attribute.fuzzy),
    ] {
        if is_enabled {
            config[setting] = true.into();
        }
    }
    config
}

/// Returns settings that create an equal index. `unicode_normalization` and the revisions appear only
/// where a new index would differ, so that turbopuffer accepts the usual result.
fn describe_full_text(options: &FullTextOptions) -> serde_json::Value {
    let mut description = json!({
        "k1": options.k1,
        "b": options.b,
        "k3": options.k3,
        "tokenizer": options.tokenizer,
        "case_sensitive": options.case_sensitive,
        "stemming": options.stemming,
        "remove_stopwords": options.remove_stopwords,
        "ascii_folding": options.ascii_folding,
        "language": options.language,
        "max_token_length": options.max_token_length,
    });
    if !options.unicode_normalization && options.tokenizer != TokenizerKind::PreTokenizedArray {
        description["unicode_normalization"] = false.into();
    }
    if matches!(options.tokenizer, TokenizerKind::CodeV1 | TokenizerKind::Code) {
        description["tokenizer"] = options.tokenizer.get_revision_name().into();
    }
    if options.language == Language::TurkishV1 {
        description["language"] = options.language.get_revision_name().into();
    }
    description
}

/// Returns the response of the metadata routes.
pub(in crate::api) fn describe_metadata(metadata: &NamespaceMetadata) -> serde_json::Value {
    let mut schema = describe_schema(&metadata.schema);
    for config in schema.values_mut().filter_map(serde_json::Value::as_object_mut) {
        config.retain(|_, setting| !setting.is_null());
    }
    for (name, _, vector_type) in metadata.schema.iter_vector_columns() {
        schema.entry(name).or_default()["ann"] = json!({"distance_metric": vector_type.metric});
    }
    let missing = Vec::from_iter(metadata.segments.iter().filter(|segment| segment.is_missing));
    let index = match metadata.unsettled_row_count {
        _ if !missing.is_empty() => json!({
            "status": "damaged",
            "missing_segments": Vec::from_iter(missing.iter().map(|segment| &segment.name)),
            "missing_rows": missing.iter().map(|s| s.row_count - s.deleted_row_count).sum::<u64>(),
        }),
        0 => json!({"status": "up-to-date"}),
        row_count => json!({
            "status": "updating",
            "unindexed_rows": row_count,
            "unindexed_bytes": metadata.unsettled_bytes,
        }),
    };
    let mut description = json!({
        "schema": schema,
        "approx_row_count": metadata.row_count,
        "approx_logical_bytes": metadata.live_bytes,
        "created_at": format_datetime(metadata.created_at_ms),
        "updated_at": format_datetime(metadata.updated_at_ms),
        "last_write_at": format_datetime(metadata.last_write_at_ms),
        "encryption": super::encryption::Encryption::from_key(metadata.schema.encryption.as_deref()),
        "index": index,
        "snapshot_version": metadata.snapshot_version,
    });
    if metadata.pinned_replica_count > 0 {
        description["pinning"] = json!({"replicas": metadata.pinned_replica_count});
    }
    if metadata.read_only {
        description["read_only"] = true.into();
    }
    description
}

/// Adds to the metadata's `description` of `schema` what else a write needs to recreate it.
pub(in crate::api) fn describe_restore_schema(
    schema: &Schema,
    mut description: serde_json::Value,
) -> serde_json::Value {
    for (name, attribute) in &schema.attributes {
        if schema.inference.integer_ids.contains(&attribute.id) {
            description[name]["inferred"] = true.into();
        }
        let Some(text) = &attribute.full_text else { continue };
        description[name]["full_text_search"]["unicode_normalization"] =
            text.unicode_normalization.into();
        for (option, revision) in [
            ("tokenizer", text.tokenizer.get_revision_name()),
            ("language", text.language.get_revision_name()),
        ] {
            if let Some(revision) = revision {
                description[name]["full_text_search"][option] = revision.into();
            }
        }
    }
    for name in schema.inference.iter_untyped_names() {
        description[name]["inferred"] = true.into();
    }
    description
}
