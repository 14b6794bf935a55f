//! Applies a node's rules for ids, types and sizes in the first pass.

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_index::model::bind::{coerce_id, coerce_scalar};
use coldtier_index::model::limits::VALUE_BYTES_MAX;
use coldtier_index::model::{DeclaredType, ScalarType, Value};
use serde_json::value::RawValue;

use super::row::{ListShape, classify_list, truncate_text};

/// `id_type` is `None` if the first id decides it.
pub(super) fn check_id(json: &str, id_type: Option<DeclaredType>) -> Result<()> {
    let id = parse_scalar(json)?;
    let id_type = match (id_type, &id) {
        (Some(DeclaredType::Scalar(id_type)), _) => id_type,
        (_, Value::String(_)) => ScalarType::String,
        _ => ScalarType::Uint,
    };
    coerce_id(&id, id_type)?;
    Ok(())
}

/// Checks `json`, which is neither null nor a vector, and returns its size in a document.
pub(super) fn check_value(json: &str, value_type: Option<DeclaredType>) -> Result<usize> {
    let measure_scalar = |json: &str, scalar_type: Option<ScalarType>| {
        let value = parse_scalar(json)?;
        let coerced = scalar_type.map(|scalar_type| coerce_scalar(&value, scalar_type));
        anyhow::Ok(coerced.transpose()?.unwrap_or(value).get_logical_size())
    };
    let measure_list = |scalar_type| {
        let elements: Vec<&RawValue> = serde_json::from_str(json)?;
        let sizes = elements.iter().enumerate().map(|(index, element)| {
            measure_scalar(element.get(), scalar_type).with_context(|| format!("element {index}"))
        });
        sizes.sum::<Result<usize>>()
    };
    let size = match (value_type, classify_list(json)) {
        (None, None) => measure_scalar(json, None)?,
        (None, Some(ListShape::Objects)) => json.len(),
        (None, Some(_)) => measure_list(None)?,
        (Some(DeclaredType::Scalar(scalar_type)), None) => measure_scalar(json, Some(scalar_type))?,
        (Some(DeclaredType::Array(scalar_type)), Some(_)) => measure_list(Some(scalar_type))?,
        (Some(DeclaredType::Bytes), None)
            if let Value::String(text) = parse_scalar(json)?
                && let Ok(bytes) = BASE64_STANDARD.decode(&text) =>
        {
            bytes.len()
        }
        (Some(DeclaredType::Bytes), _) => {
            bail!("value is {}, expected base64 for type bytes", truncate_text(json))
        }
        (Some(value_type), _) => {
            bail!("value is {}, expected type {value_type}", truncate_text(json))
        }
    };
    ensure!(
        size <= VALUE_BYTES_MAX,
        "the value's size in bytes is {size}, expected at most {VALUE_BYTES_MAX}"
    );
    Ok(size)
}

fn parse_scalar(json: &str) -> Result<Value> {
    Ok(match json.as_bytes()[0] {
        b'"' => Value::String(serde_json::from_str(json)?),
        b't' | b'f' => Value::Bool(json == "true"),
        b'n' => Value::Null,
        b'[' | b'{' => bail!("value is {}, expected a scalar", truncate_text(json)),
        _ if let Ok(integer) = json.parse() => Value::Int(integer),
        _ if let Ok(integer) = json.parse() => Value::Uint(integer),
        _ => Value::Float(json.parse()?),
    })
}
