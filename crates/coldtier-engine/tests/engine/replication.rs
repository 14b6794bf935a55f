//! Heads that pass between nodes.

mod forked_heads;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_engine::{Consistency, HeadVersion};
use coldtier_runtime::{BlockingClass, Instant, Platform, Runtime, TaskClass, VirtualPlatform};
use coldtier_storage::DiskCacheConfig;
use futures::future::{BoxFuture, FutureExt};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn replica_gets_heads_and_flushed_segments_without_storage() {
    let owner = TestNode::start_owner().await;
    let replica = owner.start_peer(create_config());
    for end in [10, 500, 510] {
        owner.write_rows(create_upsert(0..end)).await.unwrap();
        sleep_seconds(10).await;
        let request = replica.engine.create_head_request(&replica.name);
        let known = request.get_known_version();
        let update = owner.engine.export_current_head(&owner.name, &known).await.unwrap();
        owner.store.take_requests();
        let confirmed_sequence = Some(request.apply_update(update).await.unwrap());
        let ids = replica.query_ids(Consistency { confirmed_sequence, ..Default::default() }).await;
        assert_eq!(ids.unwrap(), Vec::from_iter(0..end));
        assert_eq!(owner.store.take_requests().len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_update_does_not_replace_a_newer_head() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.fail_over().await;
    let request = second.engine.create_head_request(&second.name);
    let known = request.get_known_version();
    let update = first.engine.export_current_head(&first.name, &known).await.unwrap();
    second.write_rows(create_upsert(0..2)).await.unwrap();
    second.engine.drop_caches().await;
    request.apply_update(update).await.unwrap();
    second.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn previous_owner_exports_only_a_head_of_its_term() {
    let node = TestNode::start_owner().await;
    let activated_at = node.get_activation_time();
    sleep_seconds(1).await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let known = HeadVersion::default();
    assert!(node.engine.export_term_head(&node.name, &known, activated_at).is_some());
    assert!(node.engine.export_term_head(&node.name, &known, node.runtime.now()).is_none());
}

#[tokio::test(start_paused = true)]
async fn new_owner_inherits_only_until_its_first_commit() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.start_peer(create_config());
    second.engine.preload_namespace(&second.name).await.unwrap();
    sleep_seconds(1).await;
    first.revoke_lease();
    let second = second.activate().await;
    let activates_at = second.get_activation_time();
    let can_inherit = || second.engine.create_head_request(&second.name).can_inherit(activates_at);
    assert!(can_inherit());
    second.write_rows(create_upsert(0..2)).await.unwrap();
    assert!(!can_inherit());
    second.engine.drop_caches().await;
    assert!(!can_inherit());
}

#[tokio::test(start_paused = true)]
async fn replaced_object_leaves_the_memory_of_a_replica_after_one_second() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..2000)).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let replica = owner.start_peer_with_disk(directory.path());
    replica.engine.preload_namespace(&replica.name).await.unwrap();
    let mut working_set = replica.engine.create_working_set(&replica.name);
    assert_eq!(working_set.load_head_objects(&[]), 0);
    let loaded_bytes = replica.engine.get_cached_bytes();

    owner.write_rows(create_delete(0..2000)).await.unwrap();
    replica.assert_ids([]).await;
    for (delay_seconds, is_cached) in [(0, true), (2, false)] {
        sleep_seconds(delay_seconds).await;
        working_set.load_head_objects(&[]);
        assert_eq!(replica.engine.get_cached_bytes() > loaded_bytes / 2, is_cached);
    }
}

#[tokio::test(start_paused = true)]
async fn first_head_counts_as_loaded_while_newer_objects_are_missing() {
    let owner = TestNode::start_owner().await;
    let replica = owner.start_peer(create_config());
    let mut working_set = replica.engine.create_working_set(&replica.name);
    for (ids, is_loaded) in [(0..2000, false), (2000..4000, true)] {
        owner.write_rows(create_upsert(ids)).await.unwrap();
        replica.engine.confirm_head(&replica.name).await.unwrap();
        assert!(working_set.load_head_objects(&[]) > 0);
        assert_eq!(working_set.has_loaded_first_head(), is_loaded);
        sleep_seconds(1).await;
    }
}

/// Delays the next blocking function by one second whenever the flag is set.
struct DelayingPlatform(VirtualPlatform, Arc<AtomicBool>);

impl Platform for DelayingPlatform {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.0.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    fn generate_random(&self) -> u64 {
        self.0.generate_random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.0.spawn(class, task);
    }

    fn spawn_blocking(&self, _: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        match self.1.swap(false, Ordering::Relaxed) {
            true => self.spawn(TaskClass::Normal, sleep_seconds(1).map(|()| function()).boxed()),
            false => function(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn working_set_that_follows_a_cache_loss_counts_no_dropped_block_as_loaded() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..2000)).await.unwrap();
    let (directory, is_delayed) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let runtime = Runtime::new(DelayingPlatform(VirtualPlatform::new(1), is_delayed.clone()));
    let disk = DiskCacheConfig { directory: directory.path().into(), capacity: 64 << 20 };
    let replica = TestNode::start(owner.store.clone(), runtime, create_config(), Some(disk));
    replica.engine.preload_namespace(&replica.name).await.unwrap();
    sleep_seconds(1).await;

    let earlier_set = replica.engine.create_working_set(&replica.name);
    let reload_objects = async {
        while !earlier_set.is_invalidated() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut working_set = replica.engine.create_working_set(&replica.name);
        replica.engine.confirm_head(&replica.name).await.unwrap();
        while working_set.load_head_objects(&[]) > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    is_delayed.store(true, Ordering::Relaxed);
    tokio::join!(biased; replica.engine.drop_caches(), reload_objects);
    owner.store.take_requests();
    assert_eq!(replica.query_ids(EVENTUAL).await.unwrap().len(), 2000);
    assert_eq!(owner.store.take_requests().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn namespaces_with_only_cold_queries_are_not_handed_over() {
    let owner = TestNode::start_owner().await;
    let nodes = Vec::from_iter((0..20).map(|index| owner.select_namespace(&format!("n{index}"))));
    for node in &nodes {
        node.write_rows(create_upsert(0..500)).await.unwrap();
    }
    sleep_seconds(300).await;
    owner.engine.drop_caches().await;
    // A busy node loads nothing after a single query.
    futures::future::join_all(nodes.iter().map(|node| node.assert_ids(0..500))).await;
    sleep_seconds(5).await;
    assert_eq!(owner.engine.list_active_namespaces().len(), 0);
    nodes[3].assert_ids(0..500).await;
    sleep_seconds(5).await;
    let names = owner.engine.list_active_namespaces().into_iter().map(|active| active.name);
    assert_eq!(Vec::from_iter(names), [nodes[3].name.clone()]);
}
