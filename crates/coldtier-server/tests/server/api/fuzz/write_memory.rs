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
