//! Mutates valid request bodies, as JSON values and as bytes.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::monitor::run_monitored;
use super::{list_queries, list_writes, mutate_bytes, select_cases};
use crate::api::client::{NAMESPACE_PATH, QUERY_PATH, TestNode};

/// Later cases would otherwise meet a namespace that earlier writes have made unrecognizable.
const CASES_PER_NODE: u64 = 250;

fn select_descendant<'a>(rng: &mut StdRng, value: &'a mut Value) -> &'a mut Value {
    let has_children = value.as_array().is_some_and(|items| !items.is_empty())
        || value.as_object().is_some_and(|members| !members.is_empty());
    if !has_children || rng.random_bool(0.15) {
        return value;
    }
    let child = match value {
        Value::Array(items) => items.iter_mut().choose(rng),
        value => value.as_object_mut().unwrap().values_mut().choose(rng),
    };
    select_descendant(rng, child.unwrap())
}

/// Replaces a part of `body` by a boundary value or by a part of `donor`.
fn mutate_value(rng: &mut StdRng, body: &mut Value, mut donor: Value) {
    let boundary_values = json!([
        null,
        true,
        0,
        -1,
        1e-320,
        1e308,
        u32::MAX,
        i64::MIN,
        i64::MAX,
        u64::MAX,
        "",
        "é\u{0}🦀",
        "id",
        "[4294967295]f16",
        "[0]f32",
        "9999999999y",
        "+262142-12-31",
        [],
        [[]],
        {},
    ]);
    *select_descendant(rng, body) = match rng.random_bool(0.6) {
        true => boundary_values.as_array().unwrap().choose(rng).unwrap().clone(),
        false => select_descendant(rng, &mut donor).take(),
    };
}

#[tokio::test(start_paused = true)]
async fn mutated_requests_cause_no_server_error() {
    let queries = list_queries().into_iter().map(|body| (QUERY_PATH, body));
    let writes = list_writes().into_iter().map(|body| (NAMESPACE_PATH, body));
    let seeds: Vec<_> = queries.chain(writes).collect();
    let mut node = TestNode::start_with_documents().await;
    for (path, body) in &seeds {
        node.post(path, body.clone()).await.expect_json();
    }
    for case_index in select_cases(5000) {
        if case_index % CASES_PER_NODE == 0 {
            node = TestNode::start_with_documents().await;
        }
        let rng = &mut StdRng::seed_from_u64(case_index);
        let (path, mut body) = seeds.choose(rng).unwrap().clone();
        let mutation_count = rng.random_range(0..3);
        for _ in 0..mutation_count {
            let donor = seeds.choose(rng).unwrap().1.clone();
            mutate_value(rng, &mut body, donor);
        }
        let mut bytes = body.to_string().into_bytes();
        if mutation_count == 0 {
            mutate_bytes(rng, &mut bytes);
        }
        let text = String::from_utf8_lossy(&bytes).into_owned();
        let reply =
            run_monitored(case_index, node.send_unchecked_request("POST", path, &[], bytes));
        let reply = reply.await;
        assert!(reply.status < 500, "case {case_index}: {text}: {reply:?}");
    }
}
