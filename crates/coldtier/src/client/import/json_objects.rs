//! The JSON objects that do not become an attribute for each field.

use anyhow::{Result, ensure};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use super::read_options::ReadOptions;
use super::vector_detection::{LONG_DIMENSION_COUNT_MIN, has_vector_name};

/// Bounds the recursion. The name of a deeper field would exceed the limit of a node.
pub(super) const OBJECT_DEPTH_MAX: usize = 128;

/// A sparse map can have the few keys from `"0"` on by chance.
const NAMED_ELEMENT_COUNT_MIN: usize = 3;

/// Returns the value of the object `json` in column `name`, or `None` if its fields are columns.
pub(super) fn convert_object(
    name: &str,
    json: &str,
    options: &ReadOptions,
) -> Result<Option<String>> {
    let declared_type = options.get_declared_type(name);
    if declared_type != Some("string")
        && let Some(elements) = read_typed_array(json)
        && (declared_type.is_some()
            || name == "vector"
            || has_vector_name(name) && elements.len() >= NAMED_ELEMENT_COUNT_MIN
            || options.vector_columns.iter().any(|vector_name| vector_name == name)
            || elements.len() >= LONG_DIMENSION_COUNT_MIN && json.contains('.'))
    {
        return Ok(Some(format!("[{}]", elements.join(","))));
    }
    let encode_text =
        || Ok(serde_json::to_string(&remove_skipped_fields(name, json, options, 0)?)?);
    declared_type.map(|_| encode_text()).transpose()
}

/// `JSON.stringify` writes a `Float32Array` as an object whose keys are the indexes, and NaN as null.
fn read_typed_array(json: &str) -> Option<Vec<&str>> {
    if !json[1..].trim_start().starts_with("\"0\"") {
        return None;
    }
    let mut members = parse_members(json).ok()?;
    // A later tool may have sorted the keys as strings.
    members.sort_by_key(|(key, _)| key.len());
    let elements = members.iter().enumerate().map(|(index, (key, value))| {
        let is_element = value.get().starts_with(|start| matches!(start, '-' | '0'..='9' | 'n'));
        (is_element && *key == index.to_string()).then(|| value.get())
    });
    elements.collect()
}

/// Returns `json`, the value at `path`, without the fields that `--skip-column` names.
pub(super) fn remove_skipped_fields(
    path: &str,
    json: &str,
    options: &ReadOptions,
    depth: usize,
) -> Result<String> {
    if !json.starts_with(['[', '{']) || !options.has_skipped_field(path) {
        return Ok(json.to_owned());
    }
    ensure!(depth < OBJECT_DEPTH_MAX, "key {path:?}: values exceed {OBJECT_DEPTH_MAX} levels");
    let mut parts = Vec::new();
    if json.starts_with('[') {
        for element in serde_json::from_str::<Vec<&RawValue>>(json)? {
            parts.push(remove_skipped_fields(path, element.get(), options, depth + 1)?);
        }
        return Ok(format!("[{}]", parts.join(",")));
    }
    for (key, value) in parse_members(json)? {
        let path = format!("{path}.{key}");
        if !options.is_skipped(&path) {
            let value = remove_skipped_fields(&path, value.get(), options, depth + 1)?;
            parts.push(format!("{}:{value}", serde_json::to_string(&key)?));
        }
    }
    Ok(format!("{{{}}}", parts.join(",")))
}

fn parse_members(json: &str) -> serde_json::Result<Vec<(String, &RawValue)>> {
    serde_json::Deserializer::from_str(json).deserialize_map(MemberVisitor { open_key: &mut None })
}

pub(super) struct MemberVisitor<'a> {
    /// Receives the key of a value that cannot be parsed.
    pub(super) open_key: &'a mut Option<String>,
}

impl<'de> Visitor<'de> for MemberVisitor<'_> {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some(key) = map.next_key::<String>()? {
            let value = map.next_value().inspect_err(|_| *self.open_key = Some(key.clone()))?;
            members.push((key, value));
        }
        Ok(members)
    }
}
