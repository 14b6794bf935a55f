//! Patches of more rows than fit the memory or the deadline.

use async_trait::async_trait;
use coldtier_engine::{
    ClientProof, EngineConfig, EngineError, OwnershipError, WriteArrival, WriteFraming,
    WriteOptions, WriteOrigin,
};
use coldtier_runtime::SystemPlatform;

use super::*;

#[tokio::test(start_paused = true)]
async fn partial_patch_makes_progress_if_its_build_is_too_slow() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..300, 40_000)).await.unwrap();
    let request = WriteRequest { patch_by_filter_allow_partial: true, ..create_tag_patch() };
    let mut patched_count = 0;
    // The filter also matches the rows that earlier requests have patched.
    while patched_count < 300 {
        let mut is_too_large = patched_count < 50;
        fixture.select_slow_functions(move |class| {
            class == BlockingClass::Bulk && std::mem::take(&mut is_too_large)
        });
        let outcome = fixture.write_rows(node, request.clone()).await.unwrap();
        let previous_count = std::mem::replace(&mut patched_count, count_patched_rows(node).await);
        assert!(patched_count > previous_count);
        assert_eq!(outcome.row_counts.has_remaining, patched_count < 300);
    }
}

#[tokio::test(start_paused = true)]
async fn partial_patch_rewrites_no_row_that_already_has_its_values() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_large_rows(0..300, 1000)).await.unwrap();
    let request = WriteRequest { patch_by_filter_allow_partial: true, ..create_tag_patch() };
    node.write_rows(request.clone()).await.unwrap();
    let keys = node.store.list_segment_keys();
    assert_eq!(node.write_rows(request).await.unwrap().row_counts.patched, 300);
    assert_eq!(node.store.list_segment_keys(), keys);
}

#[tokio::test]
async fn large_patch_commits_with_a_working_or_a_failed_scratch_disk() {
    let directory = tempfile::tempdir().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    for path in [directory.path().to_owned(), file.path().join("missing")] {
        let mut node = TestNode::start_owner().await;
        node.runtime = Runtime::new(SystemPlatform::start(CORE_COUNT).unwrap());
        let config = EngineConfig { scratch_directory: Some(path), ..create_config() };
        let node = node.start_peer(config).activate().await;
        // The first patch is built inside its commit, and the second before it.
        let patch_rows = |row_count| [create_large_rows(0..row_count, 40_000), create_tag_patch()];
        for request in [patch_rows(300), patch_rows(2000)].concat() {
            let mut options = node.create_options();
            options.deadline = options.deadline + Duration::from_secs(300);
            node.engine.write_rows(&node.name, request, options).await.unwrap();
        }
        assert_eq!(count_patched_rows(&node.fail_over().await).await, 2000);
    }
}

struct WaitingClient;

#[async_trait]
impl WriteOrigin for WaitingClient {
    async fn confirm_client(&self) -> Result<Option<ClientProof>, OwnershipError> {
        Ok(Some(ClientProof::Nonce))
    }

    async fn extend_deadline(&self, _: Duration) -> bool {
        true
    }
}

#[tokio::test(start_paused = true)]
async fn slow_complete_patch_commits_on_top_of_the_writes_during_its_build() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    let mut is_first = true;
    fixture.select_slow_functions(move |class| {
        class == BlockingClass::Bulk && std::mem::take(&mut is_first)
    });
    let mut request = WriteRequest { return_affected_ids: true, ..create_tag_patch() };
    // The filter's patch precedes the condition, which holds only for row 11.
    request.patches = [10, 11].map(|id| create_row(id, "tag", Value::Int(2))).into();
    let is_row = Predicate::Compare(Comparison::Eq, Value::Uint(11));
    request.conditions.patch = Some(Filter::Attribute("id".into(), is_row));
    let now = node.runtime.now();
    let arrival = WriteArrival::new(now);
    let registration = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
    registration.set_origin(Arc::new(WaitingClient));
    let position = Some(registration.get_position());
    let options = WriteOptions { position, ..node.create_options() };
    let write_others = async {
        sleep_seconds(5).await;
        for request in [create_delete(0..3), create_large_rows(999..1001, 10)] {
            let write = fixture.write_rows(node, request);
            tokio::time::timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
        }
        // A write with a position waits for the patch, whose rows it could change.
        let now = node.runtime.now();
        let arrival = WriteArrival::new(now);
        let registration = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
        let position = Some(registration.get_position());
        let options = WriteOptions { position, ..node.create_options() };
        let result = node.engine.write_rows(&node.name, create_large_rows(5..6, 10), options).await;
        assert!(matches!(result, Err(EngineError::CommitQueueFull(_))), "{result:?}");
    };
    let (outcome, ()) =
        tokio::join!(node.engine.write_rows(&node.name, request, options), write_others);
    let outcome = outcome.unwrap();
    assert!(node.runtime.now() - now >= SLOW_FUNCTION_DURATION);
    assert_eq!((outcome.row_counts.patched, outcome.affected_ids.patched.len()), (998, 998));
    let node = node.fail_over().await;
    assert_eq!(node.get_metadata().await.row_count, 998);
    assert_eq!(count_patched_rows(&node).await, 997);
    let is_replaced = Predicate::Compare(Comparison::Eq, Value::Uint(999));
    let filter = Some(Filter::Attribute("id".into(), is_replaced));
    let query = create_query(create_id_ranking(), filter, &["content"]);
    let rows = node.query_rows(query, Default::default()).await.unwrap().0;
    assert_eq!(rows[0].attributes, [("content".into(), Value::String("x".repeat(10)))]);
}

