//! The memory of queries that multiply the documented limits with each other.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use http::Response;
use http_body_util::BodyExt;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};

use super::monitor::measure_peak_memory;
use super::select_cases;
use crate::api::client::{NAMESPACE_PATH, QUERY_PATH, Reply, TestNode};

const ROW_COUNT: usize = 10_000;
const RESULT_MESSAGE: &str = "the returned attributes exceed";

async fn send_bounded_query(node: &TestNode, query: &Value, peak_mib_max: isize) -> Reply {
    let body = query.to_string();
    let request = node.send_unchecked_request("POST", QUERY_PATH, &[], body.clone());
    let (reply, peak_mib) = measure_peak_memory(request).await;
    assert!(peak_mib <= peak_mib_max, "{peak_mib} MiB and status {} for {body:.300}", reply.status);
    reply
}

async fn drop_caches(node: &TestNode) {
    node.send_request("POST", "/admin/drop-caches", &[], ()).await.expect_json();
}

/// Starts a node with [`ROW_COUNT`] small rows in two objects, and one row with large values.
async fn start_node() -> TestNode {
    let node = TestNode::start().await;
    let schema = json!({
        "text": {"type": "string", "full_text_search": true},
        "content": {"type": "string", "filterable": true, "regex": true},
    });
    for ids in Vec::from_iter(0..ROW_COUNT).chunks(ROW_COUNT / 2) {
        let texts = Vec::from_iter(ids.iter().map(|id| format!("a b w{id} {:0100b}", id.pow(4))));
        let columns = json!({"id": ids, "line": ids, "text": texts});
        node.write(json!({"schema": schema, "upsert_columns": columns})).await;
    }
    let lines = Vec::from_iter(0..10_000);
    let row = json!({"id": ROW_COUNT, "content": "x".repeat(50_000), "lines": lines});
    node.write(json!({"upsert_rows": [row]})).await;
    node
}

fn label_copies(expression: &Value, count: usize) -> Value {
    (0..count).map(|index| (format!("label{index}"), expression.clone())).collect()
}

