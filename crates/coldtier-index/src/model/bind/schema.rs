//! Schema evolution: applies a write's declarations and inferred types.

use std::sync::Arc;

use coldtier_crypto::TenantKey;

use super::full_text::{apply_full_text_change, check_full_text_options};
use super::inference::{
    InferredTypes, infer_attribute_types, infer_id_type, update_inference_state, widen_type,
};
use super::{add_context, check_limit, check_name};
use crate::format::FormatVersion;
use crate::model::limits::{ATTRIBUTE_COUNT_MAX, DIMENSION_COUNT_MAX, VECTOR_COLUMN_COUNT_MAX};
use crate::model::{
    Attribute, AttributeChange, AttributeId, DeclaredType, DistanceMetric, ID_ATTRIBUTE, Result,
    RowKind, ScalarType, Schema, VECTOR_ATTRIBUTE, ValueType, VectorType, WriteRequest, quote_text,
};

/// Returns the schema after `request`.
pub fn evolve_schema(
    current: Option<&Schema>,
    request: &WriteRequest,
    version: FormatVersion,
) -> Result<Schema> {
    let mut schema = current.cloned().unwrap_or_default();
    schema.encryption = resolve_encryption(current, request, version)?;
    let InferredTypes { types: inferred_types, untyped_names } =
        infer_attribute_types(&schema, request)?;
    let no_change = AttributeChange::default();
    let declared = request.schema.iter().map(|(name, change)| (name.as_str(), change));
    let undeclared = inferred_types.keys().filter(|name| !request.schema.contains_key(*name));
    let changes = declared.chain(undeclared.map(|name| (name.as_str(), &no_change)));

    for (name, change) in changes.filter(|(name, _)| *name != ID_ATTRIBUTE) {
        let (inferred_type, is_new) =
            (inferred_types.get(name).copied(), !schema.attributes.contains_key(name));
        let declared_type = match (change.is_inferred, change.declared_type, inferred_type) {
            (true, ..) if !is_new => inferred_type,
            (true, Some(initial), Some(inferred)) => Some(widen_type(initial, inferred)),
            (true, None, None)
                if *change == (AttributeChange { is_inferred: true, ..no_change.clone() }) =>
            {
                check_name(name)?;
                continue;
            }
            (_, declared, inferred) => declared.or(inferred),
        };
        let metric = change.distance_metric.or(request.distance_metric);
        apply_change(&mut schema, name, change, declared_type, metric, version)
            .map_err(|error| add_context(error, format_args!("attribute {}", quote_text(name))))?;
    }
    schema.id_type = resolve_id_type(schema.id_type, request)?;
    check_limit("the attribute count", schema.attributes.len(), ATTRIBUTE_COUNT_MAX)?;
    check_vector_columns(&schema, request.distance_metric)?;
    let first_new_id = current.map_or(0, |current| current.next_attribute_id);
    update_inference_state(&mut schema, request, &untyped_names, first_new_id, version);
    Ok(schema)
}

fn resolve_encryption(
    current: Option<&Schema>,
    request: &WriteRequest,
    version: FormatVersion,
) -> Result<Option<Arc<TenantKey>>> {
    match (current.map(|current| &current.encryption), &request.encryption) {
        (None, Some(_)) if version < FormatVersion::V4 => {
            reject!(
                "encryption requires format version 4, but the cluster writes version {version}"
            )
        }
        (Some(None), Some(_)) => {
            reject!(
                "encryption cannot be added to an existing namespace; write its rows to a new one"
            )
        }
        (Some(Some(current)), Some(requested)) if current != requested => reject!(
            "encryption differs from the key_name {:?} or the encryption_context of the namespace; \
             an update of its metadata changes them",
            current.name
        ),
        (current, requested) => Ok(current.unwrap_or(requested).clone()),
    }
}

fn resolve_id_type(
    current: Option<ScalarType>,
    request: &WriteRequest,
) -> Result<Option<ScalarType>> {
    let declared = request.schema.get(ID_ATTRIBUTE).map(read_id_declaration).transpose()?.flatten();
    match (current, declared, request.iter_rows(RowKind::Upsert).next().transpose()?) {
        (Some(current), Some(declared), _) if current != declared => {
            reject!("the type of id cannot change from {current} to {declared}")
        }
        (None, None, Some(row)) => infer_id_type(&row.id).map(Some),
        (None, None, None) if request.create_namespace == Some(true) => {
            reject!("create_namespace without documents requires the type of id in schema")
        }
        _ => Ok(current.or(declared)),
    }
}

fn read_id_declaration(change: &AttributeChange) -> Result<Option<ScalarType>> {
    let enables_index = [change.glob, change.regex, change.fuzzy, change.ann].contains(&Some(true))
        || matches!(change.full_text, Some(Some(_)));
    if change.drop || enables_index || change.filterable == Some(false) {
        reject!("schema.id accepts only a type");
    }
    match change.declared_type {
        None => Ok(None),
        Some(DeclaredType::Scalar(
            id_type @ (ScalarType::Uint | ScalarType::String | ScalarType::Uuid),
        )) => Ok(Some(id_type)),
        Some(other) => reject!("the type of id is {other}, expected uint, string or uuid"),
    }
}

