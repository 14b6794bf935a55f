//! The stored bytes after churn and garbage collection.

use std::sync::Arc;
use std::time::Duration;

use coldtier_bench::corpus::{DirectorySource, Source, SyntheticSource};
use coldtier_bench::{Disk, LocalCluster};
use coldtier_storage::keys::get_head_key;
use futures::future::join_all;

use crate::namespace::Namespace;
use crate::support::{
    create_client, create_config, create_http_client, list_namespace_objects, reserve_core,
    wait_until, wait_until_delayed,
};

const STORED_RATIO_MAX: f64 = 1.15;
/// A trim waits until the receipts of confirmed writes have expired.
const RECEIPT_LIFETIME: Duration = Duration::from_secs(120);

/// Returns the stored bytes of `namespace`, divided by those of its live vectors and text.
async fn compute_stored_ratio(cluster: &LocalCluster, namespace: &Namespace) -> f64 {
    let objects = list_namespace_objects(cluster, &namespace.name).await;
    let documents = namespace.oracle.get_documents();
    let live_bytes: usize =
        documents.map(|row| size_of_val(&row.vector[..]) + row.text.len()).sum();
    objects.iter().map(|(_, length)| length).sum::<u64>() as f64 / live_bytes as f64
}

async fn wait_until_collected(cluster: &LocalCluster, namespace: &Namespace) {
    namespace.wait_until_settled().await;
    let url = format!("{}/admin/namespaces/{}/inspect", cluster.get_node_urls()[0], namespace.name);
    let http = create_http_client();
    wait_until_delayed("the head has no garbage", RECEIPT_LIFETIME, async || {
        let response = http.get(&url).send().await.unwrap();
        let head: serde_json::Value = response.json().await.unwrap();
        head["garbage_count"] == 0 && head["trimmable_bytes"] == 0
    })
    .await;
}

/// Returns the stored ratio after each number of edits. An edit replaces 3% of the rows.
async fn measure_churn(source: Arc<dyn Source>, row_count: usize, edit_counts: &[u32]) -> Vec<f64> {
    // The listing of a namespace omits the members of a striped segment.
    let arguments =
        ["--garbage-grace-period=1s", "--restore-point-retention=0s", "--stripe-size=0"];
    let cluster = LocalCluster::start(create_config(1, &arguments)).await.unwrap();
    let client = create_client(&cluster);
    let measure = async |edit_count: &u32| {
        let name = format!("edits-{edit_count}");
        let mut namespace = Namespace::load_rows(&client, &name, source.clone(), row_count).await;
        for revision in 1..=*edit_count {
            namespace.edit_rows(revision, row_count * 3 / 100).await;
        }
        wait_until_collected(&cluster, &namespace).await;
        compute_stored_ratio(&cluster, &namespace).await
    };
    join_all(edit_counts.iter().map(measure)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_after_churn_are_close_to_the_live_bytes() {
    let _reservation = reserve_core().await;
    let measure = async |row_count, edit_counts| {
        let source = Arc::new(SyntheticSource::new(1, row_count));
        let ratios = measure_churn(source, row_count, edit_counts).await;
        assert!(
            ratios.iter().all(|&ratio| ratio <= STORED_RATIO_MAX),
            "{row_count} rows: {ratios:.3?}"
        );
    };
    tokio::join!(
        measure(100, &[1, 2, 3, 5, 8, 40, 300]),
        measure(400, &[1, 2, 3, 40]),
        measure(2000, &[1, 2, 3, 40])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_collects_the_garbage_of_a_killed_owner() {
    let _reservation = reserve_core().await;
    // The first process never collects, so all garbage is pending when it is killed.
    let directory = tempfile::tempdir().unwrap();
    let start_cluster = async |arguments: &[&str]| {
        let mut config = create_config(1, arguments);
        config.data_directory = Some(directory.path().to_owned());
        LocalCluster::start(config).await.unwrap()
    };
    let mut cluster = start_cluster(&["--garbage-grace-period=1h"]).await;
    let client = create_client(&cluster);
    let deleted = Namespace::load_synthetic(&client, "deleted", 1000).await;
    client.delete_namespace(&deleted.name).await.unwrap();
    let mut edited = Namespace::load_synthetic(&client, "edited", 2000).await;
    for revision in 1..=4 {
        edited.edit_rows(revision, 500).await;
    }
    cluster.kill_node(0);
    assert!(compute_stored_ratio(&cluster, &edited).await > 1.5);
    drop(cluster);

    let mut cluster = start_cluster(&["--garbage-grace-period=1s", "--sweep-interval=1s"]).await;
    wait_until("the sweep has collected both namespaces", async || {
        let objects = list_namespace_objects(&cluster, &deleted.name).await;
        objects.iter().map(|(key, _)| key).eq([&get_head_key(&deleted.name)])
            && compute_stored_ratio(&cluster, &edited).await <= STORED_RATIO_MAX
    })
    .await;
    cluster.restart_all_nodes(Disk::Empty).await.unwrap();
    edited.with_client(create_client(&cluster)).verify_contents().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "prints the table of journal/garbage-collection.md; COLDTIER_TEST_CORPUS adds real data"]
async fn report_stored_ratios() {
    let _reservation = reserve_core().await;
    let sizes: [(usize, &[u32]); 4] = [
        (100, &[0, 1, 2, 3, 5, 8, 13, 40, 100, 1000]),
        (1000, &[0, 1, 2, 3, 40]),
        (20_000, &[0, 2, 40]),
        (50_000, &[0, 2, 40]),
    ];
    for (row_count, edit_counts) in sizes {
        let mut sources: Vec<(&str, Arc<dyn Source>)> =
            vec![("synthetic", Arc::new(SyntheticSource::new(1, row_count)))];
        if let Some(directory) = std::env::var_os("COLDTIER_TEST_CORPUS") {
            sources.push(("corpus", Arc::new(DirectorySource::open(directory.as_ref()).unwrap())));
        }
        for (name, source) in sources {
            let row_count = row_count.min(source.get_row_count());
            let ratios = measure_churn(source, row_count, edit_counts).await;
            println!("{name}, {row_count} rows, after {edit_counts:?} edits: {ratios:.3?}");
        }
    }
}
