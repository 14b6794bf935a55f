use std::time::{Duration, Instant};

use coldtier_bench::{LocalCluster, LocalClusterConfig};

pub(crate) const EXECUTABLE: &str = env!("CARGO_BIN_EXE_coldtier");
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn start_cluster(node_count: usize, profile: &str) -> LocalCluster {
    let config = LocalClusterConfig {
        store_arguments: vec![format!("--profile={profile}")],
        node_arguments: vec!["--threads=2".to_owned()],
        ..LocalClusterConfig::new(EXECUTABLE, node_count)
    };
    LocalCluster::start(config).await.unwrap()
}

pub(crate) fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(WAIT_TIMEOUT).build().unwrap()
}

pub(crate) async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
