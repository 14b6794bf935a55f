//! Combines the schema of an export with the declarations of `import`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::mapping::ID_ATTRIBUTE;
use crate::client::format::{ENCRYPTION_SETTING, MISSING_VECTORS_SETTING};
use crate::client::parse_json;

const TEXT_INDEX_SETTINGS: [&str; 4] = ["full_text_search", "glob", "regex", "fuzzy"];

pub(super) fn read_schema(path: &Path) -> Result<Value> {
    let read_json =
        || anyhow::Ok(parse_json(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?);
    read_json().with_context(|| format!("cannot read a schema from {}", path.display()))
}

/// Returns the type of each attribute that has one. A later schema overrides an earlier one.
pub(super) fn list_types<'a>(
    schemas: impl IntoIterator<Item = &'a Value>,
) -> BTreeMap<String, String> {
    let attributes = schemas.into_iter().filter_map(Value::as_object).flatten();
    let types = attributes.filter_map(|(name, attribute)| {
        Some((name.clone(), attribute.as_str().or(attribute["type"].as_str())?.to_owned()))
    });
    types.collect()
}

/// Returns the types of `schema` that no value widens.
pub(super) fn list_fixed_types(schema: &Option<Value>) -> BTreeMap<String, String> {
    let mut types = list_types(schema);
    types.retain(|name, _| schema.iter().all(|schema| schema[name]["inferred"] != true));
    types
}

/// Returns the attributes of `schemas` that have a text index, which no import infers, with their types.
pub(super) fn list_text_types<'a>(
    schemas: impl IntoIterator<Item = &'a Value>,
) -> BTreeMap<String, String> {
    let attributes = schemas.into_iter().filter_map(Value::as_object).flatten();
    let is_enabled = |setting: &Value| setting == true || setting.is_object();
    let types = attributes
        .filter(|(_, attribute)| {
            TEXT_INDEX_SETTINGS.iter().any(|name| is_enabled(&attribute[name]))
        })
        .map(|(name, attribute)| {
            (name.clone(), attribute["type"].as_str().unwrap_or("string").into())
        });
    types.collect()
}

/// Returns the first distance metric in `schemas`.
pub(super) fn find_metric<'a>(schemas: impl IntoIterator<Item = &'a Value>) -> Option<&'a str> {
    let mut attributes = schemas.into_iter().filter_map(Value::as_object).flatten();
    attributes.find_map(|(_, attribute)| attribute["ann"]["distance_metric"].as_str())
}

/// Applies the `declared` schema to that of a file, setting by setting.
pub(super) fn merge_schemas(stored: Option<Value>, declared: Option<Value>) -> Option<Value> {
    let (Some(Value::Object(_)), Some(Value::Object(attributes))) = (&stored, &declared) else {
        return declared.or(stored);
    };
    let mut schema = stored?;
    for (name, attribute) in attributes {
        let mut attribute =
            if attribute.is_string() { json!({"type": attribute}) } else { attribute.clone() };
        if attribute["type"].is_string() && schema[name]["inferred"] == true {
            attribute["inferred"] = json!(attribute["inferred"] == true);
        }
        if let Some(type_name) = attribute["type"].as_str()
            && schema[name]["type"] != type_name
        {
            remove_settings_of_old_type(&mut schema[name], type_name);
        }
        merge_settings(&mut schema[name], attribute);
    }
    Some(schema)
}

/// Adds the settings of `attributes`, which have no type in `schema`, and keeps their other ones.
pub(super) fn add_attributes(
    mut schema: Option<Value>,
    attributes: BTreeMap<String, Value>,
) -> Option<Value> {
    for (name, attribute) in attributes {
        merge_settings(&mut schema.get_or_insert_default()[name], attribute);
    }
    schema
}

fn remove_settings_of_old_type(attribute: &mut Value, new_type: &str) {
    let Value::Object(settings) = attribute else { return };
    let is_vector = new_type.starts_with('[') && !new_type.starts_with("[]");
    // A text index turns `filterable` off by default.
    let has_text_index = TEXT_INDEX_SETTINGS.iter().any(|name| settings.contains_key(*name));
    settings.retain(|name, _| match name.as_str() {
        ENCRYPTION_SETTING => true,
        "ann" | MISSING_VECTORS_SETTING => is_vector,
        "filterable" => !is_vector && new_type != "bytes" && !has_text_index,
        _ => false,
    });
}

/// Gives `metric` to the vector columns of a file's `schema`, unless one of them has it already.
pub(super) fn replace_metric(schema: &mut Value, metric: &str) {
    let attributes = schema.as_object_mut().into_iter().flatten();
    let metrics = attributes.filter_map(|(_, options)| options.pointer_mut("/ann/distance_metric"));
    let metrics = Vec::from_iter(metrics);
    if metrics.iter().all(|current| **current != metric) {
        metrics.into_iter().for_each(|current| *current = metric.into());
    }
}

fn merge_settings(current: &mut Value, change: Value) {
    match (current, change) {
        (Value::Object(_), Value::Bool(true)) | (_, Value::Null) => {}
        (current @ Value::Object(_), Value::Object(settings)) => {
            settings.into_iter().for_each(|(name, value)| merge_settings(&mut current[name], value))
        }
        (current, change) => *current = change,
    }
}

/// Removes the key that `export` has recorded for an encrypted namespace, and returns it.
pub(super) fn take_encryption(schema: &mut Option<Value>) -> Option<Value> {
    schema.as_mut()?.get_mut(ID_ATTRIBUTE)?.as_object_mut()?.remove(ENCRYPTION_SETTING)
}

/// Removes the marks of `export` on vector columns that some rows lack, and reports if there were any.
pub(super) fn take_missing_vector_marks(schema: &mut Option<Value>) -> bool {
    let attributes = schema.iter_mut().filter_map(Value::as_object_mut).flatten();
    let marks = attributes
        .filter_map(|(_, attribute)| attribute.as_object_mut()?.remove(MISSING_VECTORS_SETTING));
    marks.filter(|mark| mark == true).count() > 0
}
