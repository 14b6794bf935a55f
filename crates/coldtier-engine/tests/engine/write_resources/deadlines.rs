//! A write ends by its deadline wherever it waits, and holds up no other write after that.

use coldtier_engine::{EngineError, OwnershipError, RequestAttempt, WriteOptions};
use futures::future::{join, join_all, join3};
use tokio::time::{sleep, timeout};

use super::*;

const DEADLINE_WITH_MARGIN: Duration = Duration::from_millis(10_100);

fn create_pattern_delete() -> WriteRequest {
    let predicate = Predicate::Glob { pattern: "*a?*b".into(), case_insensitive: true };
    let delete_by_filter = Some(Filter::Attribute("path".into(), predicate));
    WriteRequest { delete_by_filter, ..Default::default() }
}

async fn start_with_rows() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture
}

impl Fixture {
    /// The first function of the write binds it, and the second evaluates its filter.
    async fn write_slow_filter(&self, node: &TestNode) -> Result<WriteOutcome> {
        let mut selections = [false, true].into_iter();
        self.select_slow_functions(move |_| selections.next().unwrap_or(false));
        self.write_rows(node, create_pattern_delete()).await
    }

    /// Sends a write with a timeout of 60 s after `delay_ms`.
    async fn write_with_long_timeout(&self, delay_ms: u64, request: WriteRequest) {
        sleep(Duration::from_millis(delay_ms)).await;
        let node = &self.node;
        let deadline = node.runtime.now() + Duration::from_secs(60);
        let options = WriteOptions { deadline, ..node.create_options() };
        node.engine.write_rows(&node.name, request, options).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn slow_filter_ends_at_its_deadline() {
    let fixture = start_with_rows().await;
    let result = timeout(DEADLINE_WITH_MARGIN, fixture.write_slow_filter(&fixture.node)).await;
    assert!(matches!(result, Ok(Err(EngineError::DeadlineExceeded))), "{result:?}");
    let write = fixture.write_rows(&fixture.node, create_upsert(10..11));
    timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn slow_filter_ends_when_its_client_leaves() {
    let fixture = start_with_rows().await;
    timeout(Duration::from_secs(1), fixture.write_slow_filter(&fixture.node)).await.unwrap_err();
    let write = fixture.write_rows(&fixture.node, create_upsert(10..11));
    timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn slow_filter_is_refused_as_soon_as_its_namespace_moves() {
    let fixture = start_with_rows().await;
    let write = timeout(Duration::from_secs(2), fixture.write_slow_filter(&fixture.node));
    let revoke_lease = async {
        sleep_seconds(1).await;
        fixture.node.revoke_lease();
    };
    let result = join(write, revoke_lease).await.0.unwrap();
    assert!(matches!(result, Err(EngineError::Ownership(OwnershipError::NotOwner))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_compaction_is_refused_as_soon_as_its_namespace_moves() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    fixture.select_slow_functions(|class| class == BlockingClass::Flush);
    let write_batch = |index: u64| node.write_rows(create_upsert(index * 200..(index + 1) * 200));
    for index in 0..create_config().segment_count_max as u64 {
        write_batch(index).await.unwrap();
    }
    let revoke_lease = async {
        sleep_seconds(1).await;
        node.revoke_lease();
    };
    let result =
        join(timeout(Duration::from_secs(2), write_batch(100)), revoke_lease).await.0.unwrap();
    assert!(matches!(result, Err(EngineError::Ownership(OwnershipError::NotOwner))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_filters_of_many_namespaces_leave_threads_for_other_writes() {
    let fixture = start_with_rows().await;
    let nodes = Vec::from_iter((0..4).map(|i| fixture.node.select_namespace(&format!("slow-{i}"))));
    for node in &nodes {
        node.write_rows(create_upsert(0..10)).await.unwrap();
    }
    let write_filter = async |(index, node)| {
        sleep(Duration::from_millis(10) * index).await;
        fixture.write_slow_filter(node).await.unwrap_err();
    };
    let write_row = async {
        sleep_seconds(1).await;
        let write = fixture.write_rows(&fixture.node, create_upsert(10..11));
        timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
    };
    join(join_all((0..).zip(&nodes).map(write_filter)), write_row).await;
}

#[tokio::test(start_paused = true)]
async fn slow_filter_does_not_fail_an_earlier_write_of_its_group() {
    let fixture = start_with_rows().await;
    let node = &fixture.node;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_millis(500)));
    let write = async |delay_ms, request| {
        sleep(Duration::from_millis(delay_ms)).await;
        fixture.write_rows(node, request).await.is_ok()
    };
    let writes = [
        write(0, create_delete(0..1)),
        write(100, create_delete(1..2)),
        write(200, create_pattern_delete()),
    ];
    let select_filter = async {
        sleep(Duration::from_millis(300)).await;
        let mut is_first = true;
        fixture.select_slow_functions(move |_| std::mem::take(&mut is_first));
    };
    assert_eq!(join(join_all(writes), select_filter).await.0, [true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn slow_build_ends_at_its_deadline() {
    let fixture = start_with_rows().await;
    fixture.select_slow_functions(|_| true);
    let write = fixture.write_rows(&fixture.node, create_upsert(10..300));
    let result = timeout(DEADLINE_WITH_MARGIN, write).await;
    assert!(matches!(result, Ok(Err(EngineError::DeadlineExceeded))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn queued_write_is_withdrawn_at_its_deadline() {
    let fixture = start_with_rows().await;
    let node = &fixture.node;
    node.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(20)); 1000]);
    let write = async {
        sleep_seconds(1).await;
        timeout(DEADLINE_WITH_MARGIN, node.write_rows(create_upsert(10..300))).await
    };
    let result = join(write, fixture.write_with_long_timeout(0, create_delete(0..1))).await.0;
    assert!(matches!(result, Ok(Err(EngineError::DeadlineExceeded))), "{result:?}");
    node.store.swap_faults.lock().clear();
    sleep_seconds(1).await;
    assert_eq!(node.store.list_segment_keys(), [""; 0]);
    node.fail_over().await.assert_ids(1..10).await;
}

#[tokio::test(start_paused = true)]
async fn write_that_expires_during_its_swap_keeps_its_segment() {
    let fixture = start_with_rows().await;
    let node = &fixture.node;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_millis(500)));
    node.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(20)); 1000]);
    let (_, result, ()) = join3(
        node.write_rows(create_delete(0..1)),
        timeout(Duration::from_millis(10_500), node.write_rows(create_upsert(10..300))),
        fixture.write_with_long_timeout(300, create_delete(1..2)),
    )
    .await;
    assert!(matches!(result, Ok(Err(EngineError::UnknownOutcome(_)))), "{result:?}");
    node.fail_over().await.assert_ids(2..300).await;
}

#[tokio::test(start_paused = true)]
async fn small_writes_of_many_rows_do_not_wait_for_the_bulk_pool() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    fixture.select_slow_functions(|class| class == BlockingClass::Bulk);
    for request in [create_large_rows(0..200, 10), create_tag_patch()] {
        let attempt = Some(RequestAttempt::new(&[0; 512 << 10], None));
        let options = WriteOptions { attempt, ..node.create_options() };
        node.engine.write_rows(&node.name, request, options).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn large_bodies_of_few_rows_use_no_thread_of_small_writes() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    fixture.select_slow_functions(|class| class == BlockingClass::Foreground);
    let attempt = Some(RequestAttempt::new(&vec![0; 1_000_000], None));
    let options = WriteOptions { attempt, ..node.create_options() };
    node.engine.write_rows(&node.name, create_large_rows(0..100, 10_000), options).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn slow_conditions_on_few_large_rows_leave_threads_for_other_writes() {
    let fixture = start_with_rows().await;
    let nodes = Vec::from_iter((0..4).map(|i| fixture.node.select_namespace(&format!("slow-{i}"))));
    for node in &nodes {
        node.write_rows(create_large_rows(0..10, 100_000)).await.unwrap();
    }
    let compare_tag =
        |tag| Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, tag));
    let mut request = create_delete(0..10);
    request.conditions.delete =
        Some(Filter::Or((0..100).map(Value::Int).map(compare_tag).collect()));
    let write_condition = async |(index, node)| {
        sleep(Duration::from_millis(200) * index).await;
        // The first function binds the write, and the second evaluates its condition.
        let mut selections = [false, true].into_iter();
        fixture.select_slow_functions(move |_| selections.next().unwrap_or(false));
        fixture.write_rows(node, request.clone()).await.unwrap_err();
    };
    let write_row = async {
        sleep_seconds(1).await;
        let write = fixture.write_rows(&fixture.node, create_upsert(10..11));
        timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
    };
    join(join_all((0..).zip(&nodes).map(write_condition)), write_row).await;
}

#[tokio::test(start_paused = true)]
async fn merge_of_the_tail_runs_under_the_ticket_of_a_write() {
    let fixture = Fixture::start().await;
    let has_ticket = Arc::new(Mutex::new(Vec::new()));
    let log = has_ticket.clone();
    fixture.select_slow_functions(move |class| {
        if class == BlockingClass::Foreground {
            log.lock().push(coldtier_runtime::Ticket::get_current().is_some());
        }
        false
    });
    for id in 0..20 {
        let upserts = vec![create_row(id, "tag", Value::Int(0))];
        let request = WriteRequest { upserts, ..Default::default() };
        fixture.write_rows(&fixture.node, request).await.unwrap();
    }
    assert!(fixture.node.get_metadata().await.segments.len() < 20);
    assert!(!has_ticket.lock().contains(&false));
}