#[tokio::test(start_paused = true)]
async fn slow_complete_patch_commits_after_a_new_attribute() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    let mut is_first = true;
    fixture.select_slow_functions(move |class| {
        class == BlockingClass::Bulk && std::mem::take(&mut is_first)
    });
    let add_attribute = async {
        sleep_seconds(5).await;
        let upserts = vec![create_row(1000, "added", Value::Int(1))];
        node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    };
    tokio::join!(write_in_order(node, create_tag_patch()), add_attribute).0.unwrap();
    assert_eq!(count_patched_rows(node).await, 1001);
}

/// The rows are compressed, so each patch learns only from reading them that it needs half of the memory.
#[tokio::test(start_paused = true)]
async fn large_patch_that_has_read_rows_waits_for_memory_until_its_deadline() {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    source.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    let nodes = Vec::from_iter((0..3).map(|i| source.select_namespace(&format!("branch-{i}"))));
    for node in &nodes {
        node.clone_namespace(source, coldtier_engine::CloneMode::Branch).await.unwrap();
    }
    let mut slow_builds = 0..2;
    fixture.select_slow_functions(move |class| {
        class == BlockingClass::Bulk && slow_builds.next().is_some()
    });
    let patches = (0..).zip(&nodes).map(async |(tenant, node): (u64, _)| {
        let ticket = fixture.admission.issue_ticket(tenant, RequestKind::Write, Duration::ZERO);
        ticket.run_handler(write_in_order(node, create_tag_patch())).await?
    });
    for result in futures::future::join_all(patches).await {
        assert_eq!(result.unwrap().row_counts.patched, 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn large_patch_does_not_block_its_namespace_until_it_gets_memory() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    let mut is_first = true;
    fixture.select_slow_functions(move |class| {
        class == BlockingClass::Bulk && std::mem::take(&mut is_first)
    });
    let write_others = async {
        // The commit of the patch must rewrite these rows, and other tenants hold the memory for that.
        sleep_seconds(5).await;
        node.write_rows(create_large_rows(1000..1020, 80_000)).await.unwrap();
        let issue_ticket = |tenant: u64| {
            fixture.admission.issue_ticket(tenant, RequestKind::Write, Duration::ZERO)
        };
        let tickets = Vec::from_iter((1..=12).map(issue_ticket));
        for ticket in &tickets {
            ticket.reserve_result_memory(8 << 20).await.unwrap();
        }
        tokio::time::sleep(SLOW_FUNCTION_DURATION).await;
        fixture.write_rows(node, create_delete(0..1)).await.unwrap();
        sleep_seconds(10).await;
    };
    let ticket = fixture.admission.issue_ticket(0, RequestKind::Write, Duration::ZERO);
    let patch = ticket.run_handler(write_in_order(node, create_tag_patch()));
    tokio::join!(patch, write_others).0.unwrap().unwrap();
    assert_eq!(count_patched_rows(node).await, 1019);
}

async fn write_in_order(node: &TestNode, request: WriteRequest) -> Result<WriteOutcome> {
    let now = node.runtime.now();
    let arrival = WriteArrival::new(now);
    let registration = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
    registration.set_origin(Arc::new(WaitingClient));
    let position = Some(registration.get_position());
    let options = WriteOptions { position, ..node.create_options() };
    node.engine.write_rows(&node.name, request, options).await
}

#[tokio::test(start_paused = true)]
async fn new_attributes_do_not_starve_a_slow_complete_patch() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    let add_attributes = async {
        for index in 0..10 {
            let mut is_first = true;
            fixture.select_slow_functions(move |class| {
                class == BlockingClass::Bulk && std::mem::take(&mut is_first)
            });
            sleep_seconds(20).await;
            let declared_type = Some(DeclaredType::Scalar(ScalarType::String));
            let change = AttributeChange { declared_type, ..Default::default() };
            let schema = [(format!("added_{index}"), change)].into();
            let result = write_in_order(node, WriteRequest { schema, ..Default::default() }).await;
            assert!(matches!(result, Ok(_) | Err(EngineError::CommitQueueFull(_))), "{result:?}");
        }
    };
    tokio::select! {
        result = write_in_order(node, create_tag_patch()) => drop(result.unwrap()),
        () = add_attributes => panic!("the patch was built again after each new attribute"),
    }
    assert_eq!(count_patched_rows(node).await, 1000);
}

#[tokio::test(start_paused = true)]
async fn slow_complete_patch_commits_after_a_merge_of_its_rows() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    for first_id in (0..1200).step_by(400) {
        node.write_rows(create_large_rows(first_id..first_id + 400, 80_000)).await.unwrap();
    }
    let mut is_first = true;
    fixture.select_slow_functions(move |class| {
        class == BlockingClass::Bulk && std::mem::take(&mut is_first)
    });
    let merge = async {
        sleep_seconds(1).await;
        let keys = node.store.list_segment_keys();
        node.write_rows(create_delete(0..300)).await.unwrap();
        sleep_seconds(50).await;
        assert_ne!(node.store.list_segment_keys(), keys, "no merge ran during the build");
    };
    tokio::join!(write_in_order(node, create_tag_patch()), merge).0.unwrap();
    assert_eq!(count_patched_rows(node).await, 900);
}