fn apply_change(
    schema: &mut Schema,
    name: &str,
    change: &AttributeChange,
    declared_type: Option<DeclaredType>,
    metric: Option<DistanceMetric>,
    version: FormatVersion,
) -> Result<()> {
    check_name(name)?;
    let current = schema.attributes.remove(name);
    if change.drop {
        if *change != (AttributeChange { drop: true, ..AttributeChange::default() }) {
            reject!("drop cannot be combined with other settings");
        }
        return Ok(());
    }
    let mut attribute = match (current, declared_type) {
        (Some(current), Some(declared)) if declared != current.value_type.into() => {
            if !schema.inference.integer_ids.contains(&current.id)
                || widen_type(current.value_type.into(), declared) != declared
            {
                reject!("the type cannot change from {} to {declared}", current.value_type);
            }
            // Stored values are converted when they are read.
            let widened = create_attribute(&mut Schema::default(), name, change, declared, metric)?;
            Attribute { value_type: widened.value_type, ..current }
        }
        (Some(current), _) => current,
        (None, Some(declared)) => create_attribute(schema, name, change, declared, metric)?,
        (None, None) => reject!("a new attribute requires a type"),
    };
    attribute.filterable = change.filterable.unwrap_or(attribute.filterable);
    if let Some(change) = &change.full_text {
        let current = attribute.full_text.take();
        let options =
            change.as_ref().map(|change| apply_full_text_change(current, change, version));
        attribute.full_text = options.transpose()?;
    }
    attribute.glob = change.glob.unwrap_or(attribute.glob);
    attribute.regex = change.regex.unwrap_or(attribute.regex);
    if change.fuzzy == Some(true) && !attribute.fuzzy && version < FormatVersion::V4 {
        reject!("fuzzy requires format version 4, but the cluster writes version {version}");
    }
    attribute.fuzzy = change.fuzzy.unwrap_or(attribute.fuzzy);
    check_index_settings(&attribute)?;
    check_ann_settings(attribute.value_type, change)?;
    schema.attributes.insert(name.to_owned(), attribute);
    Ok(())
}

fn create_attribute(
    schema: &mut Schema,
    name: &str,
    change: &AttributeChange,
    declared_type: DeclaredType,
    metric: Option<DistanceMetric>,
) -> Result<Attribute> {
    let value_type = match declared_type {
        DeclaredType::Vector(dimension_count, element_type) => {
            if !(1..=DIMENSION_COUNT_MAX).contains(&(dimension_count as usize)) {
                reject!(
                    "vector has {dimension_count} dimensions, expected 1 to {DIMENSION_COUNT_MAX}"
                );
            }
            let Some(metric) = metric else { reject!("a vector column requires distance_metric") };
            ValueType::Vector(VectorType { dimension_count, element_type, metric })
        }
        _ if name == VECTOR_ATTRIBUTE => {
            reject!("the type is {declared_type}, expected a vector type such as [768]f32")
        }
        DeclaredType::Scalar(scalar_type) => ValueType::Scalar(scalar_type),
        DeclaredType::Array(scalar_type) => ValueType::Array(scalar_type),
        DeclaredType::Bytes => ValueType::Bytes,
    };
    let has_text_index = matches!(change.full_text, Some(Some(_)))
        || [change.glob, change.regex, change.fuzzy].contains(&Some(true));
    let filterable = value_type.get_scalar_type().is_some() && !has_text_index;
    let id = AttributeId(schema.next_attribute_id);
    let Some(next_attribute_id) = id.0.checked_add(1) else {
        reject!("the namespace has used every attribute id");
    };
    schema.next_attribute_id = next_attribute_id;
    Ok(Attribute {
        id,
        value_type,
        filterable,
        full_text: None,
        glob: false,
        regex: false,
        fuzzy: false,
    })
}

fn check_index_settings(attribute: &Attribute) -> Result<()> {
    let value_type = attribute.value_type;
    if attribute.filterable && value_type.get_scalar_type().is_none() {
        reject!("type {value_type} cannot be filterable");
    }
    let text_indexes = [
        ("full_text_search", attribute.full_text.is_some()),
        ("glob", attribute.glob),
        ("regex", attribute.regex),
        ("fuzzy", attribute.fuzzy),
    ];
    for (setting, is_enabled) in text_indexes {
        if is_enabled && value_type.get_scalar_type() != Some(ScalarType::String) {
            reject!("{setting} requires type string or []string, not {value_type}");
        }
    }
    attribute.full_text.iter().try_for_each(|options| check_full_text_options(options, value_type))
}

fn check_ann_settings(value_type: ValueType, change: &AttributeChange) -> Result<()> {
    match (value_type, change.ann, change.distance_metric) {
        (ValueType::Vector(_), Some(false), _) => reject!("ann cannot be false on a vector column"),
        (ValueType::Vector(vector), _, Some(metric)) if metric != vector.metric => {
            reject!("distance_metric cannot change from {} to {metric}", vector.metric)
        }
        (ValueType::Vector(_), ..) | (_, None | Some(false), None) => Ok(()),
        _ => reject!("ann requires a vector type, not {value_type}"),
    }
}

fn check_vector_columns(schema: &Schema, request_metric: Option<DistanceMetric>) -> Result<()> {
    let metrics: Vec<_> = schema.iter_vector_columns().map(|(.., vector)| vector.metric).collect();
    check_limit("the vector column count", metrics.len(), VECTOR_COLUMN_COUNT_MAX)?;
    match (request_metric, metrics.first()) {
        (Some(metric), Some(expected)) if !metrics.contains(&metric) => {
            reject!("distance_metric is {metric}, but the namespace uses {expected}")
        }
        _ => Ok(()),
    }
}
