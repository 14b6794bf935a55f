//! A new owner finds a head that has gone missing before the copy of its last commit.

use super::*;

/// Removes the head after `commit`, which the backup lacks, and asserts that a new owner names it.
async fn assert_status_names_missing_head(mut fixture: Fixture, commit: impl Future) {
    fixture.refuse_head(&fixture.node);
    commit.await;
    fixture.node.revoke_lease();
    replace_object(&fixture.node.store, &keys::get_head_key("repository"), None);
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    for _ in 0..2 {
        fixture.fail_over().await;
        fixture.wait_for_backup().await;
        sleep_seconds(60).await;
        let status = fixture.get_status();
        assert!(status.failures.iter().any(|(name, _)| *name == fixture.node.name), "{status:?}");
    }
}

async fn start_with_copied_rows() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn new_owner_names_a_missing_head_with_or_without_a_copy() {
    for fixture in [start_with_copied_rows().await, Fixture::start().await] {
        let node = fixture.node.clone();
        assert_status_names_missing_head(fixture, node.write_rows(create_upsert(1..2))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_owner_names_a_missing_tombstone() {
    let fixture = start_with_copied_rows().await;
    let node = fixture.node.clone();
    assert_status_names_missing_head(fixture, node.delete_namespace()).await;
}

/// Stores more pending markers than a new owner lists.
fn store_many_markers(store: &TestStore) {
    for index in 0..4000 {
        replace_object(store, &format!("x0/a{index}!0"), Some("8 bytes.".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn new_owner_in_a_large_store_names_a_missing_head_with_a_copy_or_a_segment() {
    for (fixture, ids) in
        [(start_with_copied_rows().await, 1..2), (Fixture::start().await, 0..3000)]
    {
        let node = fixture.node.clone();
        store_many_markers(&node.store);
        assert_status_names_missing_head(fixture, node.write_rows(create_upsert(ids))).await;
    }
}

/// Only its marker remains.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "failures: []")]
async fn new_owner_in_a_large_store_names_a_missing_head_without_a_copy_or_a_segment() {
    let fixture = Fixture::start().await;
    let node = fixture.node.clone();
    store_many_markers(&node.store);
    assert_status_names_missing_head(fixture, node.write_rows(create_upsert(0..1))).await;
}

/// The store is then in a state from before the write.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the status omits the namespace")]
async fn new_owner_names_a_head_that_is_rolled_back_to_its_copy() {
    let mut fixture = start_with_copied_rows().await;
    let key = keys::get_head_key("repository");
    let copied_head = fixture.node.store.objects.get_object(&key);
    fixture.node.write_rows(create_upsert(1..2)).await.unwrap();
    replace_object(&fixture.node.store, &key, copied_head);
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    assert!(!fixture.get_status().failures.is_empty(), "the status omits the namespace");
}