#[tokio::test(start_paused = true)]
async fn highlights_do_not_copy_the_operands_of_the_ranking() {
    let node = TestNode::start_with_documents().await;
    for (highlight_count, token_count, status) in
        [(1000, 8000, 400), (32, 200_000, 400), (32, 8000, 200)]
    {
        let operands = vec![
            json!(["text", "BM25", vec!["a"; token_count]]);
            1 + 15 * usize::from(status == 200)
        ];
        let query = json!({
            "rank_by": ["Sum", operands],
            "top_k": 1,
            "compute_attributes": label_copies(&json!(["Highlight", "text"]), highlight_count),
        });
        assert_eq!(send_bounded_query(&node, &query, 32).await.status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn group_keys_count_against_the_result_limit() {
    let node = start_node().await;
    let mut query = json!({
        "aggregate_by": {"count": ["Count"]},
        "group_by": ["content", {"element": ["ForEachUnique", "lines"]}],
    });
    send_bounded_query(&node, &query, 100).await.assert_error(400, RESULT_MESSAGE);
    // The groups of the other segments fill the page, so it has no large key.
    query["group_by"].as_array_mut().unwrap().push(json!("line"));
    let response = send_bounded_query(&node, &query, 32).await.expect_json();
    assert_eq!(response["aggregation_groups"][ROW_COUNT - 1]["line"], ROW_COUNT - 1);
}

#[tokio::test(start_paused = true)]
async fn array_group_keys_do_not_list_the_rows_of_all_groups() {
    let node = TestNode::start().await;
    let (row_count, element_count) = (4000, 1000);
    let ids = Vec::from_iter(0..row_count);
    let create_tags = |id| Vec::from_iter((0..element_count).filter(|tag| tag / 4 != id));
    let tags = Vec::from_iter(ids.iter().copied().map(create_tags));
    let columns = json!({"id": ids, "kind": vec![1; ids.len()], "tags": tags});
    node.write(json!({"upsert_columns": columns})).await;
    let tag = json!({"tag": ["ForEachUnique", "tags"]});
    for (group_by, peak_mib_max) in [(json!([tag, "kind"]), 8), (json!(["kind", tag]), 40)] {
        let query = json!({"aggregate_by": {"count": ["Count"]}, "group_by": group_by});
        let response = send_bounded_query(&node, &query, peak_mib_max).await.expect_json();
        let create_group = |tag| json!({"tag": tag, "kind": 1, "count": row_count - 1});
        let expected = Value::from_iter((0..element_count).map(create_group));
        assert_eq!(response["aggregation_groups"], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn score_operands_share_their_columns_and_hits() {
    let node = start_node().await;
    for (operator, operand, count, expected_id) in [
        ("Sum", json!(["Attribute", "line"]), 2000, ROW_COUNT - 1),
        ("Max", json!(["line", "Gte", 7]), 500, 7),
    ] {
        let query = json!({"rank_by": [operator, vec![operand; count]], "top_k": 1});
        let response = send_bounded_query(&node, &query, 32).await.expect_json();
        assert_eq!(response["rows"][0]["id"], expected_id);
    }
}

#[tokio::test(start_paused = true)]
async fn empty_values_and_names_count_against_the_result_limit() {
    let flags = Value::from_iter((0..1000).map(|index| (format!("{index:0128}"), true)));
    for (mut row, row_count) in [(json!({"lines": vec![""; 100_000]}), 8), (flags, 100)] {
        let node = TestNode::start().await;
        let create_row = |id| {
            row["id"] = json!(id);
            row.clone()
        };
        node.write(json!({"upsert_rows": Vec::from_iter((0..row_count).map(create_row))})).await;
        let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "include_attributes": true});
        assert_eq!(send_bounded_query(&node, &query, 100).await.status, 200);
        let discard_response = async {
            let mut response = node.start_query(&json!({"queries": vec![query; 16]})).await;
            while response.body_mut().frame().await.transpose().unwrap().is_some() {}
            response.status()
        };
        let (status, peak_mib) = measure_peak_memory(discard_response).await;
        assert!(status == 200 && peak_mib <= 300, "{peak_mib} MiB and status {status}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_beyond_the_limit_of_its_structure_is_refused() {
    let node = TestNode::start().await;
    let rows = Vec::from_iter((0..24).map(|id| json!({"id": id, "lines": vec![""; 100_000]})));
    node.write(json!({"upsert_rows": rows})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "include_attributes": true});
    let reply = send_bounded_query(&node, &json!({"queries": vec![query; 16]}), 300).await;
    reply.assert_error(400, RESULT_MESSAGE);
}

/// A known issue: a response is not streamed, so this one would exceed the memory bound.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a result within 64 MiB of values was refused")]
async fn a_result_of_many_empty_values_is_returned() {
    let node = TestNode::start().await;
    let rows = Vec::from_iter((0..24).map(|id| json!({"id": id, "lines": vec![""; 100_000]})));
    node.write(json!({"upsert_rows": rows})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "include_attributes": true});
    let reply = send_bounded_query(&node, &json!({"queries": vec![query; 16]}), 300).await;
    assert_eq!(reply.status, 200, "a result within 64 MiB of values was refused");
}

#[tokio::test(start_paused = true)]
async fn packed_rows_keep_their_values() {
    let node = TestNode::start().await;
    let create_row = |id: usize| {
        let (numbers, text) = (Vec::from_iter(id..id + 20_000), format!("row {id}"));
        json!({"id": id, "vector": [id as f64, 0.5], "numbers": numbers, "text": text, "none": null})
    };
    let rows = Vec::from_iter((0..100).map(create_row));
    node.write(json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"})).await;
    let query = |filter: Value| {
        let computed = json!({"distance": ["vector", "VectorDist", [0, 0]]});
        json!({"filters": filter, "top_k": 100, "include_attributes": true, "compute_attributes": computed})
    };
    let all = send_bounded_query(&node, &query(json!(["And", []])), 64).await.expect_json();
    for id in [0, 99] {
        assert_eq!(all["rows"][id], node.query(query(json!(["id", "Eq", id]))).await["rows"][0]);
    }
}

#[tokio::test(start_paused = true)]
async fn long_arrays_are_returned_without_being_decoded() {
    const LENGTH: usize = 1_000_000;
    let node = TestNode::start().await;
    let declare = |type_name| json!({"type": type_name, "filterable": false});
    let words = Vec::from_iter((0..LENGTH).map(|index| format!("word{}", index % 7)));
    let mut row = json!({"id": 1, "flags": vec![true; 3 * LENGTH], "numbers": vec![7; LENGTH]});
    row["words"] = json!(words);
    let schema = json!({"flags": declare("[]bool"), "words": declare("[]string")});
    node.write(json!({"upsert_rows": [row], "schema": schema})).await;
    // This widens the stored integers.
    node.write(json!({"upsert_rows": [{"id": 0, "numbers": vec![0.5; LENGTH / 10]}]})).await;
    row["numbers"] = json!(vec![7.0; LENGTH]);
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2, "include_attributes": true});
    let (response, peak_mib) = measure_peak_memory(node.start_query(&query)).await;
    assert!(peak_mib <= 100, "{peak_mib} MiB");
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    assert!(serde_json::from_slice::<Value>(&body).unwrap()["rows"][1] == row);
}

#[tokio::test(start_paused = true)]
async fn unread_responses_stay_within_their_budget() {
    let node = TestNode::start().await;
    let columns = json!({"id": Vec::from_iter(0..100), "bytes": vec!["AAAA".repeat(50_000); 100]});
    node.write(json!({"schema": {"bytes": "bytes"}, "upsert_columns": columns})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "include_attributes": true});
    let read_body = |response: Response<Body>| to_bytes(response.into_body(), usize::MAX);

    // A slow client keeps its response while no other needs the memory.
    let response = node.start_query(&query).await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    assert!(read_body(response).await.unwrap().len() > 20_000_000);

    let send_queries = async {
        let mut responses = Vec::new();
        for _ in 0..20 {
            responses.push(node.start_query(&query).await);
        }
        responses
    };
    let (mut responses, peak_mib) = measure_peak_memory(send_queries).await;
    assert!(peak_mib <= 160, "{peak_mib} MiB");
    assert!(responses.iter().all(|response| response.status() == 200));
    assert!(read_body(responses.pop().unwrap()).await.unwrap().len() > 20_000_000);
    assert!(read_body(responses.remove(0)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn identifiers_of_token_filters_count_as_working_memory() {
    let node = TestNode::start_with_documents().await;
    let letters = || ('a'..='z').chain('0'..='9');
    let distinct = letters().flat_map(|a| letters().map(move |b| format!("x{a}Y{b} ")));
    let (repeated, distinct) = ("aB ".repeat(2730), String::from_iter(distinct));
    for (operand, count, status) in
        [(&repeated, 300, 200), (&distinct, 100, 200), (&distinct, 600, 400)]
    {
        let filter = json!(["Or", vec![json!(["text", "ContainsAllTokens", operand]); count]]);
        let query = json!({"filters": filter, "top_k": 1});
        assert_eq!(send_bounded_query(&node, &query, 128).await.status, status);
        for write in [
            json!({"delete_by_filter": filter}),
            json!({"deletes": [1], "delete_condition": filter}),
        ] {
            let (reply, peak_mib) = measure_peak_memory(node.post(NAMESPACE_PATH, write)).await;
            assert!(peak_mib <= 128, "{peak_mib} MiB");
            assert_eq!(reply.status, status);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn subqueries_that_do_not_fit_together_run_in_turn() {
    let node = TestNode::start_with_documents().await;
    // Each ideograph, and each pair of them, is a token.
    let build_query = |operand_count| {
        let random = &mut StdRng::seed_from_u64(0);
        let operands = (0..operand_count).map(|_| {
            let text = (0..8000).map(|_| random.random_range('\u{4e00}'..'\u{9fff}'));
            json!(["text", "BM25", format!("user {}", String::from_iter(text))])
        });
        json!({
            "rank_by": ["Sum", Vec::from_iter(operands)],
            "top_k": 1,
            "compute_attributes": label_copies(&json!(["Highlight", "text"]), 32),
        })
    };
    let expected = node.query(build_query(3)).await["rows"].take();
    let query = json!({"queries": vec![build_query(3); 3]});
    let response = send_bounded_query(&node, &query, 160).await.expect_json();
    assert_eq!(response["results"], json!(vec![json!({"rows": expected}); 3]));
    send_bounded_query(&node, &build_query(16), 160).await.assert_error(400, "bytes of memory");
}

#[tokio::test(start_paused = true)]
async fn the_lists_of_a_query_are_parsed_in_bounded_memory() {
    let node = TestNode::start_with_documents().await;
    for (list_count, length, status) in [(16, 100_000, 200), (38, 70_000, 200), (120, 65_536, 200)]
    {
        let filter = format!(r#"["id","In",[{}1]]"#, "1,".repeat(length - 1));
        let body =
            format!(r#"{{"top_k":1,"filters":["Or",[{}]]}}"#, vec![filter; list_count].join(","));
        let request = node.send_unchecked_request("POST", QUERY_PATH, &[], body);
        let (reply, peak_mib) = measure_peak_memory(request).await;
        assert!(peak_mib <= 256, "{peak_mib} MiB");
        assert_eq!(reply.status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn sort_keys_are_shared_between_rows() {
    let node = TestNode::start().await;
    // Each row compresses to an eighth of its key.
    for ids in Vec::from_iter(0..200).chunks(100) {
        let columns = json!({"id": ids, "key": vec!["x".repeat(100_000); ids.len()]});
        node.write(json!({"upsert_columns": columns})).await;
    }
    let limit = json!({"total": 200, "per": {"attributes": vec!["key"; 8], "limit": 1}});
    for (query, expected_count) in [
        (json!({"rank_by": vec![["key", "asc"]; 8], "top_k": 200}), 200),
        (json!({"rank_by": ["id", "asc"], "limit": limit}), 1),
    ] {
        let response = send_bounded_query(&node, &query, 32).await.expect_json();
        assert_eq!(response["rows"].as_array().unwrap().len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn limit_per_key_does_not_hold_the_long_keys_of_its_candidates() {
    let node = TestNode::start().await;
    for ids in Vec::from_iter(0..220).chunks(110) {
        let keys = ids.iter().map(|id| format!("{}{}", "x".repeat(100_000), id % 200));
        node.write(json!({"upsert_columns": {"id": ids, "key": Vec::from_iter(keys)}})).await;
    }
    let limit = json!({"total": 220, "per": {"attributes": vec!["key"; 8], "limit": 1}});
    let query = json!({"rank_by": ["id", "asc"], "limit": limit});
    let response = send_bounded_query(&node, &query, 100).await.expect_json();
    assert_eq!(response["rows"].as_array().unwrap().len(), 200);
}

#[tokio::test(start_paused = true)]
async fn limit_per_key_with_few_keys_does_not_rank_every_match() {
    let node = TestNode::start().await;
    let ids = Vec::from_iter(0..200_000);
    let keys = Vec::from_iter(ids.iter().map(|id| id % 3));
    node.write(json!({"upsert_columns": {"id": ids, "key": keys}})).await;
    let limit = json!({"total": 10, "per": {"attributes": ["key"], "limit": 2}});
    let query = json!({"rank_by": ["id", "asc"], "limit": limit});
    node.query(query.clone()).await;
    let response = send_bounded_query(&node, &query, 10).await.expect_json();
    assert_eq!(response["rows"], Value::from_iter((0..6).map(|id| json!({"id": id}))));
}

#[tokio::test(start_paused = true)]
async fn an_ordering_holds_only_the_long_keys_with_equal_starts() {
    let node = TestNode::start().await;
    // The keys ascend with the id. Those from 200 on differ only in their lengths.
    let create_key = |id: &usize| match id {
        ..200 => format!("{id:03}{}", "x".repeat(100_000)),
        _ => "x".repeat(id - 80),
    };
    for remainder in 0..2 {
        let ids = Vec::from_iter((remainder..220).step_by(2));
        let keys = Vec::from_iter(ids.iter().map(create_key));
        node.write(json!({"upsert_columns": {"id": ids, "key": keys}})).await;
    }
    let query = json!({"rank_by": vec![["key", "desc"]; 8], "top_k": 220});
    let response = send_bounded_query(&node, &query, 100).await.expect_json();
    assert_eq!(response["rows"], Value::from_iter((0..220).rev().map(|id| json!({"id": id}))));
}

fn generate_filter(random: &mut StdRng, index: usize, length: usize) -> Value {
    let words = Vec::from_iter((index..index + length.min(1000)).map(|n| format!("w{n}")));
    match random.random_range(0..6) {
        0 => json!(["line", "In", Vec::from_iter(0..length)]),
        1 => json!(["line", "Lt", index]),
        2 => json!(["text", "ContainsAnyToken", words]),
        3 => json!(["text", "ContainsTokenSequence", format!("b w{index}")]),
        4 => json!(["content", "Regex", format!("b w{index} ")]),
        _ => json!(["line", "Eq", index]),
    }
}

/// Returns a subquery with about `operand_count` operands of one kind, of `length` elements each.
fn generate_subquery(random: &mut StdRng, operand_count: usize, length: usize) -> Value {
    let filters = (0..operand_count).map(|i| generate_filter(&mut random.clone(), i, length));
    let filters = Vec::from_iter(filters);
    let words = Vec::from_iter((0..length.min(1000)).map(|n| format!("w{n}")));
    let terms = vec![json!(["text", "BM25", words]); operand_count];
    let top_k = *[1, 10_000].choose(random).unwrap();
    let operator = *["Sum", "Max"].choose(random).unwrap();
    let mut query = match random.random_range(0..6) {
        0 => json!({"filters": ["Or", filters], "include_attributes": true}),
        1 => json!({"rank_by": [operator, filters], "filters": ["id", "Lt", 100]}),
        2 => json!({"rank_by": [operator, terms]}),
        3 => json!({
            "rank_by": [operator, vec![json!(["Attribute", "line"]); operand_count]],
            "filters": ["id", "Lt", 1000],
        }),
        4 => json!({
            "rank_by": [operator, terms[..operand_count.min(64)]],
            "compute_attributes": label_copies(&json!(["Highlight", "text"]), 32),
        }),
        _ => json!({
            "aggregate_by": label_copies(&json!(["Sum", "line"]), 8),
            "group_by": ["content", {"element": ["ForEachUnique", "lines"]}],
            "filters": ["Not", ["Or", filters]],
        }),
    };
    query["top_k"] = json!(top_k);
    query
}

#[tokio::test(start_paused = true)]
async fn products_of_limits_stay_within_the_memory_of_queries() {
    let node = start_node().await;
    for case_index in select_cases(24) {
        let random = &mut StdRng::seed_from_u64(case_index);
        let sizes = [(1, 50_000), (16, 1000), (1000, 20), (3000, 1)];
        let (operand_count, length) = *sizes.choose(random).unwrap();
        let subquery_count = *[1, 16].choose(random).unwrap();
        let queries = vec![generate_subquery(random, operand_count, length); subquery_count];
        if random.random() {
            drop_caches(&node).await;
        }
        let reply = send_bounded_query(&node, &json!({"queries": queries}), 256).await;
        if reply.status != 200 {
            reply.assert_error(400, RESULT_MESSAGE);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_downloads_do_not_delay_other_namespaces() {
    let node = TestNode::start().await;
    let columns = json!({"id": Vec::from_iter(0..100), "bytes": vec!["AAAA".repeat(50_000); 100]});
    let text = json!({"id": [0, 1, 2], "text": vec!["\u{1}".repeat(1_500_000); 3]});
    node.write(json!({"schema": {"bytes": "bytes"}, "upsert_columns": columns})).await;
    let paths = [0, 1, 2, 3].map(|index| format!("{NAMESPACE_PATH}-{index}"));
    for path in &paths {
        let schema = json!({"text": {"type": "string", "filterable": false}});
        node.post(path, json!({"schema": schema, "upsert_columns": text})).await.expect_json();
    }
    let create_query = |top_k: usize| json!({"rank_by": ["id", "asc"], "top_k": top_k, "include_attributes": true});
    // Each response has 108 MB of escapes, and is read at 2 MB/s.
    let downloads = paths.iter().map(async |path| {
        let query = json!({"queries": vec![create_query(3); 4]});
        let mut response = node.start_query_at(&format!("{path}/query"), &query).await;
        while response.body_mut().frame().await.is_some() {
            tokio::time::sleep(Duration::from_millis(32)).await;
        }
    });
    let send_queries = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        for top_k in [1, 15] {
            let (query, start) = (create_query(top_k), tokio::time::Instant::now());
            assert_eq!(node.start_query(&query).await.status(), 200);
            assert!(start.elapsed() < Duration::from_millis(50), "{:?}", start.elapsed());
        }
    };
    tokio::select! {
        _ = futures::future::join_all(downloads) => panic!("the downloads ended early"),
        () = send_queries => {}
    }
}

#[tokio::test(start_paused = true)]
async fn cold_queries_with_small_results_do_not_wait_for_each_other() {
    let node = TestNode::start().await;
    let random = &mut StdRng::seed_from_u64(0);
    let create_row = |id| {
        let vector = Vec::from_iter((0..768).map(|_| random.random::<f32>()));
        json!({"id": id, "vector": vector, "path": format!("src/{id}.py")})
    };
    let rows = Vec::from_iter((0..500).map(create_row));
    node.write(json!({"distance_metric": "cosine_distance", "upsert_rows": rows})).await;
    node.delay_storage();
    let query = json!({"rank_by": ["vector", "ANN", vec![1; 768]], "top_k": 500, "include_attributes": ["path"]});
    let measure_queries = async |query_count| {
        drop_caches(&node).await;
        let start = tokio::time::Instant::now();
        let queries = (0..query_count).map(|_| node.query(query.clone()));
        let reserved_bytes = async {
            tokio::time::sleep(Duration::from_millis(150)).await;
            let metrics = String::from_utf8(node.get("/metrics").await.body.to_vec()).unwrap();
            let sample =
                metrics.lines().find_map(|line| line.strip_prefix("coldtier_query_memory_bytes "));
            sample.unwrap().parse::<f64>().unwrap() as u64
        };
        let (_, reserved_bytes) = tokio::join!(futures::future::join_all(queries), reserved_bytes);
        (start.elapsed(), reserved_bytes)
    };
    // The rows have 1.5 MB, of which the result has 10 KB.
    let (duration, reserved_bytes) = measure_queries(1).await;
    assert!((1..4 << 20).contains(&reserved_bytes), "{reserved_bytes}");
    assert!(measure_queries(30).await.0 <= duration + Duration::from_millis(150));
}

#[tokio::test(start_paused = true)]
async fn cold_queries_do_not_reserve_what_others_have_read() {
    const SHARED_ROW_COUNT: usize = 200;
    const QUERY_COUNT: usize = 40;
    let node = TestNode::start().await;
    let random = &mut StdRng::seed_from_u64(0);
    let create_row = |id| {
        let content = Alphanumeric.sample_string(random, 150_000);
        json!({"id": id, "content": content, "line": id})
    };
    let rows = Vec::from_iter((0..SHARED_ROW_COUNT + 4 * QUERY_COUNT).map(create_row));
    let unindexed = |name| json!({"type": name, "filterable": false});
    let schema = json!({"content": unindexed("string"), "line": unindexed("int")});
    node.write(json!({"schema": schema, "upsert_rows": rows})).await;
    node.delay_storage();
    // As in a vector search, each query reads the same large range and a row of its own.
    let send_query = |index: usize| {
        let ids = Vec::from_iter((0..SHARED_ROW_COUNT).chain([SHARED_ROW_COUNT + 4 * index]));
        node.query(json!({
            "rank_by": ["id", "asc"], "filters": ["id", "In", ids], "top_k": 1000,
            "include_attributes": ["line"],
        }))
    };
    let measure_queries = async |query_count| {
        drop_caches(&node).await;
        let start = tokio::time::Instant::now();
        futures::future::join_all((0..query_count).map(send_query)).await;
        start.elapsed()
    };
    let (single, concurrent) = (measure_queries(1).await, measure_queries(QUERY_COUNT).await);
    assert!(concurrent <= single + Duration::from_millis(120), "{concurrent:?}; one: {single:?}");
}

#[tokio::test(start_paused = true)]
async fn the_stages_of_a_vector_page_share_their_filter() {
    let node = TestNode::start().await;
    let mut rng = StdRng::seed_from_u64(0);
    let elements = Vec::from_iter((0..ROW_COUNT * 32).map(|_| rng.random::<i8>()));
    let columns = json!({"id": Vec::from_iter(0..ROW_COUNT), "vector": elements});
    node.write(json!({"distance_metric": "cosine_distance", "upsert_columns": columns})).await;
    drop_caches(&node).await;
    let query = json!({
        "rank_by": ["vector", "ANN", elements[..32]],
        "filters": ["Or", vec![json!(["id", "In", columns["id"]]); 30]],
        "top_k": 1,
        "offset": ROW_COUNT - 1,
    });
    let response = send_bounded_query(&node, &query, 80).await.expect_json();
    assert_eq!(response["rows"].as_array().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_response_that_exceeds_its_estimate_is_not_copied() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": [{"id": 1, "content": "\u{1}".repeat(1 << 20)}]})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true});
    let query = json!({"queries": vec![query; 16]});
    let (response, peak_mib) = measure_peak_memory(node.start_query(&query)).await;
    assert!(peak_mib <= 130, "{peak_mib} MiB for a response of 96 MiB");
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let body: Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(body["results"][15]["rows"][0]["content"].as_str().unwrap().len(), 1 << 20);
}
