//! A node works although its standard output and standard error fail or block.

use std::fs::File;
use std::io::{PipeReader, Write};
use std::os::fd::OwnedFd;

use coldtier_bench::LocalCluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::process::Command;

use crate::support::{EXECUTABLE, create_config, create_http_client, reserve_core, wait_until};

/// Runs a node after the shell command `setup`, with `log` as both of its outputs.
async fn assert_node_works(setup: &str, log: OwnedFd) {
    let _reservation = reserve_core().await;
    // The cluster provides the store and a reserved port.
    let mut cluster = LocalCluster::start(create_config(1, &[])).await.unwrap();
    cluster.kill_node(0);
    let url = cluster.get_node_urls().remove(0);
    let mut node = Command::new("sh")
        .args(["-c", &format!("{setup}; exec \"$@\""), "sh", EXECUTABLE, "serve"])
        .args(["--store=s3://logs", "--threads=2", "--listen", url.trim_start_matches("http://")])
        .arg("--cache-dir")
        .arg(cluster.get_data_directory().join("cache"))
        .envs([("AWS_ENDPOINT_URL", &*cluster.get_store_url()), ("AWS_ALLOW_HTTP", "true")])
        .envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"].map(|name| (name, "a")))
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let client = create_http_client();
    wait_until("the node is ready", async || {
        assert_eq!(node.try_wait().unwrap(), None);
        let response = client.get(format!("{url}/readyz")).send().await;
        response.is_ok_and(|response| response.status() == 200)
    })
    .await;

    // A deletion logs an audit entry.
    let namespace_url = format!("{url}/v2/namespaces/logged");
    let write = client.post(&namespace_url).json(&json!({"upsert_rows": [{"id": 1}]}));
    assert_eq!(write.send().await.unwrap().status(), 200);
    assert_eq!(client.delete(&namespace_url).send().await.unwrap().status(), 200);

    kill_process(Pid::from_raw(node.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    wait_until("the node exits", async || node.try_wait().unwrap().is_some()).await;
    assert!(node.wait().await.unwrap().success());
}

fn create_full_pipe() -> (PipeReader, OwnedFd) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b" ").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_works_with_a_closed_log_pipe() {
    let (_, writer) = std::io::pipe().unwrap();
    assert_node_works(":", writer.into()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_works_with_a_blocked_log_pipe() {
    let (_reader, writer) = create_full_pipe();
    assert_node_works(":", writer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_works_at_its_file_size_limit() {
    let log: File = tempfile::tempfile().unwrap();
    assert_node_works("ulimit -f 0", log.into()).await;
}
