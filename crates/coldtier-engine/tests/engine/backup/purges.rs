//! Purges of shared objects reach the backup, whatever happens to other namespaces.

use super::*;

/// Returns a fixture in which only the deleted `repository` uses the segment of a purged source.
async fn start_with_last_branch() -> Fixture {
    let fixture = Fixture::start().await;
    let source = fixture.node.select_namespace("source");
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.node.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    fixture.wait_for_backup().await;
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    fixture.node.delete_namespace().await.unwrap();
    assert_eq!(list_objects(&fixture.backup).len(), 1);
    fixture
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_branch_erases_a_shared_segment_whose_deletion_a_restart_has_lost() {
    for is_purged in [true, false] {
        let mut fixture = start_with_last_branch().await;
        *fixture.backup.is_unreachable.lock() = true;
        match is_purged {
            true => {
                drop(fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap_err())
            }
            false => sleep_seconds(400).await,
        }
        assert_eq!(list_objects(&fixture.node.store), Vec::<String>::new());
        fixture.fail_over().await;
        *fixture.backup.is_unreachable.lock() = false;
        fixture.wait_for_backup().await;
        fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new(), "{is_purged}");
        assert!(!fixture.node.store.objects.list_keys().iter().any(|key| key.contains("origins")));
    }
}

#[tokio::test(start_paused = true)]
async fn failing_namespace_delays_no_purge_and_no_sweep_of_another() {
    for is_purged in [true, false] {
        let mut fixture = start_with_last_branch().await;
        let failing = fixture.node.select_namespace("failing");
        fixture.refuse_head(&failing);
        failing.write_rows(create_upsert(0..1)).await.unwrap();
        drop(failing);
        if is_purged {
            fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
        } else {
            *fixture.backup.is_unreachable.lock() = true;
            sleep_seconds(400).await;
            fixture.fail_over().await;
            *fixture.backup.is_unreachable.lock() = false;
            sweep_and_collect(&[&fixture.node.select_namespace("source")]).await;
        }
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new(), "{is_purged}");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_the_first_round_of_a_node() {
    let backup_store = Some(BackupStore(vec![Arc::<TestStore>::default()]));
    let config = EngineConfig { backup_store, ..create_config() };
    let node = TestNode::start(Arc::default(), Runtime::new(VirtualPlatform::new(0)), config, None);
    node.set_write_version(FormatVersion::V3);
    let node = node.activate().await;
    node.set_write_version(FormatVersion::LATEST);
    node.write_rows(create_upsert(0..10)).await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn purge_of_lost_commits_succeeds_only_after_the_search_for_their_branches() {
    let mut fixture = Fixture::start().await;
    let [node, branch] = ["repository", "branch"].map(|name| fixture.node.select_namespace(name));
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let lost_writes = async {
        node.write_rows(create_upsert(1..3000)).await.unwrap();
        branch.clone_namespace(&node, CloneMode::Branch).await.unwrap();
        branch.delete_namespace().await.unwrap();
        branch.engine.purge_namespace(&branch.name).await.unwrap();
    };
    fixture.roll_back_head(&node, lost_writes).await;
    list_objects(&node.store).iter().for_each(|key| replace_object(&node.store, key, None));
    fixture.node.delete_namespace().await.unwrap();
    let purge_namespace = || fixture.node.engine.purge_namespace(&node.name);
    if purge_namespace().await.is_err() {
        purge_namespace().await.unwrap();
    }
    assert_eq!(list_objects(&fixture.backup), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn purge_erases_the_segment_of_a_branch_that_lived_within_one_outage_of_the_backup() {
    let mut fixture = Fixture::start().await;
    let source = fixture.node.select_namespace("source");
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.refuse_head(&fixture.node);
    fixture.node.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    drop(source);
    *fixture.backup.is_unreachable.lock() = true;
    fixture.node.delete_namespace().await.unwrap();
    sleep_seconds(400).await;
    fixture.fail_over().await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    *fixture.backup.is_unreachable.lock() = false;
    fixture.wait_for_backup().await;
    fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    assert!(list_objects(&fixture.backup).is_empty(), "the purge has left a shared segment");
}

/// Returns a fixture that has restarted while more namespaces fail than the state names.
async fn start_with_many_failures() -> Fixture {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.backup.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.contains("/failing-") => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    for index in 0..20 {
        let failing = fixture.node.select_namespace(&format!("failing-{index}"));
        failing.write_rows(create_upsert(0..1)).await.unwrap();
    }
    sleep_seconds(30).await;
    fixture.fail_over().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn sweep_repairs_the_backup_while_many_namespaces_fail() {
    let fixture = start_with_many_failures().await;
    replace_object(&fixture.backup, &list_objects(&fixture.backup)[0], None);
    sweep_and_collect(&[&fixture.node]).await;
    fixture.assert_copy_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_erases_an_orphan_of_the_backup_while_many_namespaces_fail() {
    let fixture = start_with_many_failures().await;
    let key = keys::get_object_key("repository", &format!("0-{:032x}", 1));
    replace_object(&fixture.backup, &key, Some("orphan".into()));
    sweep_and_collect(&[&fixture.node]).await;
    assert!(fixture.backup.objects.get_object(&key).is_none(), "the sweep has left an orphan");
}
