//! No restore reverts a key rotation or bypasses a revocation.

use coldtier_storage::keys::get_head_key;

use super::*;

const RESTORE_PATH: &str = "/v2/namespaces/{}/restore";
const BACKUP_RESTORE_PATH: &str = "/v2/namespaces/{}/restore_from_backup";

/// Returns a namespace with the key `b`, and the version of a restore point with the key `a`.
async fn start_after_rotation() -> (Fixture, Value) {
    let fixture = Fixture::start().await;
    fixture.write_rows().await;
    let deletion = json!({"delete_by_filter": ["id", "Lt", 300]});
    let version = fixture.client.send_write(deletion).await.unwrap();
    rotate_key(&fixture, "b").await;
    (fixture, json!(version["snapshot_version"].as_u64().unwrap() - 1))
}

async fn rotate_key(fixture: &Fixture, key_name: &str) {
    let body = json!({"encryption": format_encryption(key_name)});
    assert_eq!(fixture.update_metadata(body).await.0, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn last_key_governs_the_snapshots_of_a_deleted_namespace() {
    for is_recreated in [false, true] {
        let (mut fixture, version) = start_after_rotation().await;
        fixture.client.delete_namespace().await.unwrap();
        if is_recreated {
            fixture.client.send_write(json!({"upsert_rows": [{"id": 1}]})).await.unwrap();
        }
        fixture.set_key_fault("b", Some(KeyFault::Revoked));
        fixture.cluster.restart_all_nodes().await;
        fixture.wait_for_backup().await;
        let source = json!({"source_namespace": fixture.name, "as_of": version});
        let query_path = format!("/v2/namespaces/{{}}/query?as_of={version}");
        for (path, body) in [
            (RESTORE_PATH, json!({"as_of": version})),
            (&query_path, json!({"aggregate_by": {"count": ["Count"]}})),
            ("/v2/namespaces/branch", json!({"branch_from_namespace": source})),
            ("/v2/namespaces/copy/restore_from_backup", source.clone()),
        ] {
            let (status, response) = fixture.send_request(Method::POST, path, body).await;
            assert_eq!(status, StatusCode::FORBIDDEN, "{path}: {response}");
        }
        fixture.set_key_fault("b", None);
        sleep(Duration::from_secs(5)).await;
        let (status, _) =
            fixture.send_request(Method::POST, RESTORE_PATH, json!({"as_of": version})).await;
        assert_eq!(status, StatusCode::OK);
        assert_eq!(fixture.get_encryption(&fixture.name).await, format_encryption("b"));
    }
}

#[tokio::test(start_paused = true)]
async fn current_key_governs_the_snapshots_in_the_backup() {
    let (mut fixture, version) = start_after_rotation().await;
    fixture.set_key_fault("b", Some(KeyFault::Revoked));
    fixture.cluster.restart_all_nodes().await;
    fixture.wait_for_backup().await;
    let source = json!({"source_namespace": fixture.name, "as_of": version});
    let path = "/v2/namespaces/copy/restore_from_backup";
    assert_eq!(fixture.send_request(Method::POST, path, source).await.0, StatusCode::FORBIDDEN);
}

#[tokio::test(start_paused = true)]
async fn repair_keeps_the_latest_rotation_and_the_read_only_setting() {
    for later_key_name in [None, Some("c")] {
        let mut fixture = Fixture::start().await;
        fixture.write_rows().await;
        assert_eq!(fixture.update_metadata(json!({"read_only": true})).await.0, StatusCode::OK);
        let (store, key) = (fixture.cluster.environment.clone(), get_head_key(&fixture.name));
        let earlier_head = store.store.get_object(&key).unwrap();
        rotate_key(&fixture, "b").await;
        fixture.wait_for_backup().await;
        store.store.put_object(&key, earlier_head);
        fixture.cluster.restart_all_nodes().await;
        match later_key_name {
            Some(key_name) => rotate_key(&fixture, key_name).await,
            None => fixture.set_key_fault("a", Some(KeyFault::Revoked)),
        }
        sleep(2 * KEY_LIFETIME).await;
        let (status, response) =
            fixture.send_request(Method::POST, BACKUP_RESTORE_PATH, json!({})).await;
        assert_eq!(status, StatusCode::OK, "{response}");
        let expected = format_encryption(later_key_name.unwrap_or("b"));
        assert_eq!(fixture.get_encryption(&fixture.name).await, expected);
        assert_eq!(send_count_query(&fixture.client).await, Ok(402.into()));
        assert_eq!(fixture.client.delete_namespace().await, Err("forbidden".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_adds_no_encryption() {
    let fixture = Fixture::start().await;
    fixture.write_rows().await;
    let plaintext = fixture.cluster.create_client(1, "plaintext");
    plaintext.send_write(json!({"upsert_rows": [{"id": 1}]})).await.unwrap();
    fixture.wait_for_backup().await;
    let source = json!({"source_namespace": fixture.name, "replace": true});
    for (suffix, body) in [
        ("", json!({"branch_from_namespace": source})),
        ("", json!({"copy_from_namespace": source})),
        ("/restore_from_backup", source.clone()),
    ] {
        let path = format!("/v2/namespaces/plaintext{suffix}");
        let (status, response) = fixture.send_request(Method::POST, &path, body).await;
        assert_eq!(status, StatusCode::BAD_REQUEST, "{response}");
        assert!(response["error"].as_str().unwrap().contains("without encryption"), "{response}");
    }
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_deletion_needs_its_last_key() {
    let (mut fixture, _) = start_after_rotation().await;
    let deletion = fixture.client.delete_namespace().await.unwrap();
    fixture.wait_for_backup().await;
    fixture.set_key_fault("b", Some(KeyFault::Revoked));
    fixture.cluster.environment.store.put_object(&get_head_key(&fixture.name), "damaged".into());
    fixture.cluster.restart_all_nodes().await;
    sleep(Duration::from_secs(20)).await;
    let send_repair = || fixture.send_request(Method::POST, BACKUP_RESTORE_PATH, json!({}));
    assert_eq!(send_repair().await.0, StatusCode::FORBIDDEN);
    fixture.set_key_fault("b", None);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(send_repair().await.0, StatusCode::OK);
    let as_of = json!({"as_of": deletion["snapshot_version"].as_u64().unwrap() - 1});
    assert_eq!(fixture.send_request(Method::POST, RESTORE_PATH, as_of).await.0, StatusCode::OK);
    assert_eq!(send_count_query(&fixture.client).await, Ok(102.into()));
}
