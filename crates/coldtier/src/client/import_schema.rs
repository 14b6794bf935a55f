//! Combines the schema of an export with the declarations of `import`.

use serde_json::{Value, json};

use super::format::MISSING_VECTORS_SETTING;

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
        merge_settings(&mut schema[name], attribute);
    }
    Some(schema)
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

/// Removes the marks of `export` on vector columns that some rows lack, and reports if there were any.
pub(super) fn take_missing_vector_marks(schema: &mut Option<Value>) -> bool {
    let attributes = schema.iter_mut().filter_map(Value::as_object_mut).flatten();
    let marks = attributes
        .filter_map(|(_, attribute)| attribute.as_object_mut()?.remove(MISSING_VECTORS_SETTING));
    marks.filter(|mark| mark == true).count() > 0
}
