//! Which writes wait for an earlier one that is still being prepared.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{
    ClientProof, CloneMode, EngineError, OrderRegistration, OwnershipError, Preparation, Result,
    WriteArrival, WriteFraming, WriteGuard, WriteOptions, WriteOrigin,
};
use coldtier_index::model::{
    AttributeChange, Comparison, DeclaredType, Filter, Predicate, ScalarType, Value, WriteRequest,
};
use coldtier_storage::BackendError;
use coldtier_storage::backend::Operation;
use futures::future::{join, join_all, try_join_all};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::harness::*;
use crate::write_resources::deferred_rows::defer_rows;

fn register_write(node: &TestNode, age_seconds: u64) -> OrderRegistration {
    let time = node.runtime.now() - Duration::from_secs(age_seconds);
    node.engine.register_write(&node.name, WriteArrival::new(time), WriteFraming::Single)
}

/// Returns the version of a write that arrived `age_seconds` ago.
async fn write_in_order(node: &TestNode, request: WriteRequest, age_seconds: u64) -> Result<u64> {
    let registration = register_write(node, age_seconds);
    let position = Some(registration.get_position());
    let options = WriteOptions { position, ..node.create_options() };
    Ok(node.engine.write_rows(&node.name, request, options).await?.snapshot_version)
}

fn create_tagged_upsert(id: u64, tag: Value) -> WriteRequest {
    WriteRequest { upserts: vec![create_row(id, "tag", tag)], ..Default::default() }
}

/// Sends `newer` while `older` is bound and suspended. Reports whether `newer` commits first.
async fn is_overtaken(node: &TestNode, older: WriteRequest, newer: WriteRequest) -> bool {
    let unparsed = register_write(node, 0);
    let mut older = pin!(write_in_order(node, older, 0));
    timeout(Duration::from_secs(1), &mut older).await.unwrap_err();
    drop(unparsed);
    let resume_older = async {
        sleep_seconds(1).await;
        older.await
    };
    let (older, newer) = tokio::join!(resume_older, write_in_order(node, newer, 0));
    newer.unwrap() < older.unwrap()
}

#[tokio::test(start_paused = true)]
async fn filter_on_an_untyped_attribute_overlaps_the_write_that_types_it() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_tagged_upsert(1, Value::Null)).await.unwrap();
    let tag = Value::String("x".into());
    let filter = Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, tag.clone()));
    let older = WriteRequest { delete_by_filter: Some(filter), ..Default::default() };
    assert!(!is_overtaken(&node, older, create_tagged_upsert(2, tag)).await);
    assert_eq!(node.get_metadata().await.row_count, 2);
}

#[tokio::test(start_paused = true)]
async fn filter_on_ids_overlaps_the_deferred_upserts_that_it_may_match() {
    for (comparison, id, expected) in
        [(Comparison::Eq, 2, false), (Comparison::Gt, 1, false), (Comparison::Eq, 3, true)]
    {
        let node = TestNode::start_owner().await;
        node.write_rows(create_tagged_upsert(1, Value::Null)).await.unwrap();
        let filter =
            Filter::Attribute("id".into(), Predicate::Compare(comparison, Value::Uint(id)));
        let newer = WriteRequest { delete_by_filter: Some(filter), ..Default::default() };
        let older = defer_rows(create_tagged_upsert(2, Value::Null));
        assert_eq!(is_overtaken(&node, older, newer).await, expected, "{comparison:?} {id}");
    }
}

#[tokio::test(start_paused = true)]
async fn first_writes_overlap_only_if_their_declarations_differ() {
    let create_write = |id, filterable| WriteRequest {
        schema: [("tag".into(), AttributeChange { filterable, ..Default::default() })].into(),
        ..create_tagged_upsert(id, Value::String("x".into()))
    };
    for is_equal in [true, false] {
        let node = TestNode::start_owner().await;
        let (older, newer) = (create_write(1, Some(true)), create_write(2, Some(is_equal)));
        assert_eq!(is_overtaken(&node, older, newer).await, is_equal);
    }
}

