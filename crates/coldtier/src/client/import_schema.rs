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
        if let Some(type_name) = attribute["type"].as_str()
            && schema[name]["type"] != type_name
        {
            remove_settings_of_old_type(&mut schema[name], type_name);
        }
        merge_settings(&mut schema[name], attribute);
    }
    Some(schema)
}

fn remove_settings_of_old_type(attribute: &mut Value, new_type: &str) {
    let Value::Object(settings) = attribute else { return };
    let is_vector = new_type.starts_with('[') && !new_type.starts_with("[]");
    // A text index turns `filterable` off by default.
    let has_text_index =
        ["full_text_search", "glob", "regex"].iter().any(|name| settings.contains_key(*name));
    settings.retain(|name, _| match name.as_str() {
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

/// If `error_message` refuses settings of an export because of the node's release or format version,
/// removes them from `schema`. Reports whether that changed it.
pub(super) fn remove_refused_settings(schema: &mut Value, error_message: &str) -> bool {
    let has_text = |text: &str| error_message.contains(text);
    let is_earlier_release = has_text("unknown field `inferred`")
        || has_text("unknown variant `turkish_v")
        || has_text("unknown variant `code_v3`");
    if !is_earlier_release && !has_text("requires that every node reads format version 3") {
        return false;
    }
    let original = schema.clone();
    let Value::Object(attributes) = schema else { return false };
    attributes.retain(|_, attribute| {
        if let Some(tokenizer) = attribute.pointer_mut("/full_text_search/tokenizer")
            && tokenizer == "code_v3"
        {
            *tokenizer = "code".into();
        }
        if let Some(language) = attribute.pointer_mut("/full_text_search/language")
            && (language == "turkish_v2" || is_earlier_release && language == "turkish_v1")
        {
            *language = "turkish".into();
        }
        let Value::Object(settings) = attribute else { return true };
        !is_earlier_release || settings.remove("inferred").is_none() || !settings.is_empty()
    });
    *schema != original
}

/// Removes the marks of `export` on vector columns that some rows lack, and reports if there were any.
pub(super) fn take_missing_vector_marks(schema: &mut Option<Value>) -> bool {
    let attributes = schema.iter_mut().filter_map(Value::as_object_mut).flatten();
    let marks = attributes
        .filter_map(|(_, attribute)| attribute.as_object_mut()?.remove(MISSING_VECTORS_SETTING));
    marks.filter(|mark| mark == true).count() > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_settings_that_an_earlier_release_refuses_are_removed() {
        let create_text = |language| json!({"full_text_search": {"language": language}});
        let mut schema = json!({
            "id": "uint",
            "boost": {"type": "int", "inferred": true},
            "deleted_at": {"inferred": true},
            "text": create_text("turkish_v1"),
        });
        assert!(!remove_refused_settings(&mut schema, "unknown field `size`"));
        let message = "schema.boost: unknown field `inferred`, expected one of `type`";
        assert!(remove_refused_settings(&mut schema, message));
        let text = create_text("turkish");
        assert_eq!(schema, json!({"id": "uint", "boost": {"type": "int"}, "text": text}));
        assert!(!remove_refused_settings(&mut schema, message));
    }

    #[test]
    fn revisions_of_format_version_3_are_replaced_if_a_node_refuses_them() {
        let create_schema = |tokenizer, language| {
            let options = json!({"tokenizer": tokenizer, "language": language});
            json!({"text": {"full_text_search": options}})
        };
        for message in [
            "unknown variant `code_v3`, expected one of `word_v0`",
            "unknown variant `turkish_v2`, expected one of `arabic`",
            "tokenizer code_v3 requires that every node reads format version 3",
        ] {
            let mut schema = create_schema("code_v3", "turkish_v2");
            assert!(remove_refused_settings(&mut schema, message), "{message}");
            assert_eq!(schema, create_schema("code", "turkish"));
        }
    }
}
