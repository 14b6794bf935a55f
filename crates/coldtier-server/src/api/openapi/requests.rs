//! The schemas of request bodies. A test compares their fields with those that the parsers accept.

use serde_json::{Value, json};

use super::schema::{
    describe_array, describe_integer, describe_map, describe_object, describe_options,
    describe_type, describe_union, refer_to,
};

pub(super) fn list_schemas() -> Vec<(&'static str, Value)> {
    let [boolean, string] = ["boolean", "string"].map(describe_type);
    let describe_expression = |text| json!({"type": "array", "description": text});
    let recall_fields = json!({
        "num": describe_integer(),
        "top_k": describe_integer(),
        "filters": refer_to("Filter"),
        "rank_by": refer_to("Ranking"),
        "include_ground_truth": boolean,
    });
    let pinning = describe_options(json!({}), json!({"replicas": describe_integer()}));
    let metadata = json!({"read_only": boolean, "encryption": refer_to("Encryption"), "pinning": describe_union(&[&boolean, &pinning])});
    let row = json!({"type": "object", "properties": {"id": refer_to("Id")}, "required": ["id"]});
    vec![
        ("Id", describe_union(&[&describe_integer(), &string])),
        ("Row", row),
        ("DistanceMetric", json!({"enum": ["cosine_distance", "euclidean_squared"]})),
        ("Filter", describe_expression("[attribute, operator, operand], or And, Or or Not")),
        ("Ranking", describe_expression("[attribute, \"ANN\", vector], an order or a score")),
        ("Schema", describe_map(describe_union(&[&string, &refer_to("AttributeConfig")]))),
        ("AttributeConfig", describe_attribute_config()),
        ("FullTextConfig", describe_full_text_config()),
        ("WriteRequest", describe_write()),
        ("QueryRequest", describe_query()),
        (
            "TokenRequest",
            describe_object(
                json!({"namespaces": describe_array(string.clone())}),
                json!({"filters": refer_to("Filter"), "expires_in_seconds": describe_integer()}),
            ),
        ),
        ("RecallRequest", describe_options(json!({}), recall_fields)),
        ("MetadataUpdate", describe_options(json!({}), metadata)),
        (
            "Encryption",
            describe_options(
                json!({"mode": {"enum": ["default", "customer-managed"]}}),
                json!({"key_name": string, "encryption_context": describe_map(string.clone())}),
            ),
        ),
    ]
}

fn describe_attribute_config() -> Value {
    let boolean = describe_type("boolean");
    let ann = json!({"distance_metric": refer_to("DistanceMetric"), "late_interaction": {"enum": [false]}});
    let ann = describe_options(json!({}), ann);
    let fields = json!({
        "type": describe_type("string"),
        "filterable": boolean,
        "full_text_search": describe_union(&[&boolean, &refer_to("FullTextConfig")]),
        "ann": describe_union(&[&boolean, &ann]),
        "glob": boolean,
        "regex": boolean,
        "drop": boolean,
        "inferred": boolean,
        "fuzzy": boolean,
        "embed": {"enum": [null]},
        "sparse_knn": {"enum": [null]},
    });
    describe_options(json!({}), fields)
}

fn describe_full_text_config() -> Value {
    let [boolean, number, string] = ["boolean", "number", "string"].map(describe_type);
    let fields = json!({
        "k1": number,
        "b": number,
        "k3": number,
        "tokenizer": string,
        "case_sensitive": boolean,
        "stemming": boolean,
        "remove_stopwords": boolean,
        "ascii_folding": boolean,
        "unicode_normalization": boolean,
        "language": string,
        "max_token_length": describe_integer(),
    });
    describe_options(json!({}), fields)
}

fn describe_write() -> Value {
    let [array, boolean, object, string] =
        ["array", "boolean", "object", "string"].map(describe_type);
    let (filter, rows) = (refer_to("Filter"), describe_array(refer_to("Row")));
    let columns = describe_map(describe_union(&[&array, &string]));
    let source = describe_options(
        json!({"source_namespace": string}),
        json!({"as_of": refer_to("AsOf"), "replace": boolean, "dest_encryption": refer_to("Encryption")}),
    );
    let source = describe_union(&[&string, &source]);
    let fields = json!({
        "upsert_rows": rows,
        "upsert_columns": columns,
        "patch_rows": rows,
        "patch_columns": columns,
        "deletes": describe_array(refer_to("Id")),
        "delete_by_filter": filter,
        "delete_by_filter_allow_partial": boolean,
        "patch_by_filter": describe_options(json!({"filters": filter, "patch": object}), json!({})),
        "patch_by_filter_allow_partial": boolean,
        "upsert_condition": filter,
        "patch_condition": filter,
        "delete_condition": filter,
        "schema": refer_to("Schema"),
        "distance_metric": refer_to("DistanceMetric"),
        "create_namespace": boolean,
        "return_affected_ids": boolean,
        "allow_missing_vectors": boolean,
        "disable_backpressure": boolean,
        "copy_from_namespace": source,
        "branch_from_namespace": source,
        "encryption": refer_to("Encryption"),
    });
    describe_options(json!({}), fields)
}

fn describe_query() -> Value {
    let [array, boolean, string] = ["array", "boolean", "string"].map(describe_type);
    let overlay = describe_options(
        json!({"namespace": string, "shadow_by": string}),
        json!({"tombstone_attribute": string}),
    );
    let target = describe_options(json!({"namespace": string}), json!({"overlay": overlay}));
    let target = describe_union(&[&string, &target]);
    let (integer, names) = (describe_integer(), describe_array(string));
    let per_key = describe_options(json!({"attributes": names, "limit": integer}), json!({}));
    let limit = describe_options(json!({"total": integer}), json!({"per": per_key}));
    let consistency = json!({
        "level": {"enum": ["strong", "eventual"]},
        "max_staleness_seconds": integer,
        "min_snapshot_version": integer,
    });
    let fields = json!({
        "rank_by": refer_to("Ranking"),
        "order_by": refer_to("Ranking"),
        "filters": refer_to("Filter"),
        "top_k": integer,
        "limit": describe_union(&[&integer, &limit]),
        "offset": integer,
        "include_attributes": describe_union(&[&boolean, &names]),
        "exclude_attributes": names,
        "compute_attributes": describe_map(array.clone()),
        "distance_metric": refer_to("DistanceMetric"),
        "full_scan": describe_type("boolean"),
        "aggregate_by": describe_map(array.clone()),
        "group_by": array,
        "queries": describe_array(refer_to("QueryRequest")),
        "rerank_by": array,
        "consistency": describe_options(json!({}), consistency),
        "vector_encoding": {"enum": ["float", "base64"]},
        "namespaces": describe_array(target),
        "overlay": overlay,
    });
    describe_options(json!({}), fields)
}