#[tokio::test(start_paused = true)]
async fn unparsed_retry_of_an_overtaken_write_blocks_only_overlapping_writes() {
    let node = TestNode::start_owner().await;
    let upsert = |id, age| write_in_order(&node, create_tagged_upsert(id, Value::Null), age);
    upsert(1, 0).await.unwrap();
    sleep_seconds(2).await;
    upsert(1, 0).await.unwrap();
    assert!(matches!(upsert(1, 1).await, Err(EngineError::WriteSuperseded(_))));
    let _retry = register_write(&node, 0);
    assert!(matches!(upsert(1, 0).await, Err(EngineError::CommitQueueFull(_))));
    upsert(2, 0).await.unwrap();
    sleep_seconds(120).await;
    upsert(1, 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn queued_write_is_parsed_on_demand_and_blocks_only_overlapping_writes() {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    let queued = register_write(&node, 0);
    let options = WriteOptions { position: Some(queued.get_position()), ..node.create_options() };
    let parse = move || Some(create_write(1));
    let mut compute = pin!(node.engine.compute_write_set_on_demand(&node.name, &options, parse));
    timeout(Duration::from_secs(1), &mut compute).await.unwrap_err();

    let upsert = |id, timeout_seconds| {
        timeout(Duration::from_secs(timeout_seconds), write_in_order(&node, create_write(id), 0))
    };
    let (_, disjoint) = tokio::join!(timeout(Duration::from_secs(1), compute), upsert(2, 1));
    disjoint.expect("the disjoint write waited").unwrap();
    upsert(1, 4).await.expect_err("the overlapping write did not wait");
}

#[tokio::test(start_paused = true)]
async fn filter_waits_only_for_conditions_and_patches_that_concern_its_rows() {
    let create_tag = |text: &str| Value::String(text.into());
    let create_filter = |text| {
        Some(Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, create_tag(text))))
    };
    let create_conditional_upsert = |id| {
        let mut request = create_tagged_upsert(id, create_tag("y"));
        request.conditions.upsert = create_filter("y");
        request
    };
    let create_patch = |id, name| WriteRequest {
        patches: vec![create_row(id, name, create_tag("x"))],
        ..Default::default()
    };
    for (older, is_disjoint, row_count) in [
        (create_conditional_upsert(2), true, 1),
        (create_conditional_upsert(1), false, 1),
        (create_patch(2, "other"), true, 1),
        (create_patch(2, "tag"), false, 0),
    ] {
        let node = TestNode::start_owner().await;
        let mut rows = [(1, "x"), (2, "y")].map(|(id, tag)| create_row(id, "tag", create_tag(tag)));
        rows[0].attributes.push(("other".into(), create_tag("z")));
        node.write_rows(WriteRequest { upserts: rows.into(), ..Default::default() }).await.unwrap();
        let newer = WriteRequest { delete_by_filter: create_filter("x"), ..Default::default() };
        assert_eq!(is_overtaken(&node, older.clone(), newer).await, is_disjoint, "{older:?}");
        assert_eq!(node.get_metadata().await.row_count, row_count, "{older:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unparsed_write_does_not_follow_one_that_has_stopped_waiting_for_it() {
    let node = TestNode::start_owner().await;
    let create_write = || create_tagged_upsert(1, Value::Null);
    let unparsed = register_write(&node, 0);
    write_in_order(&node, create_write(), 0).await.unwrap();
    let options = WriteOptions { position: Some(unparsed.get_position()), ..node.create_options() };
    let result = node.engine.write_rows(&node.name, create_write(), options).await;
    assert!(matches!(result, Err(EngineError::WriteSuperseded(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn group_whose_swap_is_rejected_does_not_overtake_itself() {
    let node = TestNode::start_owner().await;
    let upsert = |id, age| write_in_order(&node, create_tagged_upsert(id, Value::Null), age);
    upsert(0, 0).await.unwrap();
    sleep_seconds(5).await;
    let other_owner = node.start_peer(create_config()).activate().await;
    other_owner.write_rows(create_tagged_upsert(2, Value::Null)).await.unwrap();
    sleep_seconds(5).await;
    let (older, newer) = tokio::join!(upsert(1, 1), upsert(1, 0));
    assert!(older.unwrap() <= newer.unwrap());
}

#[tokio::test(start_paused = true)]
async fn filter_waits_for_an_older_write_that_would_undo_it() {
    let create_tag = |text: &str| Value::String(text.into());
    let filter =
        Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, create_tag("x")));
    let patch_by_filter = Some((filter.clone(), vec![("other".into(), create_tag("z"))]));
    let patch = WriteRequest { patch_by_filter, ..Default::default() };
    let deletion = WriteRequest { delete_by_filter: Some(filter), ..Default::default() };
    let upsert = create_tagged_upsert(1, create_tag("y"));
    let mut results = Vec::new();
    for (older, newer) in [
        (&upsert, &patch),
        (&upsert, &deletion),
        (&create_delete(1..2), &patch),
        (&deletion, &patch),
    ] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_tagged_upsert(1, create_tag("x"))).await.unwrap();
        results.push(is_overtaken(&node, older.clone(), newer.clone()).await);
    }
    assert_eq!(results, [false; 4]);
}

#[tokio::test(start_paused = true)]
async fn deletion_waits_for_an_older_patch_with_the_same_filter() {
    let create_filter = |text: &str| {
        let value = Value::String(text.into());
        Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, value))
    };
    for (text, is_disjoint) in [("x", false), ("y", true)] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_tagged_upsert(1, Value::String("x".into()))).await.unwrap();
        let patch_by_filter = Some((create_filter("x"), vec![("other".into(), Value::Int(1))]));
        let older = WriteRequest { patch_by_filter, ..Default::default() };
        let newer =
            WriteRequest { delete_by_filter: Some(create_filter(text)), ..Default::default() };
        assert_eq!(is_overtaken(&node, older, newer).await, is_disjoint);
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_is_bound_again_does_not_undo_a_newer_deletion() {
    let node = TestNode::start_owner().await;
    write_in_order(&node, create_tagged_upsert(0, Value::Null), 0).await.unwrap();
    let time = Value::String("2024-01-01T00:00:00Z".into());
    let unparsed = register_write(&node, 0);
    let mut older = pin!(write_in_order(&node, create_tagged_upsert(1, time.clone()), 0));
    timeout(Duration::from_secs(1), &mut older).await.unwrap_err();
    drop(unparsed);

    // The write set of `older` has a string, and that of the deletion a datetime.
    let declared_type = Some(DeclaredType::Scalar(ScalarType::Datetime));
    let schema = [("tag".into(), AttributeChange { declared_type, ..Default::default() })].into();
    write_in_order(&node, WriteRequest { schema, ..Default::default() }, 0).await.unwrap();
    let filter = Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, time));
    let deletion = WriteRequest { delete_by_filter: Some(filter), ..Default::default() };
    write_in_order(&node, deletion, 0).await.unwrap();

    let result = older.await;
    assert!(matches!(result, Err(EngineError::WriteSuperseded(_))), "{result:?}");
    assert_eq!(node.get_metadata().await.row_count, 1);
}

