//! Sends each kind of query at each documented limit, and past it, in each form in which a query runs.
//! All durations are virtual.
//!
//! | At the limit | Past the limit |
//! |---|---|
//! | It succeeds at its first attempt, within the memory bound | It is a 400 that names the limit, within 1 s and that bound |
//! | Meanwhile another key's queries succeed, in at most twice their time | |
//! | Its work ends within 1 s of a disconnection | |

mod cases;
mod fixture;
mod large_data;

use coldtier_server::NodeConfig;
use serde_json::{Value, json};

use self::cases::{Case, list_filter_cases, list_query_cases};
use self::fixture::{Fixture, Request, create_rows};
use crate::cluster::scatter::configure_units;

/// The rows of all namespaces of a query exceed the longest page.
const ROW_COUNT: u64 = 10_240;

/// A query has at most this many namespaces, and this many bytes in its copies for them.
const NAMESPACE_COUNT_MAX: usize = 256;
const REQUEST_COPY_BYTES_MAX: usize = 16 << 20;

fn list_cases() -> Vec<Case> {
    let create_query = |filter| json!({"filters": filter, "top_k": 10});
    let filter_cases = list_filter_cases().into_iter().map(|case| case.map_bodies(create_query));
    list_query_cases().into_iter().chain(filter_cases).collect()
}

/// Reports whether `body` may be too large for [`NAMESPACE_COUNT_MAX`] namespaces.
fn is_large(body: &Value) -> bool {
    body.to_string().len() > REQUEST_COPY_BYTES_MAX / NAMESPACE_COUNT_MAX / 2
}

async fn check_cases(
    fixture: &Fixture,
    cases: Vec<Case>,
    create_request: impl Fn(Value) -> Request,
) {
    for Case { name, accepted, refused, limit } in cases {
        fixture.check_accepted(name, &create_request(accepted)).await;
        fixture.check_refused(name, &create_request(refused), limit).await;
    }
}

/// Checks the cases in queries of as many `targets` as the size of each allows.
async fn check_cases_in_targets(fixture: &Fixture, cases: Vec<Case>, targets: &[Value]) {
    for Case { name, accepted, refused, limit } in cases {
        let create_request = |body: &Value, count: usize| {
            let mut body = body.clone();
            body["namespaces"] = targets[..count].into();
            Request::post("/v2/query", body)
        };
        let count_targets = async |body: &Value| {
            // Only the refusal of a large request tells its encoded size.
            if !is_large(body) {
                return targets.len();
            }
            let message = fixture.send_request(&create_request(body, targets.len())).await.1;
            let size = message.split("the query has ").nth(1).and_then(|m| m.split(' ').next());
            size.map_or(targets.len(), |size| {
                let namespace_count = REQUEST_COPY_BYTES_MAX / size.parse::<usize>().unwrap();
                namespace_count * targets.len() / NAMESPACE_COUNT_MAX
            })
        };
        let count = count_targets(&accepted).await;
        fixture.check_accepted(name, &create_request(&accepted, count)).await;
        if count < targets.len() {
            let request = create_request(&accepted, count + 1);
            fixture.check_refused(name, &request, REQUEST_COPY_BYTES_MAX).await;
        }
        let request = create_request(&refused, count_targets(&refused).await);
        fixture.check_refused(name, &request, limit).await;
    }
}

/// Returns the names of [`NAMESPACE_COUNT_MAX`] namespaces, which have [`ROW_COUNT`] rows together.
async fn create_small_namespaces(fixture: &Fixture) -> Vec<String> {
    let row_count = ROW_COUNT / NAMESPACE_COUNT_MAX as u64;
    let names = Vec::from_iter((0..NAMESPACE_COUNT_MAX).map(|index| format!("part-{index}")));
    for (name, start) in names.iter().zip((0..).step_by(row_count as usize)) {
        // The first row of an overlay shadows the last of its base.
        fixture.write_rows(name, create_rows(start..start + row_count + 1)).await;
    }
    names
}

fn create_overlay(name: &str) -> Value {
    json!({"namespace": name, "shadow_by": "path"})
}

