//! Checks that the stored values of an attribute fit the type to which a write widens it. Nothing is
//! rewritten: readers and compaction convert them. See `journal/inferred-types.md`.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use coldtier_index::model::bind::find_inexact_integer;
use coldtier_index::model::{
    Attribute, Comparison, Filter, IndexError, Predicate, Result, ScalarType, Schema, Value,
};
use coldtier_index::plan::Reader;
use coldtier_index::segment::Snapshot;

use super::resolve::operations::RowOperations;
use crate::snapshot::rows::find_rows;

/// Every integer up to this magnitude has an exact `f64`.
const EXACT_FLOAT_MAX: i64 = 1 << f64::MANTISSA_DIGITS;

/// Returns the name and the new scalar type of each attribute of `base` that `schema` widens.
pub(super) fn list_widened_types(base: &Schema, schema: &Schema) -> Vec<(String, ScalarType)> {
    let get_widened_type = |(name, old): (&String, &Attribute)| {
        let new = schema.attributes.get(name).filter(|new| new.value_type != old.value_type)?;
        Some((name.clone(), new.value_type.get_scalar_type()?))
    };
    base.attributes.iter().filter_map(get_widened_type).collect()
}

/// Fails if a live row has a value of attribute `name` that `scalar_type` cannot hold exactly, and
/// that `operations` may keep or read.
pub(super) async fn check_stored_values(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
    name: &str,
    scalar_type: ScalarType,
) -> Result<()> {
    let attribute = &snapshot.schema.attributes[name];
    let filter = create_candidate_filter(name, attribute, scalar_type);
    let replaced_ids =
        LazyLock::new(|| BTreeSet::from_iter(operations.list_replaced_ids(attribute.id)));
    for (live, rows) in
        snapshot.segments.iter().zip(find_rows(snapshot, reader, Some(&filter)).await?)
    {
        let ordinals = Vec::from_iter(rows);
        for ordinals in live.segment.split_scan(&ordinals) {
            for row in live.segment.read_rows(reader, ordinals).await? {
                let document = row.decode_document(|id| id == attribute.id)?;
                let value = document.get_value(attribute.id).unwrap_or(&Value::Null);
                if let Some(integer) = find_inexact_integer(value, scalar_type)
                    && !replaced_ids.contains(&document.id)
                {
                    let format_message = |value: &str| {
                        format!(
                            "the inferred type of attribute {name:?} cannot widen to {scalar_type}: \
                             {value} would be rounded or clamped; change that row, or use a new attribute"
                        )
                    };
                    let value = format!("value {integer} of id {}", document.id);
                    return Err(IndexError::reject_for_rows(
                        format_message,
                        &value,
                        "a row's value",
                    ));
                }
            }
        }
    }
    Ok(())
}

/// Returns a filter that matches every row whose value may not fit `scalar_type`.
fn create_candidate_filter(name: &str, attribute: &Attribute, scalar_type: ScalarType) -> Filter {
    let compare = |comparison, bound| {
        Filter::Attribute(name.into(), Predicate::AnyCompare(comparison, bound))
    };
    match (attribute.value_type.get_scalar_type(), scalar_type) {
        _ if !attribute.filterable => Filter::And(Vec::new()),
        (_, ScalarType::Uint) => compare(Comparison::Lt, Value::Int(0)),
        (Some(ScalarType::Uint), _) => compare(Comparison::Gt, Value::Uint(EXACT_FLOAT_MAX as u64)),
        _ => Filter::Or(vec![
            compare(Comparison::Lt, Value::Int(-EXACT_FLOAT_MAX)),
            compare(Comparison::Gt, Value::Int(EXACT_FLOAT_MAX)),
        ]),
    }
}
