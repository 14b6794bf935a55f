//! Infers the types of the id and of attributes that are neither known nor declared.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::value::coerce_attribute_value;
use super::vector::read_vector_elements;
use super::{add_context, check_limit, check_name};
use crate::format::FormatVersion;
use crate::model::limits::ATTRIBUTE_COUNT_MAX;
use crate::model::schema::{ANY_UNTYPED_NAME, compute_name_digest};
use crate::model::{
    Attribute, AttributeChange, DeclaredType, ElementType, ID_ATTRIBUTE, Result, RowKind,
    ScalarType, Schema, VECTOR_ATTRIBUTE, Value, WriteRequest, quote_text,
};

/// The most entries of the untyped names. The digests among them take 224 KiB of the head.
const UNTYPED_ENTRY_COUNT_MAX: usize = ATTRIBUTE_COUNT_MAX + (16 << 10);

/// Bounds the names that one write collects. This many untyped ones fill the entries of any schema.
const NAME_COUNT_MAX: usize = 2 * UNTYPED_ENTRY_COUNT_MAX;

/// What the values of a write imply about its attributes.
#[derive(Default)]
pub(super) struct InferredTypes {
    /// The type of each new attribute's first value that is neither null nor an empty array, and the
    /// wider type of each inferred integer attribute that cannot hold a value.
    pub(super) types: BTreeMap<String, DeclaredType>,
    /// The new names that have a value without a type, each with the rank of its first occurrence.
    pub(super) untyped_names: BTreeMap<String, usize>,
}

pub(super) fn infer_id_type(id: &Value) -> Result<ScalarType> {
    match id {
        Value::Int(_) | Value::Uint(_) | Value::Float(_) => Ok(ScalarType::Uint),
        Value::String(_) => Ok(ScalarType::String),
        Value::Uuid(_) => Ok(ScalarType::Uuid),
        _ => reject!("id is {id}, expected an unsigned integer or a string"),
    }
}

pub(super) fn infer_attribute_types(
    schema: &Schema,
    request: &WriteRequest,
) -> Result<InferredTypes> {
    let mut types = InferredTypes::default();
    for (operation, kind) in [("upsert", RowKind::Upsert), ("patch", RowKind::Patch)] {
        let sample = request.deferred_rows.as_ref().and_then(|rows| rows.0.get_type_sample(kind));
        let rows = match sample {
            Some(rows) => Box::new(rows.iter().map(Cow::Borrowed).map(Ok)),
            None => request.iter_rows(kind),
        };
        for row in rows {
            let row = row?;
            add_inferred_types(&mut types, schema, request, &row.attributes).map_err(|error| {
                add_context(error, format_args!("{operation} of id {}", row.id))
            })?;
            if types.types.len() > NAME_COUNT_MAX {
                check_limit("the attribute count", types.types.len(), ATTRIBUTE_COUNT_MAX)?;
            }
        }
    }
    if let Some((_, patch)) = &request.patch_by_filter {
        add_inferred_types(&mut types, schema, request, patch)?;
    }
    Ok(types)
}

/// Updates `schema.inference` after `request`, whose new attributes have ids from `first_new_id`.
pub(super) fn update_inference_state(
    schema: &mut Schema,
    request: &WriteRequest,
    untyped_names: &BTreeMap<String, usize>,
    first_new_id: u32,
    version: FormatVersion,
) {
    let Schema { attributes, inference, .. } = schema;
    let integers = attributes.iter().filter(|(name, attribute)| {
        matches!(attribute.value_type.get_scalar_type(), Some(ScalarType::Int | ScalarType::Uint))
            && (attribute.id.0 >= first_new_id || inference.integer_ids.contains(&attribute.id))
            && request.schema.get(*name).is_none_or(|change| !declares_type(change))
    });
    inference.integer_ids = integers.map(|(_, attribute)| attribute.id).collect();

    let names = &mut inference.untyped_names;
    let mut untyped_names = Vec::from_iter(untyped_names);
    untyped_names.sort_unstable_by_key(|(_, rank)| **rank);
    for name in untyped_names.into_iter().map(|(name, _)| name).chain(request.schema.keys()) {
        let name = name.as_str();
        let is_declared = request.schema.get(name).is_some_and(|change| !change.is_inferred);
        if !(attributes.contains_key(name)
            || names.contains(name)
            || is_declared
            || name == ID_ATTRIBUTE)
            && check_name(name).is_ok()
        {
            if names.len() < ATTRIBUTE_COUNT_MAX {
                names.insert(name.to_owned());
                continue;
            }
            names.insert(ANY_UNTYPED_NAME.to_owned());
            // An earlier node would export a digest as a name.
            if version >= FormatVersion::V5 && names.len() < UNTYPED_ENTRY_COUNT_MAX {
                names.insert(compute_name_digest(name));
            }
        }
    }
    if names.contains(ANY_UNTYPED_NAME) {
        let new_names = attributes.iter().filter(|(_, attribute)| attribute.id.0 >= first_new_id);
        let declared_names = request.schema.iter().filter(|(_, change)| !change.is_inferred);
        for name in new_names.map(|entry| entry.0).chain(declared_names.map(|entry| entry.0)) {
            names.remove(&compute_name_digest(name));
        }
    }
    names.retain(|name| {
        !attributes.contains_key(name)
            && request
                .schema
                .get(name)
                .is_none_or(|change| change.is_inferred && name != ID_ATTRIBUTE)
    });
}

