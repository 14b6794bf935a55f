//! The schemas of response bodies. The API tests validate every response against them.

use serde_json::{Value, json};

use super::schema::{
    describe_array, describe_integer, describe_map, describe_object, describe_type, describe_union,
    refer_to,
};
use crate::rpc::Usage;

pub(super) fn list_schemas() -> Vec<(&'static str, Value)> {
    let string = describe_type("string");
    let error = json!({"status": {"enum": ["error"]}, "code": string, "error": string});
    let status_details = json!({"message": string, "snapshot_version": describe_integer()});
    let names = describe_array(describe_object(json!({"id": string}), json!({})));
    let plan = json!({"plan_text": string, "snapshot_version": describe_integer()});
    let purge = json!({
        "retained_object_count": describe_integer(),
        "retaining_branches": describe_array(string.clone()),
        "snapshot_version": describe_integer(),
    });
    let version = describe_object(json!({"snapshot_version": describe_integer()}), json!({}));
    vec![
        ("Error", describe_object(error, json!({}))),
        ("Status", describe_object(json!({"status": string}), status_details)),
        ("Report", json!({"type": "object", "description": "Its fields may change"})),
        (
            "NamespacePage",
            describe_object(json!({"namespaces": names}), json!({"next_cursor": string})),
        ),
        ("QueryPlan", describe_object(plan, json!({}))),
        ("Token", describe_object(json!({"token": string, "expires_at": string}), json!({}))),
        (
            "Usage",
            describe_object(
                Value::from_iter(Usage::FIELD_NAMES.map(|name| (name, describe_type("number")))),
                json!({}),
            ),
        ),
        ("CopyToken", describe_object(json!({"token": string}), json!({}))),
        ("CopyOperation", describe_copy_operation()),
        ("Metadata", describe_metadata()),
        ("UpdatedMetadata", describe_union(&[&refer_to("Metadata"), &version])),
        ("WriteResponse", describe_write()),
        ("PurgeResponse", describe_object(purge, json!({}))),
        ("QueryResponse", describe_query("snapshot_version")),
        ("UnionQueryResponse", describe_query("snapshot_versions")),
        ("RecallResponse", describe_recall()),
    ]
}

fn describe_metadata() -> Value {
    let (integer, time) = (describe_integer(), json!({"type": "string", "format": "date-time"}));
    let index = describe_object(
        json!({"status": {"enum": ["up-to-date", "updating", "damaged"]}}),
        json!({
            "unindexed_rows": integer,
            "unindexed_bytes": integer,
            "missing_segments": describe_array(describe_type("string")),
            "missing_rows": integer,
        }),
    );
    let required = json!({
        "schema": refer_to("Schema"),
        "approx_row_count": integer,
        "approx_logical_bytes": integer,
        "created_at": time,
        "updated_at": time,
        "last_write_at": time,
        "encryption": describe_type("object"),
        "index": index,
        "snapshot_version": integer,
    });
    let status = json!({
        "replicas": integer,
        "ready_replicas": integer,
        "utilization": describe_type("number"),
        "updated_at": time,
    });
    let status = json!({"status": describe_object(status, json!({}))});
    let optional = json!({
        "read_only": describe_type("boolean"),
        "restore_schema": describe_type("object"),
        "pinning": describe_object(json!({"replicas": integer}), status),
    });
    describe_object(required, optional)
}

fn describe_copy_operation() -> Value {
    let time = json!({"type": "string", "format": "date-time"});
    let error = json!({"status_code": describe_integer(), "detail": refer_to("Error")});
    let result =
        json!({"success": refer_to("WriteResponse"), "error": describe_object(error, json!({}))});
    let optional = json!({
        "progress": describe_type("string"),
        "progress_percent": describe_type("number"),
        "finish_time": time,
        "result": describe_object(json!({}), result),
    });
    describe_object(
        json!({
            "status": {"enum": ["running", "finished"]},
            "token": describe_type("string"),
            "type": {"enum": ["copy_from_namespace"]},
            "start_time": time,
        }),
        optional,
    )
}

fn describe_write() -> Value {
    let (integer, ids) = (describe_integer(), describe_array(refer_to("Id")));
    let required = json!({
        "status": {"enum": ["OK"]},
        "message": describe_type("string"),
        "snapshot_version": integer,
        "rows_affected": integer,
        "billing": describe_object(json!({"billable_logical_bytes_written": integer}), json!({})),
        "performance": describe_object(json!({"server_total_ms": integer}), json!({})),
    });
    let optional = json!({
        "rows_upserted": integer,
        "rows_patched": integer,
        "rows_deleted": integer,
        "rows_remaining": describe_type("boolean"),
        "upserted_ids": ids,
        "patched_ids": ids,
        "deleted_ids": ids,
        "affected_ids_omitted": describe_type("boolean"),
        "row_counts_omitted": describe_type("boolean"),
    });
    describe_object(required, optional)
}

fn describe_query(required_version_field: &str) -> Value {
    let integer = describe_integer();
    let billing = json!({
        "billable_logical_bytes_queried": integer,
        "billable_logical_bytes_returned": integer,
    });
    let performance = json!({
        "approx_namespace_size": integer,
        "cache_hit_ratio": describe_type("number"),
        "cache_temperature": {"enum": ["hot", "warm", "cold"]},
        "exhaustive_search_count": integer,
        "query_execution_ms": integer,
        "server_total_ms": integer,
        "last_included_write_at": {"type": "string", "format": "date-time"},
        "storage_round_trips": integer,
        "storage_requests": integer,
        "storage_bytes": integer,
    });
    let times = json!({
        "head_wait_us": integer,
        "storage_wait_us": integer,
        "disk_wait_us": integer,
        "queue_wait_us": integer,
        "compute_us": integer,
    });
    let details =
        json!({"scanned_code_count": integer, "times": describe_object(times, json!({}))});
    let versions =
        json!({"snapshot_version": integer, "snapshot_versions": describe_map(integer.clone())});
    let required = json!({
        required_version_field: versions[required_version_field],
        "billing": describe_object(billing, json!({})),
        "performance": describe_object(performance, details),
    });
    let mut result = json!({
        "rows": describe_array(refer_to("Row")),
        "aggregations": describe_type("object"),
        "aggregation_groups": describe_array(describe_type("object")),
    });
    result["results"] = describe_array(describe_object(json!({}), result.clone()));
    result["snapshot_versions"] = versions["snapshot_versions"].clone();
    describe_object(required, result)
}

fn describe_recall() -> Value {
    let number = describe_type("number");
    let sample = json!({
        "query_vector": describe_array(number.clone()),
        "nearest_neighbors": describe_array(refer_to("Row")),
    });
    describe_object(
        json!({
            "avg_recall": number,
            "avg_ann_count": number,
            "avg_exhaustive_count": number,
            "snapshot_version": describe_integer(),
        }),
        json!({"ground_truth": describe_array(describe_object(sample, json!({})))}),
    )
}
