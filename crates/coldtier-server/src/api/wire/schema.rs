//! Schemas in requests and responses.

use std::collections::BTreeMap;

use coldtier_engine::NamespaceMetadata;
use coldtier_index::model::{
    Attribute, AttributeChange, DeclaredType, DistanceMetric, FullTextOptions, ID_ATTRIBUTE,
    Language, Schema, TokenizerKind, ValueType, format_datetime, quote_text,
};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde_json::json;

use super::json::{Json, Members, Shorthand};
use crate::api::error::{ApiError, Result};

pub(super) type SchemaBody = Members<Shorthand<String, AttributeConfig>>;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AttributeConfig {
    #[serde(rename = "type")]
    type_name: Option<String>,
    filterable: Option<bool>,
    full_text_search: Option<Shorthand<bool, FullTextConfig>>,
    ann: Option<Shorthand<bool, AnnConfig>>,
    glob: Option<bool>,
    regex: Option<bool>,
    drop: Option<bool>,
    fuzzy: Option<bool>,
    embed: Option<Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AnnConfig {
    distance_metric: Option<DistanceMetric>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct FullTextConfig {
    k1: Option<f64>,
    b: Option<f64>,
    k3: Option<f64>,
    tokenizer: Option<String>,
    case_sensitive: Option<bool>,
    stemming: Option<bool>,
    remove_stopwords: Option<bool>,
    ascii_folding: Option<bool>,
    language: Option<Language>,
    max_token_length: Option<u64>,
}

pub(super) fn parse_schema(body: SchemaBody) -> Result<BTreeMap<String, AttributeChange>> {
    let changes = body.0.into_iter().map(|(name, config)| {
        let config = match config {
            Shorthand::Scalar(name) => {
                AttributeConfig { type_name: Some(name), ..Default::default() }
            }
            Shorthand::Full(config) => config,
        };
        let change = parse_attribute_config(config)
            .map_err(|error| error.add_context(format_args!("attribute {}", quote_text(&name))))?;
        Ok((name, change))
    });
    changes.collect()
}

fn parse_attribute_config(config: AttributeConfig) -> Result<AttributeChange> {
    if config.fuzzy == Some(true) {
        return Err(ApiError::reject_unsupported("fuzzy"));
    }
    if config.embed.is_some() {
        return Err(ApiError::reject_unsupported("embed"));
    }
    let declared_type = config.type_name.map(|name| {
        DeclaredType::parse_name(&name)
            .ok_or_else(|| ApiError::reject_unsupported(format_args!("type {}", quote_text(&name))))
    });
    let full_text = config.full_text_search.map(|setting| match setting {
        Shorthand::Scalar(false) => Ok(None),
        Shorthand::Scalar(true) => parse_full_text_config(FullTextConfig::default()).map(Some),
        Shorthand::Full(config) => parse_full_text_config(config).map(Some),
    });
    let (ann, distance_metric) = match config.ann {
        None => (None, None),
        Some(Shorthand::Scalar(is_enabled)) => (Some(is_enabled), None),
        Some(Shorthand::Full(ann)) => (Some(true), ann.distance_metric),
    };
    Ok(AttributeChange {
        declared_type: declared_type.transpose()?,
        filterable: config.filterable,
        full_text: full_text.transpose()?,
        glob: config.glob,
        regex: config.regex,
        ann,
        distance_metric,
        drop: config.drop == Some(true),
    })
}

fn parse_full_text_config(config: FullTextConfig) -> Result<FullTextOptions> {
    let tokenizer = config.tokenizer.as_deref().map_or(Ok(TokenizerKind::WordV4), |name| {
        TokenizerKind::deserialize(name.into_deserializer()).map_err(|_: serde_json::Error| {
            ApiError::reject_unsupported(format_args!("tokenizer {}", quote_text(name)))
        })
    })?;
    let defaults = FullTextOptions::new(tokenizer);
    let max_token_length =
        config.max_token_length.map_or(Ok(defaults.max_token_length), |length| {
            u8::try_from(length).map_err(|_| {
                ApiError::reject_value(format_args!(
                    "max_token_length is {length}, expected 1 to 254"
                ))
            })
        })?;
    Ok(FullTextOptions {
        k1: config.k1.unwrap_or(defaults.k1),
        b: config.b.unwrap_or(defaults.b),
        k3: config.k3.unwrap_or(defaults.k3),
        tokenizer,
        case_sensitive: config.case_sensitive.unwrap_or(defaults.case_sensitive),
        stemming: config.stemming.unwrap_or(defaults.stemming),
        remove_stopwords: config.remove_stopwords.unwrap_or(defaults.remove_stopwords),
        ascii_folding: config.ascii_folding.unwrap_or(defaults.ascii_folding),
        language: config.language.unwrap_or(defaults.language),
        max_token_length,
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
        "full_text_search": attribute.full_text,
    });
    for (setting, is_enabled) in
        [("ann", is_vector), ("glob", attribute.glob), ("regex", attribute.regex)]
    {
        if is_enabled {
            config[setting] = true.into();
        }
    }
    config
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
    let index = match metadata.unsettled_row_count {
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
        "last_write_at": format_datetime(metadata.updated_at_ms),
        "encryption": {"mode": "default"},
        "index": index,
        "snapshot_version": metadata.snapshot_version,
    });
    if metadata.read_only {
        description["read_only"] = true.into();
    }
    description
}