fn declares_type(change: &AttributeChange) -> bool {
    change.declared_type.is_some() && !change.is_inferred
}

fn add_inferred_types(
    InferredTypes { types, untyped_names }: &mut InferredTypes,
    schema: &Schema,
    request: &WriteRequest,
    values: &[(impl AsRef<str>, Value)],
) -> Result<()> {
    for (name, value) in values {
        let name = name.as_ref();
        let is_declared = request.schema.get(name).is_some_and(declares_type);
        let current = schema.attributes.get(name);
        let keeps_type = |current: &Attribute| {
            !schema.inference.integer_ids.contains(&current.id)
                || coerce_attribute_value(value, current).is_ok()
        };
        if is_declared || current.is_some_and(keeps_type) {
            continue;
        }
        let inferred = infer_value_type(name, value)
            .map_err(|error| add_context(error, format_args!("attribute {}", quote_text(name))))?;
        match (inferred, types.get_mut(name)) {
            (Some(inferred), Some(first)) => *first = widen_type(*first, inferred),
            (Some(inferred), None) => {
                let initial = current.map_or(inferred, |current| current.value_type.into());
                types.insert(name.to_owned(), widen_type(initial, inferred));
            }
            (None, None)
                if untyped_names.len() < NAME_COUNT_MAX
                    && !untyped_names.contains_key(name)
                    && check_name(name).is_ok() =>
            {
                untyped_names.insert(name.to_owned(), untyped_names.len());
            }
            (None, _) => {}
        }
    }
    Ok(())
}

fn infer_value_type(name: &str, value: &Value) -> Result<Option<DeclaredType>> {
    Ok(match value {
        Value::Null => None,
        _ if name == VECTOR_ATTRIBUTE || matches!(value, Value::Vector(_)) => {
            let dimension_count = read_vector_elements(value)?.len().try_into().unwrap_or(u32::MAX);
            Some(DeclaredType::Vector(dimension_count, ElementType::F32))
        }
        Value::Bytes(_) => Some(DeclaredType::Bytes),
        Value::Array(elements) if elements.is_empty() => None,
        Value::Array(elements) => {
            let types = elements.iter().filter_map(infer_scalar_type).map(DeclaredType::Array);
            match types.reduce(widen_type) {
                None => reject!("array element is {}, expected a scalar", elements[0]),
                array_type => array_type,
            }
        }
        _ => infer_scalar_type(value).map(DeclaredType::Scalar),
    })
}

fn infer_scalar_type(value: &Value) -> Option<ScalarType> {
    match value {
        Value::Bool(_) => Some(ScalarType::Bool),
        Value::Int(_) => Some(ScalarType::Int),
        Value::Uint(_) => Some(ScalarType::Uint),
        Value::Float(_) => Some(ScalarType::Float),
        Value::String(_) => Some(ScalarType::String),
        Value::Uuid(_) => Some(ScalarType::Uuid),
        Value::Datetime(_) => Some(ScalarType::Datetime),
        Value::Null | Value::Bytes(_) | Value::Array(_) | Value::Vector(_) => None,
    }
}

/// A later value can make an inferred integer attribute a `uint`, or a `float`: JavaScript writes `1.0`
/// as `1`.
pub(super) fn widen_type(first: DeclaredType, later: DeclaredType) -> DeclaredType {
    use DeclaredType::{Array, Scalar};
    use ScalarType::{Float, Int, Uint};
    match (first, later) {
        (Scalar(from), Scalar(to)) | (Array(from), Array(to))
            if matches!((from, to), (Int, Uint) | (Int | Uint, Float)) =>
        {
            later
        }
        _ => first,
    }
}
