//! The upgrade of stored heads and segments to the current format version.

use coldtier_engine::{CloneMode, Consistency, EngineError, HeadSummary};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{DeclaredType, ElementType, Value, Vector};
use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, StorageError, keys};

use crate::harness::*;

const EARLIER_VERSIONS: [u8; 2] = [1, 2];
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// The live namespaces of an earlier store, with their ids.
const NAMESPACES: [(&str, std::ops::Range<u64>); 8] = [
    ("backup", 0..300),
    ("erased", 1..300),
    ("fork", 0..300),
    ("large-0", 0..300),
    ("large-1", 0..300),
    ("repository", 0..300),
    ("small", 0..3),
    ("twin", 0..300),
];

async fn list_segment_versions(node: &TestNode) -> Vec<u8> {
    node.get_metadata().await.segments.iter().map(|segment| segment.format_version).collect()
}

/// Returns the unchecked slots, the outdated namespaces and their bytes.
fn get_progress(node: &TestNode) -> [u64; 3] {
    let metrics = node.engine.get_metrics();
    [metrics.unchecked_slot_count, metrics.outdated_namespace_count, metrics.outdated_bytes]
}

async fn sweep_namespace(node: &TestNode) {
    node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sweep_upgrades_every_head_segment_and_marker() {
    for (version, write_version) in
        [(1, FormatVersion::V4), (2, FormatVersion::V3), (2, FormatVersion::V4)]
    {
        let owner = TestNode::start_on_earlier_store(version).await;
        owner.set_write_version(write_version);
        let mut earlier_keys = owner.store.list_segment_keys();
        earlier_keys.retain(|key| !key.contains("/branch!"));
        assert_eq!(get_progress(&owner), [keys::SLOT_COUNT as u64, 0, 0]);
        sleep_seconds(2 * DAY_SECONDS).await;
        assert_eq!(get_progress(&owner), [0; 3]);

        let objects = &owner.store.objects;
        assert!(earlier_keys.iter().all(|key| objects.get_object(key).is_none()));
        assert_eq!(
            get_head_version(&owner.select_namespace("deleted")),
            write_version.get_number()
        );
        let reader = owner.start_peer(create_config());
        for (name, ids) in NAMESPACES {
            let node = reader.select_namespace(name);
            assert_eq!(get_head_version(&node), write_version.get_number(), "{name}");
            assert_eq!(list_segment_versions(&node).await, [write_version.get_number()], "{name}");
            assert_eq!(objects.get_object(&keys::get_marker_key(name, "0")).unwrap(), "1");
            node.assert_ids(ids).await;
        }
        assert!(reader.select_namespace("backup").get_metadata().await.read_only);
        let secret = b"value of a deleted row";
        let has_secret = |key: &String| {
            objects.get_object(key).unwrap().windows(secret.len()).any(|w| w == secret)
        };
        assert!(!objects.list_keys().iter().any(has_secret));
    }
}

#[tokio::test(start_paused = true)]
async fn upgraded_segment_detects_a_page_of_another_one() {
    for version in EARLIER_VERSIONS {
        let node = TestNode::start_on_earlier_store(version).await;
        sleep_seconds(DAY_SECONDS).await;
        let (segment_keys, objects) = (node.store.list_segment_keys(), &node.store.objects);
        let find_key = |part: &str| {
            segment_keys.iter().find(|key| key.contains(part) && !key.contains('!')).unwrap()
        };
        let segment_keys = ["/repository/", "/twin/"].map(find_key);
        let [own, other] = segment_keys.map(|key| objects.get_object(key).unwrap());
        objects.put_object(segment_keys[0], [&other[..4104], &own[4104..]].concat().into());
        let error = node.fail_over().await.query_ids(Consistency::default()).await.unwrap_err();
        assert!(matches!(error, EngineError::Storage(StorageError::Corrupt { .. })), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn query_write_or_clone_starts_the_upgrade_before_the_sweep() {
    for version in EARLIER_VERSIONS {
        let queried = TestNode::start_on_earlier_store(version).await;
        let [written, idle, branch, copy] =
            ["twin", "erased", "branch", "copy"].map(|name| queried.select_namespace(name));
        queried.assert_ids(0..300).await;
        written.write_rows(create_delete(0..1)).await.unwrap();
        branch
            .clone_namespace(&queried.select_namespace("large-0"), CloneMode::Branch)
            .await
            .unwrap();
        copy.clone_namespace(&queried.select_namespace("large-1"), CloneMode::Copy).await.unwrap();
        sleep_seconds(20).await;
        for (node, expected) in
            [(&queried, 5), (&written, 5), (&branch, 5), (&copy, 5), (&idle, version)]
        {
            assert_eq!(list_segment_versions(node).await, [expected], "{}", node.name);
        }
        written.assert_ids(1..300).await;
        branch.assert_ids(0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn query_of_several_namespaces_starts_the_upgrade_before_the_sweep() {
    let node = TestNode::start_on_earlier_store(2).await;
    node.engine.hold_snapshot(&node.name, Consistency::default(), true).await.unwrap();
    sleep_seconds(20).await;
    assert_eq!(list_segment_versions(&node).await, [5]);
}

#[tokio::test(start_paused = true)]
async fn upgrades_keep_to_their_byte_rate_and_prefer_namespaces_in_use() {
    let queried = TestNode::start_on_earlier_store(2).await;
    let [first, second] = ["large-0", "large-1"].map(|name| queried.select_namespace(name));
    tokio::join!(sweep_namespace(&first), sweep_namespace(&second));
    queried.assert_ids(0..300).await;
    // The first 12 MB use the budget of 3 s.
    sleep_seconds(2).await;
    let [_, namespace_count, byte_count] = get_progress(&queried);
    assert!(
        namespace_count == 2 && (12_000_000..13_000_000).contains(&byte_count),
        "{namespace_count} {byte_count}"
    );
    sleep_seconds(3).await;
    assert_eq!(list_segment_versions(&queried).await, [5]);
    assert_eq!(get_progress(&queried)[1..], [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn failed_upgrade_is_reported_and_repeated_by_the_next_sweep() {
    let node = TestNode::start_on_earlier_store(2).await;
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.contains("/twin/") => {
            Err(BackendError::Refused("status 403".into()))
        }
        Operation::Get { .. } if request.key.ends_with("/small/head") => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    sleep_seconds(DAY_SECONDS).await;
    // The slot of `small` and that of its marker's shard are unchecked.
    assert_eq!(get_progress(&node)[..2], [2, 1]);
    node.store.set_handler(|objects, request| objects.apply_request(request));
    sleep_seconds(DAY_SECONDS).await;
    assert_eq!(get_progress(&node), [0; 3]);
}

fn get_head_version(node: &TestNode) -> u8 {
    let bytes = node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).unwrap();
    HeadSummary::decode(&node.name, &bytes).unwrap().format_version
}

#[tokio::test(start_paused = true)]
async fn switch_to_version_4_rewrites_no_segment() {
    let node = TestNode::start_owner().await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let segment_keys = node.store.list_segment_keys();
    assert_eq!((segment_keys.len(), get_head_version(&node)), (1, 3));

    node.set_write_version(FormatVersion::V4);
    node.write_rows(create_upsert(300..301)).await.unwrap();
    node.assert_ids(0..301).await;
    sleep_seconds(2 * create_config().sweep_interval.as_secs()).await;
    assert_eq!((node.store.list_segment_keys(), get_head_version(&node)), (segment_keys, 4));
}

#[tokio::test(start_paused = true)]
async fn node_with_an_outdated_map_does_not_lower_the_version_of_a_head() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let node = node.fail_over().await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(1..2)).await.unwrap();
    assert_eq!(get_head_version(&node), 5);
}

#[tokio::test(start_paused = true)]
async fn only_segments_that_gain_routing_leave_version_3() {
    const DIMENSION_COUNT: u64 = 4096;
    let large = TestNode::start_owner().await;
    let small = large.select_namespace("small");
    large.set_write_version(FormatVersion::V3);
    for (node, row_count) in [(&large, 3200), (&small, 300)] {
        let generate_row = |id: u64| {
            let elements = (0..DIMENSION_COUNT).map(|axis| ((id + 1) * (axis + 1) % 4099) as i8);
            create_row(id, "vector", Value::Vector(Vector::I8(elements.collect())))
        };
        let mut request = create_upsert(0..0);
        request.upserts = (0..row_count).map(generate_row).collect();
        for (_, change) in request.schema.iter_mut().filter(|(_, change)| change.ann.is_some()) {
            change.declared_type =
                Some(DeclaredType::Vector(DIMENSION_COUNT as u32, ElementType::I8));
        }
        node.write_rows(request).await.unwrap();
    }
    for (write_version, expected) in [(FormatVersion::V3, [3, 3]), (FormatVersion::V4, [4, 3])] {
        large.set_write_version(write_version);
        tokio::join!(sweep_namespace(&large), sweep_namespace(&small));
        sleep_seconds(20).await;
        for (node, expected) in [&large, &small].into_iter().zip(expected) {
            assert_eq!(list_segment_versions(node).await, [expected], "{}", node.name);
        }
        assert_eq!(get_progress(&large)[1..], [0, 0]);
    }
}