#[tokio::test(start_paused = true)]
async fn running_large_patch_stores_no_purged_row() {
    for is_namespace_deleted in [false, true] {
        let fixture = Fixture::start().await;
        let node = &fixture.node;
        // Random bytes, which no compression changes.
        let secret = Vec::from_iter((0..200_000).map(|_| node.runtime.generate_u64() as u8));
        let is_secret_stored = || {
            let store = &node.store.objects;
            let mut objects = store.list_keys().into_iter().filter_map(|k| store.get_object(&k));
            objects.any(|bytes| bytes.windows(16).any(|window| window == &secret[100_000..][..16]))
        };
        node.write_rows(create_large_rows(1..1000, 80_000)).await.unwrap();
        let mut request = create_large_rows(0..1, 10);
        request.upserts[0].attributes.push(("secret".into(), Value::Bytes(secret.clone())));
        node.write_rows(request).await.unwrap();
        sleep_seconds(10).await;
        assert!(is_secret_stored());
        let mut is_first = true;
        fixture.select_slow_functions(move |class| {
            class == BlockingClass::Bulk && std::mem::take(&mut is_first)
        });
        let mut options = node.create_options();
        options.deadline = options.deadline + Duration::from_secs(300);
        let started_at = node.runtime.now();
        let patch = async {
            let result = node.engine.write_rows(&node.name, create_tag_patch(), options).await;
            (result, node.runtime.now())
        };
        let purge = async {
            sleep_seconds(5).await;
            if is_namespace_deleted {
                node.delete_namespace().await.unwrap();
            } else {
                node.write_rows(create_delete(0..1)).await.unwrap();
            }
            node.engine.purge_namespace(&node.name).await.unwrap();
            assert!(!is_secret_stored());
            node.runtime.now()
        };
        let ((result, patch_ended_at), purged_at) = tokio::join!(patch, purge);
        assert!(!is_secret_stored(), "the patch has stored the purged row");
        if is_namespace_deleted {
            assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
            assert!(patch_ended_at <= purged_at && purged_at - started_at < SLOW_FUNCTION_DURATION);
        } else {
            assert_eq!(result.unwrap().row_counts.patched, 999);
            assert_eq!(count_patched_rows(&node.fail_over().await).await, 999);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_of_a_partial_patch_continue_a_slow_search_for_changed_rows() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    // No index compares an array.
    let create_tags = |tag| Value::Array(vec![Value::Int(tag)]);
    let create_tagged_row = |id| create_row(id, "tags", create_tags((id < 159_990).into()));
    let upserts = (0..160_000).map(create_tagged_row).collect();
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    let request = WriteRequest {
        patch_by_filter: Some((create_all_rows_filter(), vec![("tags".into(), create_tags(1))])),
        patch_by_filter_allow_partial: true,
        ..Default::default()
    };
    // Each call has time for one batch of 50,000 rows.
    for has_remaining in [true, true, true, false] {
        let mut is_first = true;
        fixture.select_slow_functions(move |class| {
            class == BlockingClass::WriteScan && std::mem::take(&mut is_first)
        });
        let mut options = node.create_options();
        options.deadline = options.deadline + SLOW_FUNCTION_DURATION;
        let outcome = node.engine.write_rows(&node.name, request.clone(), options).await.unwrap();
        assert_eq!(outcome.row_counts.has_remaining, has_remaining);
    }
    let filter = Filter::Attribute("tags".into(), Predicate::In(vec![Value::Int(0)]));
    let query = create_query(create_id_ranking(), Some(filter), &[]);
    assert_eq!(node.query_rows(query, Default::default()).await.unwrap().0.len(), 0);
}

/// A known issue: a patch that builds outside the commit extends its deadline.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the patch outlasted its deadline")]
async fn slow_complete_patch_is_answered_by_its_deadline() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..1000, 80_000)).await.unwrap();
    sleep_seconds(10).await;
    fixture.select_slow_functions(|class| class == BlockingClass::Bulk);
    let patch = write_in_order(node, create_tag_patch());
    let result = tokio::time::timeout(Duration::from_secs(11), patch).await;
    assert!(result.is_ok(), "the patch outlasted its deadline");
}
