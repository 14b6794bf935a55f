//! Converts the stored values of the attributes whose inferred type a write widens.
//! See `journal/inferred-types.md`.

use coldtier_index::model::bind::widen_value;
use coldtier_index::model::{
    Comparison, Document, Filter, IndexError, Predicate, Result, Schema, Value,
};
use coldtier_index::plan::Reader;
use coldtier_index::segment::Snapshot;

use super::resolve::PATCH_BY_FILTER_ROW_COUNT_MAX;
use super::rows::{RowSet, count_rows, find_rows, read_documents};

/// A widened attribute has the same name and a new id.
pub(super) fn list_widened_names(base: &Schema, schema: &Schema) -> Vec<String> {
    let is_widened = |name: &&String| {
        schema.attributes.get(*name).is_some_and(|new| new.id != base.attributes[*name].id)
    };
    base.attributes.keys().filter(is_widened).cloned().collect()
}

/// Returns the rows of `snapshot` that may have one of `names`, and their documents in `schema`.
pub(super) async fn convert_rows(
    snapshot: &Snapshot,
    reader: &Reader,
    schema: &Schema,
    names: &[String],
) -> Result<(RowSet, Vec<Document>)> {
    let create_error = |name: &String, cause: String| {
        let [old, new] =
            [&*snapshot.schema, schema].map(|schema| schema.attributes[name].value_type);
        IndexError::InvalidRequest(format!(
            "the inferred type of attribute {name:?} cannot widen from {old} to {new}: {cause}; \
             use a new attribute that is declared as {new}"
        ))
    };
    let filters = names.iter().map(|name| match snapshot.schema.attributes[name].filterable {
        true => Filter::Attribute(name.clone(), Predicate::Compare(Comparison::Gt, Value::Null)),
        false => Filter::And(Vec::new()),
    });
    let rows = find_rows(snapshot, reader, Some(&Filter::Or(filters.collect()))).await?;
    let row_count = count_rows(&rows);
    if row_count > PATCH_BY_FILTER_ROW_COUNT_MAX {
        let cause = format!("{row_count} rows exceed the limit of {PATCH_BY_FILTER_ROW_COUNT_MAX}");
        return Err(create_error(&names[0], cause));
    }
    let mut documents =
        Vec::from_iter(read_documents(snapshot, reader, &rows).await?.into_values());
    for name in names {
        let (old, new) = (&snapshot.schema.attributes[name], &schema.attributes[name]);
        for document in &mut documents {
            let Some(value) = document.get_value(old.id) else { continue };
            let widened = widen_value(value, new)
                .map_err(|error| create_error(name, format!("id {}: {error}", document.id)))?;
            document.set_value(old.id, Value::Null);
            document.set_value(new.id, widened);
        }
    }
    Ok((rows, documents))
}
