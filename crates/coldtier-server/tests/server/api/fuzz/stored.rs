//! Mutates stored objects and repairs their checksums. The fuzzed heads hold their segments inline,
//! so queries and writes take the damage through the segment and vector decoders too.

use std::ops::Range;

use coldtier_cluster::RoutingMap;
use coldtier_storage::keys::{MAP_KEY, get_head_key};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use twox_hash::XxHash3_64;

use super::monitor::run_monitored;
use super::{list_queries, list_writes, mutate_bytes, select_cases};
use crate::api::client::{QUERY_PATH, TestNode};

const CHECKSUM_BYTES: usize = 8;

fn repair_trailing_checksum(object: &mut [u8]) {
    let (contents, checksum) = object.split_last_chunk_mut().unwrap();
    *checksum = XxHash3_64::oneshot(contents).to_le_bytes();
}

/// Returns the checksummed part of each segment root in `head`. It follows a variable-length size
/// of one or two bytes, a version byte and the checksum.
fn find_roots(head: &[u8]) -> Vec<Range<usize>> {
    let find_root = |start: usize| {
        let (low, high) = (usize::from(head[start - 2]), usize::from(head[start - 1]));
        let checksum = head.get(start + 1..start + 1 + CHECKSUM_BYTES)?;
        let mut bodies = [high, low & 0x7f | high << 7]
            .map(|size| start + 1 + CHECKSUM_BYTES..start + size)
            .into_iter();
        bodies.find(|body| {
            head.get(body.clone()).is_some_and(|b| XxHash3_64::oneshot(b).to_le_bytes() == checksum)
        })
    };
    (2..head.len()).filter_map(find_root).collect()
}

/// Returns a head with a segment of 4 rows, and with one of `added_row_count` rows and deletions.
async fn create_head(added_row_count: u64) -> Vec<u8> {
    let node = TestNode::start_with_documents().await;
    let create_row = |id: u64| {
        let (text, path) = (format!("user agent name{}", id % 300), format!("src/{}.rs", id % 70));
        json!({"id": id, "vector": [id % 97, id % 89], "text": text, "path": path, "size": id % 40, "tags": ["x"]})
    };
    node.write(json!({"upsert_rows": Vec::from_iter((9..9 + added_row_count).map(create_row))}))
        .await;
    node.write(json!({"deletes": [10]})).await;
    node.get_objects().get_object(&get_head_key("documents")).unwrap().to_vec()
}

async fn fuzz_head(added_row_count: u64, default_case_count: u64) {
    let head = create_head(added_row_count).await;
    let roots = find_roots(&head);
    assert!(!roots.is_empty());
    let name_hash = XxHash3_64::oneshot(b"documents").to_le_bytes();
    let name_offset = head.windows(8).rposition(|bytes| bytes == name_hash).unwrap();
    let node = TestNode::start().await;
    let (queries, writes) = (list_queries(), list_writes());
    let mut success_count = 0;
    for case_index in select_cases(default_case_count) {
        let (rng, mut mutated) = (&mut StdRng::seed_from_u64(case_index), head.clone());
        let name = format!("case-{case_index}");
        mutated[name_offset..][..8]
            .copy_from_slice(&XxHash3_64::oneshot(name.as_bytes()).to_le_bytes());
        let target =
            if rng.random_bool(0.4) { roots.choose(rng).unwrap().clone() } else { 0..head.len() };
        mutate_bytes(rng, &mut mutated[target]);
        for root in &roots {
            let checksum = XxHash3_64::oneshot(&mutated[root.clone()]).to_le_bytes();
            mutated[root.start - CHECKSUM_BYTES..root.start].copy_from_slice(&checksum);
        }
        repair_trailing_checksum(&mut mutated);
        node.get_objects().put_object(&get_head_key(&name), mutated.into());

        let queries = queries.iter().map(|body| ("/query", body));
        for (suffix, body) in queries.chain(writes.choose(rng).map(|body| ("", body))) {
            let path = format!("/v2/namespaces/{name}{suffix}");
            let reply = node.send_unchecked_request("POST", &path, &[], body.to_string());
            success_count += u64::from(run_monitored(case_index, reply).await.status == 200);
        }
    }
    assert!(success_count > 0, "no mutated head could be opened");
}

#[tokio::test(start_paused = true)]
async fn mutated_heads_cause_no_panic() {
    fuzz_head(5, 2000).await;
}

#[tokio::test(start_paused = true)]
async fn mutated_segments_cause_no_panic() {
    fuzz_head(2500, 300).await;
}

#[tokio::test(start_paused = true)]
async fn head_with_a_nan_as_bm25_parameter_is_corrupt() {
    let mut head = create_head(5).await;
    let k1_offset = head.windows(8).position(|bytes| bytes == 1.2f64.to_le_bytes()).unwrap();
    head[k1_offset..][..8].copy_from_slice(&f64::NAN.to_le_bytes());
    repair_trailing_checksum(&mut head);
    let node = TestNode::start().await;
    node.get_objects().put_object(&get_head_key("documents"), head.into());
    let reply = node.post(QUERY_PATH, json!({"rank_by": ["id", "asc"], "top_k": 1})).await;
    reply.assert_error(500, "BM25 parameter NaN");
}

#[tokio::test(start_paused = true)]
async fn mutated_maps_cause_no_panic() {
    let map = TestNode::start().await.get_objects().get_object(MAP_KEY).unwrap();
    for case_index in select_cases(1000) {
        let (rng, mut mutated) = (&mut StdRng::seed_from_u64(case_index), map.to_vec());
        // All fields but the slots are at the start.
        mutate_bytes(rng, &mut mutated[..128]);
        repair_trailing_checksum(&mut mutated);
        let decode = async { RoutingMap::decode(&mutated) };
        if let Ok(decoded) = run_monitored(case_index, decode).await {
            assert_eq!(RoutingMap::decode(&decoded.encode()), Ok(decoded));
        }
    }
}
