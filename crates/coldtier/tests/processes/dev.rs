//! The life cycle of `coldtier dev`.

use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::support::{EXECUTABLE, create_http_client, reserve_core, wait_until};

struct DevCluster {
    parent: Child,
    /// The URL and process id of the store, then of each node.
    children: Vec<(String, Pid)>,
}

impl DevCluster {
    async fn start_processes(data_directory: &Path) -> Self {
        let mut command = Command::new(EXECUTABLE);
        command.args(["dev", "--listen=127.0.0.1:0", "--profile=instant"]);
        command.env("COLDTIER_DATA_DIR", data_directory).env("COLDTIER_THREADS", "2");
        let mut parent = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(parent.stdout.as_mut().unwrap()).lines();
        let mut children = Vec::new();
        loop {
            let line = lines.next_line().await.unwrap().expect("dev exited before it was ready");
            if let [_, url, "pid", id] = Vec::from_iter(line.split_whitespace())[..] {
                children.push((url.to_owned(), Pid::from_raw(id.parse().unwrap()).unwrap()));
            } else if line.starts_with("The cluster is ready") {
                return Self { parent, children };
            }
        }
    }

    async fn post_request(&self, route: &str, body: Value) -> Value {
        let url = format!("{}/v2/namespaces/{route}", self.children[1].0);
        let response = create_http_client().post(url).json(&body).send().await.unwrap();
        response.error_for_status().unwrap().json().await.unwrap()
    }

    async fn list_rows(&self) -> Value {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 10});
        self.post_request("demo/query", query).await["rows"].take()
    }

    async fn wait_until_children_exit(&self) {
        for (url, _) in &self.children {
            let address = url.trim_start_matches("http://");
            let is_closed = async || tokio::net::TcpStream::connect(address).await.is_err();
            wait_until("the child's port is closed", is_closed).await;
        }
    }
}

#[tokio::test]
async fn survives_a_killed_node_keeps_its_data_and_leaves_no_process() {
    let _reservation = reserve_core().await;
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = DevCluster::start_processes(directory.path()).await;
    assert_eq!(cluster.children.len(), 4);
    cluster.post_request("demo", json!({"upsert_rows": [{"id": 7}]})).await;
    kill_process(cluster.children[3].1, Signal::KILL).unwrap();
    assert_eq!(cluster.list_rows().await, json!([{"id": 7}]));
    assert!(cluster.parent.try_wait().unwrap().is_none());
    cluster.parent.kill().await.unwrap();
    cluster.wait_until_children_exit().await;

    let mut cluster = DevCluster::start_processes(directory.path()).await;
    cluster.post_request("demo", json!({"upsert_rows": [{"id": 8}]})).await;
    assert_eq!(cluster.list_rows().await, json!([{"id": 7}, {"id": 8}]));
    let parent_id = Pid::from_raw(cluster.parent.id().unwrap().cast_signed()).unwrap();
    kill_process(parent_id, Signal::INT).unwrap();
    assert!(cluster.parent.wait().await.unwrap().success());
    cluster.wait_until_children_exit().await;
}
