//! Damage that no checksum shows.

use super::*;

#[tokio::test(start_paused = true)]
async fn verification_names_what_the_backup_lacks_before_its_reported_time() {
    let fixture = Fixture::start().await;
    let [lost, outdated, pending] =
        ["lost", "outdated", "pending"].map(|name| fixture.node.select_namespace(name));
    for node in [&lost, &outdated] {
        node.write_rows(create_upsert(0..10)).await.unwrap();
    }
    fixture.wait_for_backup().await;
    let key = keys::get_head_key("outdated");
    let earlier_copy = fixture.backup.objects.get_object(&key);
    outdated.write_rows(create_upsert(10..20)).await.unwrap();
    sleep_seconds(300).await;
    replace_object(&fixture.backup, &key, earlier_copy);
    for key in fixture.backup.objects.list_keys().iter().filter(|key| key.contains("/lost")) {
        replace_object(&fixture.backup, key, None);
    }
    fixture.refuse_head(&pending);
    pending.write_rows(create_upsert(0..10)).await.unwrap();
    let expected = [("lost", DamageKind::Missing), ("outdated", DamageKind::Incomplete)];
    let expected = expected.map(|(name, kind)| (name.into(), kind, false));
    assert_eq!(fixture.verify_store(true, false).await, expected);
}

#[tokio::test(start_paused = true)]
async fn verification_repairs_a_record_that_another_one_has_replaced() {
    let fixture = Fixture::start_with_restore_points().await;
    let node = &fixture.node;
    for request in [create_upsert(0..1000), create_delete(0..500), create_delete(500..800)] {
        node.write_rows(request).await.unwrap();
    }
    fixture.wait_for_backup().await;
    let mut record_keys = list_objects(&node.store);
    record_keys.retain(|key| key.contains("checkpoints-"));
    replace_object(&node.store, &record_keys[0], node.store.objects.get_object(&record_keys[1]));
    let expected = [("repository".into(), DamageKind::Corrupt, true)];
    assert_eq!(fixture.verify_store(false, true).await, expected);
    assert_eq!(fixture.verify_store(false, false).await, []);
}

#[tokio::test(start_paused = true)]
async fn restore_point_with_a_corrupt_object_does_not_stop_the_backup() {
    let fixture = Fixture::start_with_restore_points().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    node.write_rows(create_upsert(10..3000)).await.unwrap();
    list_objects(&node.store).iter().for_each(|key| flip_bit(&node.store, key));
    fixture.restore_from_backup(node, node).await.unwrap();
    node.write_rows(create_upsert(10..15)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..15).await;
}

#[tokio::test(start_paused = true)]
async fn backup_copies_an_object_that_was_put_back_once_it_is_live() {
    let fixture = Fixture::start_with_restore_points().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    let version = node.write_rows(create_upsert(10..3000)).await.unwrap().snapshot_version;
    let key = list_objects(&node.store).remove(0);
    let object = node.store.objects.get_object(&key);
    replace_object(&node.store, &key, None);
    fixture.restore_from_backup(node, node).await.unwrap();
    fixture.wait_for_backup().await;
    replace_object(&node.store, &key, object);
    let selector = SnapshotSelector::Version(version);
    node.engine.restore_namespace(&node.name, selector, node.create_options()).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_replaces_a_corrupt_or_misplaced_head_of_the_backup() {
    for is_misplaced in [false, true] {
        let fixture = Fixture::start().await;
        StoreClock::install(&fixture.backup, &fixture.node.runtime);
        for name in ["repository", "other"] {
            fixture.node.select_namespace(name).write_rows(create_upsert(0..1)).await.unwrap();
        }
        sleep_seconds(300).await;
        let other = fixture.backup.objects.get_object(&keys::get_head_key("other"));
        let body = other.filter(|_| is_misplaced).unwrap_or("damaged".into());
        replace_object(&fixture.backup, &keys::get_head_key("repository"), Some(body));
        sweep_and_collect(&[&fixture.node]).await;
        fixture.assert_copy_ids(0..1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_omits_no_object_of_a_restore_point_whose_responses_are_damaged() {
    let fixture = Fixture::start_with_restore_points().await;
    let node = &fixture.node;
    fixture.wait_for_backup().await;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.delete_namespace().await.unwrap();
    let (runtime, ends_at) = (node.runtime.clone(), node.runtime.now() + Duration::from_secs(30));
    node.store.set_handler(move |objects, request| {
        let is_damaged = runtime.now() < ends_at
            && request.key.contains("/repository/")
            && !request.key.ends_with("/head");
        let mut response = objects.apply_request(request)?;
        if let Response::Object { bytes, .. } = &mut response
            && is_damaged
        {
            *bytes = [&[!bytes[0]], &bytes[1..]].concat().into();
        }
        Ok(response)
    });
    sleep_seconds(100).await;
    assert_eq!(list_objects(&fixture.backup), list_objects(&node.store));
}
