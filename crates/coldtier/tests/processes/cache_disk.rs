//! A node's cache directory survives SIGKILL, or is damaged or unusable. No answer changes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use coldtier_bench::{Disk, LocalCluster};
use coldtier_simstore::{Fault, FaultKind};

use crate::namespace::Namespace;
use crate::support::{
    create_client, create_config, list_namespace_objects, read_metric, reserve_cluster_cores,
    reserve_core, wait_until,
};

/// The memory cache is much smaller than the namespace, so that queries read the disk.
async fn start_node() -> (LocalCluster, Namespace) {
    let config = create_config(1, &["--memory-cache-size=2MiB", "--disk-cache-size=64MiB"]);
    let cluster = LocalCluster::start(config).await.unwrap();
    let namespace = Namespace::load_synthetic(&create_client(&cluster), "cached", 4000).await;
    (cluster, namespace)
}

fn get_cache_path(cluster: &LocalCluster, name: &str) -> PathBuf {
    cluster.get_data_directory().join("node-0").join(name)
}

async fn wait_until_on_disk(namespace: &Namespace) {
    let is_cached = async || namespace.verify_query(&namespace.build_scan()).await.1 == 0;
    wait_until("a scan sends no storage request", is_cached).await;
}

/// Inverts one byte in every `stride`.
fn corrupt_file(path: PathBuf, stride: usize) {
    let file = File::options().write(true).open(&path).unwrap();
    for (offset, byte) in (0..).zip(fs::read(path).unwrap()).step_by(stride) {
        file.write_all_at(&[!byte], offset).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_cache_survives_sigkill_and_its_damage_costs_only_requests() {
    let _reservation = reserve_cluster_cores().await;
    let (mut cluster, mut namespace) = start_node().await;
    wait_until_on_disk(&namespace).await;
    cluster.kill_node(0);
    let store = cluster.create_store_client().unwrap();
    // A node bypasses a slow disk, so the store refuses the segment. Only the disk can then supply it.
    let refusal = Fault::new(FaultKind::Error { status: 403 });
    let keys =
        list_namespace_objects(&cluster, &namespace.name).await.into_iter().map(|(key, _)| key);
    let faults = keys
        .filter(|key| !key.ends_with("/head"))
        .map(|key| Fault { key_contains: Some(key), ..refusal.clone() });
    store.set_faults(&Vec::from_iter(faults)).await.unwrap();
    cluster.restart_node(0, Disk::Kept).await.unwrap();
    let recovered_bytes = read_metric(&cluster, "disk_cache_bytes").await;
    let scan = namespace.build_scan();
    namespace.verify_query(&scan).await;
    store.set_faults(&[]).await.unwrap();
    let vector_bytes = 4000 * 768 * 2;
    assert!(recovered_bytes > vector_bytes, "recovered {recovered_bytes} bytes");
    wait_until_on_disk(&namespace).await;

    // While the node runs, and then with an index that it must recover.
    corrupt_file(get_cache_path(&cluster, "blocks/blocks.data"), 20_011);
    assert!(namespace.verify_query(&scan).await.1 > 0);
    namespace.verify_contents().await;
    File::create(get_cache_path(&cluster, "blocks/blocks.data")).unwrap();
    namespace.verify_contents().await;

    // The kill interrupts the cache writes of the new segment.
    namespace.edit_rows(1, 2000).await;
    cluster.kill_node(0);
    corrupt_file(get_cache_path(&cluster, "blocks/blocks.index"), 101);
    cluster.restart_node(0, Disk::Kept).await.unwrap();
    namespace.verify_contents().await;
    wait_until_on_disk(&namespace).await;
}

/// Permission bits do not bind root, so a file stands in for a read-only or full file system.
#[tokio::test(flavor = "multi_thread")]
async fn node_serves_although_it_can_create_nothing_in_its_cache_directory() {
    let _reservation = reserve_core().await;
    let (mut cluster, mut namespace) = start_node().await;
    cluster.kill_node(0);
    let directory = cluster.get_data_directory().join("node-0");
    fs::remove_dir_all(&directory).unwrap();
    File::create(&directory).unwrap();
    cluster.restart_node(0, Disk::Kept).await.unwrap();
    namespace.edit_rows(1, 2000).await;
    namespace.verify_contents().await;
}