async fn create_token(fixture: &Fixture) -> String {
    let claims =
        json!({"namespaces": ["*"], "filters": ["n0", "NotEq", 1], "expires_in_seconds": 86_400});
    let response = fixture.expect_json(&Request::post("/v1/tokens", claims)).await;
    response["token"].as_str().unwrap().to_owned()
}

async fn start_with_one_namespace() -> Fixture {
    let fixture = Fixture::start(1, |_| ()).await;
    fixture.write_rows("main", create_rows(0..ROW_COUNT)).await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn query_of_one_namespace() {
    let fixture = start_with_one_namespace().await;
    check_cases(&fixture, list_cases(), |body| Request::post("/v2/namespaces/main/query", body))
        .await;
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn other_routes_that_run_a_query() {
    let fixture = start_with_one_namespace().await;
    let pin = Request::post("/v2/namespaces/main/pin_snapshot", json!({}));
    for route in ["explain_query", "query_snapshot?snapshot_version=1", "query?as_of=1"] {
        fixture.expect_json(&pin).await;
        let path = format!("/v2/namespaces/main/{route}");
        check_cases(&fixture, list_cases(), |body| Request::post(&path, body)).await;
    }
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn routes_that_take_a_filter() {
    let fixture = start_with_one_namespace().await;
    check_cases(&fixture, list_filter_cases(), |filter| {
        Request::post("/v1/namespaces/main/_debug/recall", json!({"num": 1, "filters": filter}))
    })
    .await;
    let patch = json!({"n9": 1});
    for create_write in [
        &(|filter| json!({"patch_by_filter": {"filters": filter, "patch": patch}}))
            as &dyn Fn(Value) -> Value,
        &|filter| json!({"patch_rows": [{"id": 1, "n9": 2}], "patch_condition": filter}),
        &|filter| json!({"delete_by_filter": filter}),
    ] {
        let create_request = |filter| Request::post("/v2/namespaces/main", create_write(filter));
        check_cases(&fixture, list_filter_cases(), create_request).await;
    }
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn routes_with_limits_of_their_own() {
    let fixture = start_with_one_namespace().await;
    for (name, limit, create_request) in cases::list_route_cases() {
        fixture.check_accepted(name, &create_request(limit)).await;
        fixture.check_refused(name, &create_request(limit + 1), limit).await;
    }
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn query_with_a_token() {
    let fixture = start_with_one_namespace().await;
    let key = &create_token(&fixture).await;
    let create_request =
        |body| Request { key: key.into(), ..Request::post("/v2/namespaces/main/query", body) };
    check_cases(&fixture, list_cases(), create_request).await;
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn query_with_an_overlay() {
    let fixture = start_with_one_namespace().await;
    fixture.write_rows("edits", create_rows(5000..15_000)).await;
    let create_request = |mut body: Value| {
        body["overlay"] = create_overlay("edits");
        Request::post("/v2/namespaces/main/query", body)
    };
    check_cases(&fixture, list_cases(), create_request).await;
    fixture.assert_no_failure();
}

/// The cases take most of the time of this module, so several tests divide them.
async fn check_queries_of_256_namespaces(is_selected: fn(&Case) -> bool) {
    let fixture = Fixture::start(1, |_| ()).await;
    let targets =
        Vec::from_iter(create_small_namespaces(&fixture).await.into_iter().map(Value::from));
    check_cases_in_targets(
        &fixture,
        list_cases().into_iter().filter(is_selected).collect(),
        &targets,
    )
    .await;
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn small_query_of_256_namespaces() {
    check_queries_of_256_namespaces(|case| !is_large(&case.accepted)).await;
}

#[tokio::test(start_paused = true)]
async fn large_filter_in_many_namespaces() {
    check_queries_of_256_namespaces(|c| is_large(&c.accepted) && c.accepted["rank_by"].is_null())
        .await;
}

#[tokio::test(start_paused = true)]
async fn large_score_in_many_namespaces() {
    check_queries_of_256_namespaces(|c| is_large(&c.accepted) && !c.accepted["rank_by"].is_null())
        .await;
}

#[tokio::test(start_paused = true)]
async fn small_query_of_128_overlays_on_three_nodes() {
    let fixture = Fixture::start(3, |_| ()).await;
    let names = create_small_namespaces(&fixture).await;
    let create_target =
        |pair: &[String]| json!({"namespace": pair[0], "overlay": create_overlay(&pair[1])});
    let cases = list_cases().into_iter().filter(|case| !is_large(&case.accepted)).collect();
    check_cases_in_targets(&fixture, cases, &Vec::from_iter(names.chunks(2).map(create_target)))
        .await;
    fixture.assert_no_failure();
}

/// The namespace `main` has [`ROW_COUNT`] rows in several units.
async fn start_with_scattered_namespace(node_count: usize) -> Fixture {
    const SEGMENT_ROW_COUNT: u64 = 1280;
    let fixture = Fixture::start(node_count, |config| {
        configure_units(config);
        config.engine.segment_row_count_max = SEGMENT_ROW_COUNT * 3 / 2;
        config.engine.scan_part_bytes = 32 << 10;
    })
    .await;
    for start in (0..ROW_COUNT).step_by(SEGMENT_ROW_COUNT as usize) {
        fixture.write_rows("main", create_rows(start..start + SEGMENT_ROW_COUNT)).await;
    }
    fixture
}

async fn check_scattered_queries(node_count: usize) {
    let fixture = start_with_scattered_namespace(node_count).await;
    check_cases(&fixture, list_cases(), |body| Request::post("/v2/namespaces/main/query", body))
        .await;
    assert!(fixture.sum_samples("scattered_queries_total").await > 0);
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn scattered_query_on_one_node() {
    check_scattered_queries(1).await;
}

#[tokio::test(start_paused = true)]
async fn scattered_query_on_three_nodes() {
    check_scattered_queries(3).await;
}

#[tokio::test(start_paused = true)]
async fn token_query_of_scattered_namespaces_with_an_overlay() {
    let fixture = start_with_scattered_namespace(3).await;
    fixture.write_rows("branch", json!({"branch_from_namespace": "main"})).await;
    fixture.write_rows("edits", create_rows(10_000..10_300)).await;
    let key = &create_token(&fixture).await;
    let create_request = |mut body: Value| {
        body["namespaces"] =
            json!([{"namespace": "main", "overlay": create_overlay("edits")}, "branch"]);
        Request { key: key.into(), ..Request::post("/v2/query", body) }
    };
    check_cases(&fixture, list_cases(), create_request).await;
    fixture.assert_no_failure();
}

/// From format version 5 on, the sessions of many overlays keep rows instead of filters.
#[tokio::test(start_paused = true)]
async fn token_query_of_many_overlays_has_the_answers_of_format_version_4() {
    let mut answers = Vec::new();
    let configure_version_4 = |config: &mut NodeConfig| config.cluster.format_version_max = 4;
    for fixture in [Fixture::start(3, |_| ()).await, Fixture::start(3, configure_version_4).await] {
        let mut targets = Vec::new();
        for index in 0..6 {
            let (base, edits) = (format!("base-{index}"), format!("edits-{index}"));
            fixture.write_rows(&base, create_rows(index * 100..index * 100 + 200)).await;
            fixture.write_rows(&edits, create_rows(index * 110 + 100..index * 120 + 150)).await;
            targets.push(json!({"namespace": base, "overlay": create_overlay(&edits)}));
        }
        let (token, mut responses) = (create_token(&fixture).await, Vec::new());
        for Case { mut accepted, .. } in
            list_query_cases().into_iter().filter(|c| !is_large(&c.accepted))
        {
            accepted["namespaces"] = targets.clone().into();
            for key in ["first", &token] {
                let request =
                    Request { key: key.into(), ..Request::post("/v2/query", accepted.clone()) };
                let mut response = fixture.expect_json(&request).await;
                let fields = ["rows", "results", "aggregations", "aggregation_groups"];
                responses.push(fields.map(|field| response[field].take()));
            }
        }
        answers.push(responses);
    }
    assert!(answers[0] == answers[1]);
    assert!(answers[0].chunks(2).any(|pair| pair[0] != pair[1]), "the token hides no row");
}
