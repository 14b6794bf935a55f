//! The simulated store is killed while clients write.

use std::cell::Cell;

use futures::future::join_all;

use crate::support::{create_http_client, reserve_core, start_cluster, wait_until};

const WRITER_COUNT: usize = 16;

/// Alternates between objects stored in the index and in files.
fn build_content(version: usize) -> Vec<u8> {
    version.to_le_bytes().repeat(if version.is_multiple_of(2) { 1 } else { 20_000 })
}

#[tokio::test]
async fn every_acknowledged_put_survives_sigkill() {
    let _reservation = reserve_core().await;
    let mut cluster = start_cluster(0, "instant").await;
    let endpoint = cluster.get_store_url();
    for round in 0..3 {
        let http = create_http_client();
        let urls = Vec::from_iter(
            (0..WRITER_COUNT).map(|index| format!("{endpoint}/bucket/{index:x}{round}")),
        );
        let versions = vec![Cell::new(0); WRITER_COUNT];
        let writers = std::iter::zip(&urls, &versions).map(async |(url, version)| {
            while let Ok(response) =
                http.put(url).body(build_content(version.get() + 1)).send().await
            {
                assert_eq!(response.status(), 200);
                version.set(version.get() + 1);
            }
        });
        let kill_store = async {
            let is_busy = async || versions.iter().all(|version| version.get() > 5);
            wait_until("every writer has several acknowledgements", is_busy).await;
            cluster.kill_store();
        };
        tokio::join!(join_all(writers), kill_store);

        cluster.restart_store().await.unwrap();
        for (url, version) in std::iter::zip(urls, versions) {
            let content = http.get(&url).send().await.unwrap().bytes().await.unwrap();
            let mut candidates = (version.get()..=version.get() + 1).map(build_content);
            assert!(
                candidates.any(|candidate| candidate == content),
                "{url} lost version {version:?}"
            );
        }
    }
}
