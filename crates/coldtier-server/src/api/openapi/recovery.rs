//! The schemas of restore points and backups.

use coldtier_engine::RestorePointReason;
use serde_json::{Value, json};

use super::schema::{
    describe_array, describe_integer, describe_object, describe_options, describe_type,
    describe_union, refer_to,
};

pub(super) fn list_schemas() -> Vec<(&'static str, Value)> {
    let (integer, time) = (describe_integer(), json!({"type": "string", "format": "date-time"}));
    let mut as_of = describe_union(&[&integer, &describe_type("string")]);
    as_of["description"] = "The snapshot_version of a restore point, or an ISO 8601 time".into();
    let point = json!({
        "snapshot_version": integer,
        "reason": {"enum": RestorePointReason::ALL.map(RestorePointReason::get_label)},
        "row_count": integer,
        "last_write_at": time,
        "replaced_at": time,
        "expires_at": time,
    });
    let points = json!({
        "restore_points": describe_array(describe_object(point, json!({}))),
        "retained_bytes": integer,
        "snapshot_version": integer,
        "is_enabled": describe_type("boolean"),
    });
    let restored =
        json!({"status": {"enum": ["OK"]}, "snapshot_version": integer, "row_count": integer});
    let (string, null) = (describe_type("string"), describe_type("null"));
    let source = json!({
        "source_namespace": string,
        "as_of": refer_to("AsOf"),
        "replace": describe_type("boolean"),
        "damaged_keys": describe_array(string.clone()),
    });
    let failure = describe_object(json!({"namespace": string, "error": string}), json!({}));
    let status = json!({
        "backup_id": describe_union(&[&string, &null]),
        "complete_until": describe_union(&[&time, &null]),
        "lag_ms": integer,
        "copied_slot_count": integer,
        "slot_count": integer,
        "pending_namespace_count": integer,
        "failing_namespace_count": integer,
        "failures": describe_array(failure),
        "copied_bytes": integer,
        "copied_head_count": integer,
        "error": describe_union(&[&string, &null]),
    });
    let names = json!({"namespaces": describe_array(string), "partition_count": integer});
    vec![
        ("BackupRequest", describe_object(json!({"requested_until": time}), json!({}))),
        ("BackupRestoreRequest", describe_options(json!({}), source)),
        ("BackupStatus", describe_object(status, json!({}))),
        ("StoredNamespaces", describe_object(names, json!({}))),
        ("AsOf", as_of),
        ("RestorePoints", describe_object(points, json!({}))),
        ("RestoreRequest", describe_options(json!({"as_of": refer_to("AsOf")}), json!({}))),
        ("RestoreResponse", describe_object(restored, json!({}))),
    ]
}
