//! A namespace moves from its owner to another node and back, with a write in between.

use std::sync::atomic::{AtomicU64, Ordering};

use coldtier_bench::client::{Client, decode_rows, encode_write};
use coldtier_bench::corpus::{Source, SyntheticSource};
use coldtier_bench::model::{Query, Ranking, Write};
use coldtier_bench::oracle::Oracle;
use coldtier_bench::{Disk, LocalCluster};

use crate::support::{find_owner, read_map, reserve_core, start_cluster, wait_until};

const NAMESPACE: &str = "moving";
const NODE_COUNT: usize = 3;
/// Too many for the head, so that the first owner has segment blocks in its caches.
const ROW_COUNT: usize = 600;

#[derive(Clone, Copy)]
enum Interruption {
    /// The owner keeps its memory, including the head that becomes stale.
    Pause,
    Kill,
    Drain,
}

#[derive(Clone, Copy, PartialEq)]
enum RowKind {
    /// A merge raises the version too.
    WithVectors,
    /// Only a write raises the version.
    WithoutVectors,
}

#[tokio::test]
async fn paused_owner_never_answers_from_its_old_head() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Pause, RowKind::WithVectors).await;
}

#[tokio::test]
async fn killed_owner_never_answers_from_its_old_disk() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Kill, RowKind::WithVectors).await;
}

#[tokio::test]
async fn drained_owner_never_answers_from_its_old_disk() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Drain, RowKind::WithVectors).await;
}

#[tokio::test]
async fn pause_of_the_owner_keeps_the_version_of_rows_without_vectors() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Pause, RowKind::WithoutVectors).await;
}

#[tokio::test]
async fn kill_of_the_owner_keeps_the_version_of_rows_without_vectors() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Kill, RowKind::WithoutVectors).await;
}

#[tokio::test]
async fn drain_of_the_owner_keeps_the_version_of_rows_without_vectors() {
    let _reservation = reserve_core().await;
    move_namespace_and_back(Interruption::Drain, RowKind::WithoutVectors).await;
}

async fn move_namespace_and_back(interruption: Interruption, row_kind: RowKind) {
    let mut cluster = start_cluster(NODE_COUNT, "brief").await;
    let mut namespace = Namespace::new(&cluster, row_kind);
    wait_until("all nodes own their share", async || {
        let map = read_map(&cluster).await;
        map.get_members().len() == NODE_COUNT && map.is_balanced()
    })
    .await;
    let first_owner = find_owner(&cluster, NAMESPACE).await.unwrap();
    let other_node = (first_owner + 1) % NODE_COUNT;
    namespace.write_revision(other_node, 0).await;
    namespace.wait_until_warm(first_owner).await;

    match interruption {
        Interruption::Pause => cluster.pause_node(first_owner).unwrap(),
        Interruption::Kill => cluster.kill_node(first_owner),
        Interruption::Drain => assert!(cluster.drain_node(first_owner).await.unwrap().success()),
    }
    wait_until("the namespace has another owner", async || {
        namespace.verify_answer(other_node).await;
        find_owner(&cluster, NAMESPACE).await.is_some_and(|owner| owner != first_owner)
    })
    .await;
    namespace.write_revision(other_node, 1).await;
    namespace.wait_until_warm(other_node).await;

    if let Interruption::Pause = interruption {
        // The query waits in the socket, so the node sees it before it learns of its eviction.
        let resume_owner = async {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            cluster.resume_node(first_owner).unwrap();
        };
        tokio::join!(namespace.verify_answer(first_owner), resume_owner);
    } else {
        cluster.restart_node(first_owner, Disk::Kept).await.unwrap();
    }
    wait_until("the namespace is back on its first owner", async || {
        namespace.verify_all_nodes().await;
        find_owner(&cluster, NAMESPACE).await == Some(first_owner)
    })
    .await;
    namespace.wait_until_warm(first_owner).await;
    namespace.write_revision(first_owner, 2).await;
    namespace.verify_all_nodes().await;
}

fn remove_vectors(write_body: &[u8]) -> String {
    let mut write: serde_json::Value = serde_json::from_slice(write_body).unwrap();
    write.as_object_mut().unwrap().remove("distance_metric");
    write["schema"].as_object_mut().unwrap().remove("vector");
    for row in write["upsert_rows"].as_array_mut().unwrap() {
        row.as_object_mut().unwrap().remove("vector");
    }
    write.to_string()
}

/// The namespace under test and its expected state.
struct Namespace {
    client: Client,
    source: SyntheticSource,
    oracle: Oracle,
    row_kind: RowKind,
    /// The highest version of any response.
    snapshot_version: AtomicU64,
}

impl Namespace {
    fn new(cluster: &LocalCluster, row_kind: RowKind) -> Self {
        Self {
            client: Client::new(&cluster.get_node_urls(), None).unwrap(),
            source: SyntheticSource::new(1, ROW_COUNT),
            oracle: Oracle::new(Vec::new()),
            row_kind,
            snapshot_version: AtomicU64::new(0),
        }
    }

    /// Revision 0 loads all rows. Later ones rewrite the first file, which the query returns.
    async fn write_revision(&mut self, node_index: usize, revision: u32) {
        let write = match revision {
            0 => {
                Write { upserts: self.source.generate_documents(0..ROW_COUNT), ..Write::default() }
            }
            _ => self.source.generate_edit(self.source.get_file_rows(0), revision),
        };
        let mut body = encode_write(&write).unwrap();
        if self.row_kind == RowKind::WithoutVectors {
            body = remove_vectors(&body).into();
        }
        let previous_version = *self.snapshot_version.get_mut();
        wait_until("the write is acknowledged", async || {
            let result = self.client.send_write(node_index, NAMESPACE, body.clone()).await;
            result.map(|version| *self.snapshot_version.get_mut() = version).is_ok()
        })
        .await;
        assert!(*self.snapshot_version.get_mut() > previous_version);
        self.oracle.apply_write(write);
    }

    /// Checks one strong query, and returns the number of storage requests that it made.
    async fn verify_answer(&self, node_index: usize) -> u64 {
        let query =
            Query { ranking: Ranking::Id, filter: None, top_k: 2 * ROW_COUNT, ids_only: false };
        let known_version = self.snapshot_version.load(Ordering::Relaxed);
        let response = self.client.send_query(node_index, NAMESPACE, &query).await.unwrap();
        assert!(response.snapshot_version >= known_version, "through node {node_index}");
        if self.row_kind == RowKind::WithoutVectors {
            assert_eq!(response.snapshot_version, known_version, "through node {node_index}");
        }
        self.snapshot_version.fetch_max(response.snapshot_version, Ordering::Relaxed);
        self.oracle.verify_response(&query, &decode_rows(&response.body).unwrap()).unwrap();
        response.performance.storage_requests
    }

    async fn verify_all_nodes(&self) {
        futures::future::join_all((0..NODE_COUNT).map(|index| self.verify_answer(index))).await;
    }

    async fn wait_until_warm(&self, node_index: usize) {
        let is_warm = async || self.verify_answer(node_index).await == 0;
        wait_until("a strong query needs no storage request", is_warm).await;
    }
}
