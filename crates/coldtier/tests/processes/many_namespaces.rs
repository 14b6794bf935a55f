//! Memory and file descriptors level off, however many namespaces a node touches.
//! Reported against Chroma: <https://github.com/chroma-core/chroma/issues/1411>,
//! <https://github.com/chroma-core/chroma/issues/1379>.
#![cfg(target_os = "linux")]

use coldtier_bench::LocalCluster;
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};

use crate::support::{
    create_client, create_config, create_http_client, parse_field, read_metric, reserve_core,
};

const PHASE_COUNT: usize = 5;
const CONCURRENCY: usize = 64;
const DESCRIPTOR_COUNT_MAX: usize = 1024;
const MEMORY_OVERHEAD_MIB_MAX: u64 = 512;

#[tokio::test(flavor = "multi_thread")]
async fn resources_level_off_with_a_small_cache() {
    let _reservation = reserve_core().await;
    touch_namespaces(2500, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn resources_level_off_with_100_000_namespaces() {
    let _reservation = reserve_core().await;
    touch_namespaces(100_000, 256).await;
}

async fn touch_namespaces(namespace_count: usize, cache_mib: u64) {
    let config = create_config(1, &[&format!("--memory-cache-size={cache_mib}MiB")]);
    let cluster = LocalCluster::start(config).await.unwrap();
    let (client, http) = (create_client(&cluster), create_http_client());
    let node_url = cluster.get_node_urls().remove(0);
    let process_path = format!("/proc/{}", cluster.get_node_process_id(0).unwrap());
    let touch_namespace = async |id: usize| {
        let body = json!({"upsert_rows": [{"id": id}]}).to_string();
        client.write_with_retries(&format!("tenant-{id}"), body.into()).await.unwrap();
        let request = http.post(format!("{node_url}/v2/namespaces/tenant-{id}/query"));
        let response = request.json(&json!({"rank_by": ["id", "asc"], "top_k": 2})).send().await;
        assert_eq!(response.unwrap().json::<Value>().await.unwrap()["rows"], json!([{"id": id}]));
    };

    let mut head_counts = Vec::new();
    for phase_index in 0..PHASE_COUNT {
        let ids = (phase_index..namespace_count).step_by(PHASE_COUNT);
        stream::iter(ids).for_each_concurrent(CONCURRENCY, touch_namespace).await;
        let head_count = read_metric(&cluster, "cached_heads").await;
        let status = std::fs::read_to_string(format!("{process_path}/status")).unwrap();
        let resident_mib = parse_field(&status, "VmRSS:") >> 10;
        let descriptor_count = std::fs::read_dir(format!("{process_path}/fd")).unwrap().count();
        println!("{head_count} heads, {resident_mib} MiB, {descriptor_count} descriptors");
        assert!(descriptor_count < DESCRIPTOR_COUNT_MAX);
        assert!(resident_mib <= cache_mib + MEMORY_OVERHEAD_MIB_MAX);
        head_counts.push(head_count);
    }
    assert!(head_counts[PHASE_COUNT - 1] <= head_counts[1] * 5 / 4, "{head_counts:?}");
}