#[tokio::test(start_paused = true)]
async fn pipeline_blocks_other_rows_only_as_long_as_an_unparsed_write() {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    let now = node.runtime.now();
    let arrival = WriteArrival::new(now);
    let first = node.engine.register_write(&node.name, arrival, WriteFraming::Pipelined);
    let _unread = node.engine.register_write(&node.name, arrival, WriteFraming::Placeholder);
    let options = WriteOptions { position: Some(first.get_position()), ..node.create_options() };
    node.engine.write_rows(&node.name, create_write(1), options).await.unwrap();

    let upsert = |id| timeout(Duration::from_secs(3), write_in_order(&node, create_write(id), 0));
    upsert(2).await.expect("the disjoint write waited").unwrap();
    upsert(1).await.expect_err("the write of the pipeline's row did not wait");
}

#[tokio::test(start_paused = true)]
async fn returned_write_does_not_follow_a_newer_one_that_its_former_owner_commits_later() {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    sleep_seconds(1).await;
    let [unparsed, older] = [(); 2].map(|()| register_write(&node, 0));
    let options = WriteOptions { position: Some(older.get_position()), ..node.create_options() };
    let bind = node.engine.write_rows(&node.name, create_write(1), options);
    timeout(Duration::from_secs(1), bind).await.unwrap_err();
    drop(unparsed);
    write_in_order(&node, create_write(2), 0).await.unwrap();
    let checked_version = older.check_handover().unwrap();
    let arrival = WriteArrival { arrived_at: older.get_arrival_time(), checked_version };
    drop(older);
    write_in_order(&node, create_write(1), 0).await.unwrap();

    let node = node.fail_over().await;
    let resent = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
    let options = WriteOptions { position: Some(resent.get_position()), ..node.create_options() };
    let result = node.engine.write_rows(&node.name, create_write(1), options).await;
    assert!(matches!(result, Err(EngineError::WriteSuperseded(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn write_that_skips_an_owner_does_not_follow_its_immediate_commit() {
    let first = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&first, create_write(0), 0).await.unwrap();
    sleep_seconds(5).await;
    write_in_order(&first, create_write(2), 0).await.unwrap();
    let [_unparsed, older] = [(); 2].map(|()| register_write(&first, 2));
    let options = WriteOptions { position: Some(older.get_position()), ..first.create_options() };
    let bind = first.engine.write_rows(&first.name, create_write(1), options);
    timeout(Duration::from_millis(1), bind).await.unwrap_err();
    let checked_version = older.check_handover().unwrap();
    let second = first.fail_over().await;
    write_in_order(&second, create_write(1), 0).await.unwrap();

    let last = second.fail_over().await;
    let arrival = WriteArrival { arrived_at: older.get_arrival_time(), checked_version };
    let resent = last.engine.register_write(&last.name, arrival, WriteFraming::Single);
    let options = WriteOptions { position: Some(resent.get_position()), ..last.create_options() };
    let result = last.engine.write_rows(&last.name, create_write(1), options).await;
    result.expect_err("the older write was applied");
}

#[tokio::test(start_paused = true)]
async fn owner_without_a_swap_does_not_vouch_for_the_late_swap_of_its_predecessor() {
    assert_late_swap_overtakes_a_returned_write(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn swap_of_an_earlier_term_does_not_exclude_a_late_swap() {
    assert_late_swap_overtakes_a_returned_write(true, false).await;
}

#[tokio::test(start_paused = true)]
async fn term_that_ends_before_its_first_application_does_not_exclude_a_late_swap() {
    assert_late_swap_overtakes_a_returned_write(true, true).await;
}

/// Ends the ownership term of a node after a group has read the head.
struct RevokingGuard(TestNode);

#[async_trait::async_trait]
impl WriteGuard for RevokingGuard {
    async fn refresh_state(&self) {
        self.0.revoke_lease();
    }

    fn check_write(&self) -> Result<(), OwnershipError> {
        Ok(())
    }
}

async fn assert_late_swap_overtakes_a_returned_write(has_earlier_term: bool, is_revoked: bool) {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    let (now, key) = (node.runtime.now(), coldtier_storage::keys::get_head_key(node.name.as_str()));
    let mut arrival = WriteArrival::new(now);
    sleep_seconds(1).await;
    let base_head = node.store.objects.get_object(&key).unwrap();
    let predecessor = node.start_peer(create_config()).activate().await;
    write_in_order(&predecessor, create_write(1), 0).await.unwrap();
    let late_head = node.store.objects.get_object(&key).unwrap();
    node.store.objects.put_object(&key, base_head);

    let send_older_write = async |node: &TestNode, arrival, is_revoked| {
        let older = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
        let mut options =
            WriteOptions { position: Some(older.get_position()), ..node.create_options() };
        if is_revoked {
            options.guard = Arc::new(RevokingGuard(node.clone()));
        }
        (node.engine.write_rows(&node.name, create_write(1), options).await, older)
    };
    let node = if has_earlier_term { node.activate().await } else { node.fail_over().await };
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } => Err(BackendError::Refused("status 403".into())),
        _ => objects.apply_request(request),
    });
    let (result, older) = send_older_write(&node, arrival, is_revoked).await;
    result.unwrap_err();
    arrival.checked_version = older.check_handover().unwrap();
    node.store.set_handler(|objects, request| objects.apply_request(request));
    node.store.objects.put_object(&key, late_head);

    let (result, _) = send_older_write(&node.fail_over().await, arrival, false).await;
    assert!(matches!(result, Err(EngineError::WriteSuperseded(_))), "{result:?}");
}

/// Answers one challenge for each permit, after `delay`.
struct DepartingClient {
    answers: Semaphore,
    delay: Duration,
}

#[async_trait::async_trait]
impl WriteOrigin for DepartingClient {
    async fn confirm_client(&self) -> Result<Option<ClientProof>, OwnershipError> {
        let proof = (self.answers.forget_permits(1) == 1).then_some(ClientProof::Nonce);
        tokio::time::sleep(self.delay).await;
        Ok(proof)
    }

    async fn extend_deadline(&self, _: Duration) -> bool {
        false
    }
}

/// Upserts id 1 for a client that answers `answer_count` challenges, each after `delay_seconds`.
async fn write_with_client(
    node: &TestNode,
    answer_count: usize,
    delay_seconds: u64,
) -> Result<u64> {
    let registration = register_write(node, 0);
    let (answers, delay) = (Semaphore::new(answer_count), Duration::from_secs(delay_seconds));
    registration.set_origin(Arc::new(DepartingClient { answers, delay }));
    let options =
        WriteOptions { position: Some(registration.get_position()), ..node.create_options() };
    let request = create_tagged_upsert(1, Value::Null);
    Ok(node.engine.write_rows(&node.name, request, options).await?.snapshot_version)
}

#[tokio::test(start_paused = true)]
async fn every_write_needs_an_answer_from_its_client() {
    let node = TestNode::start_owner().await;
    write_in_order(&node, create_tagged_upsert(0, Value::Null), 0).await.unwrap();
    write_with_client(&node, 0, 0).await.unwrap_err();
    assert_eq!(node.get_metadata().await.row_count, 1);
    assert_eq!(write_with_client(&node, 1, 0).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn answer_counts_only_until_an_overlapping_write_from_after_its_challenge_commits() {
    // The other write waits for an answer that takes 1 s, but not for one that takes 3 s. It arrives
    // later, or is dated earlier by 1 s.
    for (other_id, age_seconds, delay_seconds, answer_count, expected) in [
        (1, 0, 1, 1, Some(2)),
        (2, 0, 3, 1, Some(3)),
        (1, 0, 3, 1, None),
        (1, 0, 3, 2, Some(3)),
        (2, 1, 1, 1, Some(3)),
        (1, 1, 1, 1, None),
        (1, 1, 1, 2, Some(3)),
    ] {
        let node = &TestNode::start_owner().await;
        write_in_order(node, create_tagged_upsert(0, Value::Null), 0).await.unwrap();
        sleep_seconds(5).await;
        let other = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            write_in_order(node, create_tagged_upsert(other_id, Value::Null), age_seconds).await
        };
        let (result, other) =
            join(write_with_client(node, answer_count, delay_seconds), other).await;
        other.unwrap();
        assert_eq!(
            result.ok(),
            expected,
            "{other_id} {age_seconds} {delay_seconds} {answer_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn commit_of_another_owner_invalidates_an_answer_despite_a_lease() {
    for (answer_count, expected) in [(1, None), (2, Some(3))] {
        let node = &TestNode::start_owner().await;
        write_in_order(node, create_tagged_upsert(0, Value::Null), 0).await.unwrap();
        let other_owner = node.start_peer(create_config()).activate().await;
        let other = other_owner.write_rows(create_tagged_upsert(1, Value::Null));
        let (result, other) = join(write_with_client(node, answer_count, 1), other).await;
        other.unwrap();
        assert_eq!(result.ok(), expected);
    }
}

/// The rows of an unread request are unknown.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the disjoint write waited")]
async fn disjoint_write_does_not_wait_for_a_pipeline() {
    let node = TestNode::start_owner().await;
    let now = node.runtime.now();
    let arrival = WriteArrival::new(now);
    let _unread = node.engine.register_write(&node.name, arrival, WriteFraming::Placeholder);
    let write = write_in_order(&node, create_tagged_upsert(1, Value::Null), 0);
    timeout(Duration::from_secs(1), write).await.expect("the disjoint write waited").unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_swap_does_not_hide_the_write_of_another_owner_with_its_version() {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } => Err(BackendError::Unknown("connection reset".into())),
        _ => objects.apply_request(request),
    });
    write_in_order(&node, create_write(2), 0).await.unwrap_err();
    node.revoke_lease();
    sleep_seconds(40).await;
    node.store.set_handler(|objects, request| objects.apply_request(request));

    let older = register_write(&node, 1);
    let other_owner = node.start_peer(create_config()).activate().await;
    other_owner.write_rows(create_write(1)).await.unwrap();
    other_owner.revoke_lease();
    let node = node.activate().await;
    let options = WriteOptions { position: Some(older.get_position()), ..node.create_options() };
    let result = node.engine.write_rows(&node.name, create_write(1), options).await;
    assert!(matches!(result, Err(EngineError::WriteSuperseded(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn overlapping_writes_with_stale_preparations_share_swaps() {
    for follows_deletion in [false, true] {
        let node = &TestNode::start_owner().await;
        write_in_order(node, create_tagged_upsert(1, Value::Int(0)), 0).await.unwrap();
        let delete = async {
            if follows_deletion {
                let registration = register_write(node, 0);
                let position = Some(registration.get_position());
                let options = WriteOptions { position, ..node.create_options() };
                node.engine.delete_namespace(&node.name, options).await.unwrap();
            }
        };
        let write = |index| {
            let name = if follows_deletion { "tag".into() } else { format!("attribute{index}") };
            let upserts = vec![create_row(1, &name, Value::Int(index))];
            write_in_order(node, WriteRequest { upserts, ..Default::default() }, 0)
        };
        let ((), versions) = join(delete, try_join_all((0..200).map(write))).await;
        let versions = versions.unwrap();
        assert!(versions.is_sorted() && versions[199] <= 10, "{versions:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unparsed_write_follows_a_forgotten_write_only_if_they_are_disjoint() {
    let node = TestNode::start_owner().await;
    let create_write = |id| create_tagged_upsert(id, Value::Null);
    write_in_order(&node, create_write(0), 0).await.unwrap();
    let [overlapping, disjoint] = [(); 2].map(|()| register_write(&node, 0));
    write_in_order(&node, create_write(1), 0).await.unwrap();
    // The next write evicts the previous one by its age, as a large write set does by its size.
    sleep_seconds(46).await;
    write_in_order(&node, create_write(2), 0).await.unwrap();

    let resume_write = |registration: &OrderRegistration, id| {
        let position = Some(registration.get_position());
        let options = WriteOptions { position, ..node.create_options() };
        node.engine.write_rows(&node.name, create_write(id), options)
    };
    assert!(matches!(resume_write(&overlapping, 1).await, Err(EngineError::WriteSuperseded(_))));
    resume_write(&disjoint, 3).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn copies_that_wait_for_an_earlier_copy_leave_it_a_permit() {
    let source = &TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let node = &source.select_namespace("copy");
    let registrations = Vec::from_iter((0..100).map(|_| register_write(node, 0)));
    let copies = registrations.into_iter().enumerate().map(async |(index, registration)| {
        if index == 0 {
            sleep_seconds(1).await;
        }
        let position = Some(registration.get_position());
        let options = WriteOptions { position, ..node.create_options() };
        node.engine.clone_namespace(&source.name, &node.name, CloneMode::Copy, options).await
    });
    let mut results = join_all(copies).await.into_iter();
    results.next().unwrap().unwrap();
    assert!(results.all(|result| matches!(result, Err(EngineError::InvalidRequest(_)))));
}

#[tokio::test(start_paused = true)]
async fn copies_behind_deletions_wait_for_bandwidth_and_succeed() {
    let source = &TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    *source.store.copy_duration.lock() = Duration::from_millis(200);
    let copies = (0..100).map(async |index| {
        let node = &source.select_namespace(&format!("copy-{index}"));
        node.write_rows(create_upsert(0..1)).await?;
        let delete_row = {
            let registration = register_write(node, 0);
            async move {
                sleep_seconds(1).await;
                let position = Some(registration.get_position());
                let options = WriteOptions { position, ..node.create_options() };
                node.engine.write_rows(&node.name, create_delete(0..1), options).await
            }
        };
        let registration = register_write(node, 0);
        let position = Some(registration.get_position());
        let options = WriteOptions { position, ..node.create_options() };
        let copy = node.engine.clone_namespace(&source.name, &node.name, CloneMode::Copy, options);
        tokio::try_join!(delete_row, copy)
    });
    for (_, copy) in try_join_all(copies).await.unwrap() {
        assert_eq!(copy.row_counts.upserted, 300);
    }
}

#[tokio::test(start_paused = true)]
async fn stale_writes_leave_their_memory_to_earlier_ones() {
    let node = &TestNode::start_owner().await;
    write_in_order(node, create_tagged_upsert(1, Value::Int(0)), 0).await.unwrap();
    let budget = Arc::new(Semaphore::new(1));
    let write = async |index: u64, mut preparation| -> Result<u64> {
        let registration = register_write(node, 0);
        let position = Some(registration.get_position());
        let options = &WriteOptions { position, ..node.create_options() };
        loop {
            // Writes that return together reach `budget` in reverse order.
            node.runtime.sleep(Duration::from_millis(10 - index)).await;
            let permit = budget.clone().acquire_owned().await.unwrap();
            let upserts = vec![create_row(1, &format!("attribute{index}"), Value::Int(0))];
            let request = WriteRequest { upserts, ..Default::default() };
            match node
                .engine
                .attempt_write(&node.name, request, options, preparation, permit)
                .await?
            {
                Some(outcome) => return Ok(outcome.snapshot_version),
                None => preparation = Preparation::Serial,
            }
        }
    };
    // `Serial` stands for writes whose predecessor has become stale a second time.
    for preparation in [Preparation::Concurrent, Preparation::Serial] {
        let writes = (0..4).map(|index| write(index, preparation));
        assert!(try_join_all(writes).await.unwrap().is_sorted());
    }
}
