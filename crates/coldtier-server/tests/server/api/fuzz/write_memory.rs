//! The memory of writes whose parsed form is far larger than their body.

use serde_json::json;

use super::monitor::measure_peak_memory;
use crate::api::client::{NAMESPACE_PATH, TestNode};

#[tokio::test(start_paused = true)]
async fn write_holds_one_copy_of_its_parsed_upserts() {
    let node = TestNode::start().await;
    // The parsed values take 32 MiB.
    let rows = Vec::from_iter((0..1024).map(|id| json!({"id": id, "lines": vec![0; 1024]})));
    let body = json!({"upsert_rows": rows}).to_string();
    let request = node.send_unchecked_request("POST", NAMESPACE_PATH, &[], body);
    let (reply, peak_mib) = measure_peak_memory(request).await;
    assert_eq!(reply.status, 200);
    assert!(peak_mib < 72, "the write took {peak_mib} MiB");
}

#[tokio::test(start_paused = true)]
async fn patches_and_conditional_upserts_are_held_once() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": [{"id": 0, "version": 0}, {"id": 1, "version": 2}]})).await;
    // The parsed values take 32 MiB.
    let create_row = |id| json!({"id": id, "version": 1, "lines": vec![0; 1024]});
    let rows = Vec::from_iter((0..1024).map(create_row));
    let condition = json!(["Or", [["Not", ["version", "Gte", {"$ref_new": "version"}]]]]);
    for (write, row_count, peak_mib_max) in [
        (json!({"patch_rows": rows[2..]}), 0, 40),
        (json!({"upsert_rows": rows, "upsert_condition": condition}), 1023, 72),
    ] {
        let request = node.send_unchecked_request("POST", NAMESPACE_PATH, &[], write.to_string());
        let (reply, peak_mib) = measure_peak_memory(request).await;
        assert_eq!(reply.expect_json()["rows_affected"], row_count);
        assert!(peak_mib < peak_mib_max, "the write of {row_count} rows took {peak_mib} MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn lookup_holds_its_ids_once_for_all_segments() {
    let node = TestNode::start_on_store(Default::default(), |config, _| {
        config.engine.segment_row_count_max = 20_000;
        config.engine.tail_bytes = 8 << 10;
    })
    .await;
    for start in (0..240_000).step_by(15_000) {
        node.write(json!({"upsert_columns": {"id": Vec::from_iter(start..start + 15_000)}})).await;
    }
    node.send_unchecked_request("POST", "/admin/drop-caches", &[], "").await;
    let body = json!({"deletes": Vec::from_iter(100_000..300_000)}).to_string();
    let request = node.send_unchecked_request("POST", NAMESPACE_PATH, &[], body);
    let (reply, peak_mib) = measure_peak_memory(request).await;
    assert_eq!(reply.status, 200);
    assert!(peak_mib < 80, "the write took {peak_mib} MiB");
}
