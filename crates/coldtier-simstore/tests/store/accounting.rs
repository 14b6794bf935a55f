use coldtier_simstore::{
    Fault, FaultKind, LogQuery, Operation, Profile, Settings, count_round_trips,
};
use futures::future::join_all;
use http::Method;
use object_store::ObjectStoreExt;

use crate::fixture::{Fixture, generate_bytes};

#[tokio::test]
async fn counts_prices_and_logs_every_request() {
    let fixture = Fixture::start_store().await;
    fixture.put_bytes("before the reset", "").await;
    assert_eq!(fixture.admin.reset_counters().await.unwrap().total.request_count, 1);
    fixture.put_bytes("ab/key", generate_bytes(5000)).await;
    fixture.client.get_range(&"ab/key".into(), 10..110).await.unwrap();
    fixture.get_bytes("cd/absent").await.unwrap_err();
    fixture.client.delete(&"ab/key".into()).await.unwrap();

    let counters = fixture.admin.get_counters().await.unwrap();
    assert_eq!((counters.total.request_count, counters.in_flight_count), (4, 0));
    assert_eq!(counters.get_usage(Operation::Put).request_bytes, 5000);
    assert_eq!(counters.partitions["ab"][&Operation::Get].response_bytes, 100);
    assert!((counters.total.cost_dollars - 0.000_005_8).abs() < 1e-12);

    let query = LogQuery { key_contains: Some("ab/".into()), limit: Some(2), from_sequence: 0 };
    let page = fixture.admin.get_log(&query).await.unwrap();
    let summary =
        page.entries.iter().map(|entry| (entry.operation, entry.status, entry.range.clone()));
    let expected = [(Operation::Put, Some(200), None), (Operation::Get, Some(206), Some(10..110))];
    assert_eq!((Vec::from_iter(summary), page.evicted_count), (expected.into(), 0));
    let query = LogQuery { from_sequence: page.next_sequence, ..query };
    assert_eq!(fixture.admin.get_log(&query).await.unwrap().entries.len(), 1);
}

#[tokio::test]
async fn no_request_ends_before_its_latency_and_transfer_time() {
    let fixture = Fixture::start_store().await;
    fixture.admin.set_profile(Profile::Brief).await.unwrap();
    let etag = fixture.put_bytes("key", generate_bytes(4_500_000)).await;
    fixture.get_bytes("key").await.unwrap();
    fixture.get_bytes("absent").await.unwrap_err();
    let revalidation =
        fixture.build_request(Method::GET, "bucket/key").header("if-none-match", etag);
    assert_eq!(revalidation.send().await.unwrap().status(), 304);

    let entries = fixture.admin.get_log(&LogQuery::default()).await.unwrap().entries;
    assert_eq!(entries.len(), 4);
    for (entry, minimum_micros) in std::iter::zip(entries, [130_000, 130_000, 80_000, 80_000]) {
        assert!(entry.end_micros - entry.start_micros >= minimum_micros, "{entry:?}");
    }
}

#[tokio::test]
async fn concurrent_requests_are_one_round_trip() {
    let fixture = Fixture::start_store().await;
    fixture.admin.set_faults(&[Fault::new(FaultKind::Delay { delay_ms: 500 })]).await.unwrap();
    for _ in 0..2 {
        join_all((0..8).map(|_| fixture.get_bytes("key"))).await;
    }
    let entries = fixture.admin.get_log(&LogQuery::default()).await.unwrap().entries;
    assert_eq!((entries.len(), count_round_trips(&entries)), (16, 2));
}

#[tokio::test]
async fn partition_over_its_limit_answers_slow_down() {
    let fixture = Fixture::start_store().await;
    let node_count = 1.try_into().unwrap();
    let settings = Settings { profile: Profile::Throttled, node_count, ..Settings::default() };
    fixture.admin.set_settings(&settings).await.unwrap();
    let keys = Vec::from_iter((0..40).map(|index| format!("a{index}")));
    let results = join_all(keys.iter().map(|key| fixture.swap_bytes(key, "", None))).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(
        !errors.is_empty() && errors.iter().all(|error| error.to_string().contains("SlowDown"))
    );
    let counters = fixture.admin.get_counters().await.unwrap();
    assert_eq!(counters.total.throttled_count, errors.len() as u64);
    assert_eq!(counters.object_count, 40 - errors.len() as u64);
    fixture.put_bytes("b0", "").await;
}

#[tokio::test]
async fn s3_profile_times_copies_and_closes_a_connection_after_100_requests() {
    let fixture = Fixture::start_store().await;
    fixture.put_bytes("source", generate_bytes(19_000_000)).await;
    // The clones of a request share its client, and so one connection.
    let request = fixture.build_request(Method::HEAD, "bucket/source");
    let closes_connection = async || {
        request.try_clone().unwrap().send().await.unwrap().headers().contains_key("connection")
    };
    for _ in 0..98 {
        assert!(!closes_connection().await);
    }
    fixture.admin.set_profile(Profile::S3).await.unwrap();
    assert!(!closes_connection().await && closes_connection().await && !closes_connection().await);

    fixture.client.copy(&"source".into(), &"copy".into()).await.unwrap();
    let entry = fixture.admin.get_log(&LogQuery::default()).await.unwrap().entries.pop().unwrap();
    assert!(entry.end_micros - entry.start_micros >= 200_000, "{entry:?}");
}
