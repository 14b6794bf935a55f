//! Constructors of JSON Schema fragments.

use serde_json::{Value, json};

pub(super) fn refer_to(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

pub(super) fn describe_type(name: &str) -> Value {
    json!({"type": name})
}

pub(super) fn describe_integer() -> Value {
    json!({"type": "integer", "minimum": 0})
}

pub(super) fn describe_array(items: Value) -> Value {
    json!({"type": "array", "items": items})
}

pub(super) fn describe_map(values: Value) -> Value {
    json!({"type": "object", "additionalProperties": values})
}

pub(super) fn describe_union(alternatives: &[&Value]) -> Value {
    json!({"anyOf": alternatives})
}

/// Describes an object that has no other fields than these.
pub(super) fn describe_object(required: Value, optional: Value) -> Value {
    let required_names: Vec<_> = required.as_object().into_iter().flat_map(|o| o.keys()).collect();
    let fields = [&required, &optional].into_iter().filter_map(Value::as_object).flatten();
    let properties = Value::from_iter(fields.map(|(name, schema)| (name, schema.clone())));
    json!({
        "type": "object",
        "properties": properties,
        "required": required_names,
        "additionalProperties": false,
    })
}

/// Like [`describe_object`], for a request, in which null stands for an absent optional field.
pub(super) fn describe_options(required: Value, mut optional: Value) -> Value {
    for schema in optional.as_object_mut().into_iter().flat_map(|fields| fields.values_mut()) {
        *schema = describe_union(&[schema, &describe_type("null")]);
    }
    describe_object(required, optional)
}
