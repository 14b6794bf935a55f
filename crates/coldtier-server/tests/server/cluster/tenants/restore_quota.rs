//! A restore is charged the size of its snapshot, less that of the rows which it replaces.

use super::*;

/// Writes a row of about `percent` of the quota, and returns the version.
async fn write_row(tenants: &Tenants, name: &str, percent: u64) -> Value {
    let random = &mut StdRng::seed_from_u64(percent);
    let word_count = QUOTA_BYTES * percent / 100 / 24;
    let blob =
        String::from_iter((0..word_count).map(|_| format!("{:032x}", random.random::<u128>())));
    let write = json!({"schema": {"blob": "bytes"}, "upsert_rows": [{"id": 1, "blob": blob}]});
    let route = format!("POST /v2/namespaces/{name}");
    tenants.request_json(0, "root", &route, write).await["snapshot_version"].take()
}

#[tokio::test(start_paused = true)]
async fn restore_is_charged_the_bytes_that_it_adds() {
    let tenants = Tenants::start_with_backup().await;
    let version = write_row(&tenants, "acme-0", 60).await;
    write_row(&tenants, "acme-0", 1).await;
    write_row(&tenants, "acme-1", 50).await;
    tenants.read_usage(0, "acme").await;
    let snapshot = json!({"source_namespace": "acme-0", "as_of": version});
    let restores = [
        ("acme-0/restore", json!({"as_of": version})),
        ("acme-0/restore_from_backup", json!({"as_of": version})),
        ("acme-2/restore_from_backup", snapshot.clone()),
        ("acme-2/restore_from_backup", json!({"source_namespace": "acme-1"})),
        ("acme-2", json!({"branch_from_namespace": snapshot})),
    ];
    for (path, body) in &restores {
        let route = format!("POST /v2/namespaces/{path}");
        let (status, body) = tenants.send_request(1, "acme-admin", &route, body).await;
        let expected = (StatusCode::FORBIDDEN, &json!("quota_exceeded"));
        assert_eq!((status, &body["code"]), expected, "{path}: {body}");
    }

    // Above the quota, a restore that adds nothing succeeds.
    write_row(&tenants, "acme-0", 70).await;
    for (path, body) in &restores[..2] {
        tenants.read_usage(0, "acme").await;
        let route = format!("POST /v2/namespaces/{path}");
        tenants.request_json(1, "acme-admin", &route, body.clone()).await;
    }
}
