//! Two nodes on loopback with TLS, API keys and trace-level logs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use coldtier_bench::LocalCluster;
use rcgen::{CertifiedKey, generate_simple_self_signed};
use reqwest::{Certificate, RequestBuilder};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::support::{EXECUTABLE, create_config, wait_until};

pub(crate) const NODE_COUNT: usize = 2;
pub(crate) const ADMIN_KEY: &str = "secret-of-the-operator";
/// Reads and writes the namespaces that start with `acme-`.
pub(crate) const TENANT_KEY: &str = "secret-of-the-tenant";
pub(crate) const STORAGE_KEY: &str = "secret-of-the-store";

pub(crate) struct SecureCluster {
    nodes: Vec<Child>,
    pub(crate) urls: Vec<String>,
    /// A cluster without nodes.
    pub(crate) store: LocalCluster,
    http: reqwest::Client,
}

impl SecureCluster {
    pub(crate) async fn start() -> Self {
        let store = LocalCluster::start(create_config(0, &[])).await.unwrap();
        let http = issue_certificate(store.get_data_directory());
        let mut cluster = Self { nodes: Vec::new(), urls: Vec::new(), store, http };
        let describe_key = |name, key, prefix, permissions: &[&str]| {
            let sha256 = hex::encode(Sha256::digest(key));
            json!({"name": name, "sha256": sha256, "namespace_prefixes": [prefix], "permissions": permissions})
        };
        let keys = [
            describe_key("operator", ADMIN_KEY, "", &["read", "write", "admin"]),
            describe_key("tenant", TENANT_KEY, "acme-", &["read", "write"]),
        ];
        fs::write(cluster.get_path("keys.json"), json!({"keys": keys}).to_string()).unwrap();
        for node_index in 0..NODE_COUNT {
            cluster.start_node(node_index).await;
        }
        cluster.wait_until_balanced().await;
        cluster
    }

    /// Replaces the certificate, which is also the authority, and waits until every node uses it.
    pub(crate) async fn replace_certificate(&mut self) {
        self.http = issue_certificate(self.store.get_data_directory());
        for node_index in 0..self.nodes.len() {
            let is_trusted =
                async || self.build_request(node_index, "GET /healthz").send().await.is_ok();
            wait_until("the node presents the new certificate", is_trusted).await;
        }
    }

    pub(crate) async fn wait_until_balanced(&self) {
        for node_index in 0..self.nodes.len() {
            wait_until("all nodes own their share", async || {
                let (_, status) =
                    self.send_as(node_index, ADMIN_KEY, "GET /admin/status", json!({})).await;
                let node = &serde_json::from_str::<Value>(&status).unwrap()["node"];
                let has_all_members = node["members"].as_array().unwrap().len() == self.nodes.len();
                has_all_members && node["is_ready"] == true && node["is_balanced"] == true
            })
            .await;
        }
    }

    pub(crate) async fn start_node(&mut self, node_index: usize) {
        let log = File::create(self.get_path(&format!("node-{node_index}.log"))).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(self.store.get_data_directory()).env_clear().envs([
            ("AWS_ENDPOINT_URL", self.store.get_store_url().as_str()),
            ("AWS_ACCESS_KEY_ID", "local"),
            ("AWS_SECRET_ACCESS_KEY", STORAGE_KEY),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ALLOW_HTTP", "true"),
        ]);
        command.args(["serve", "--listen=127.0.0.1:0", "--store=s3://coldtier", "--threads=2"]);
        command.args(["--log=trace", "--api-keys-file=keys.json", "--tls-key-file=key.pem"]);
        command.args(["--tls-certificate-file=certificate.pem", "--tls-ca-file=certificate.pem"]);
        command.arg(format!("--cache-dir=node-{node_index}")).arg("--usage-namespace=usage");
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        self.nodes.push(command.spawn().unwrap());
        let find_url = || {
            let log = self.read_log(node_index);
            Some(log.split_once("listening on ")?.1.split_once('\n')?.0.to_owned())
        };
        wait_until("the node listens", async || find_url().is_some()).await;
        self.urls.push(find_url().unwrap());
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.store.get_data_directory().join(name)
    }

    pub(crate) fn read_log(&self, node_index: usize) -> String {
        let log = fs::read(self.get_path(&format!("node-{node_index}.log"))).unwrap();
        String::from_utf8_lossy(&log).into_owned()
    }

    /// `route` is a method, a space and a path.
    pub(crate) fn build_request(&self, node_index: usize, route: &str) -> RequestBuilder {
        let (method, path) = route.split_once(' ').unwrap();
        self.http.request(method.parse().unwrap(), format!("{}{path}", self.urls[node_index]))
    }

    /// Returns the status and the body of the response.
    pub(crate) async fn send_as(
        &self,
        node_index: usize,
        key: &str,
        route: &str,
        body: Value,
    ) -> (u16, String) {
        let request = self.build_request(node_index, route).bearer_auth(key).json(&body);
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    /// Retries while the namespace's owner is not active yet.
    pub(crate) async fn write_row(&self, namespace: &str, text: &str) {
        let route = format!("POST /v2/namespaces/{namespace}");
        let body = json!({"upsert_rows": [{"id": 1, "text": text}]});
        let is_written = async || self.send_as(0, ADMIN_KEY, &route, body.clone()).await.0 == 200;
        wait_until("the row is written", is_written).await;
    }
}

/// Writes a self-signed certificate and its key, and returns a client that trusts only it.
fn issue_certificate(output_directory: &Path) -> reqwest::Client {
    let CertifiedKey { cert, signing_key } =
        generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(output_directory.join("certificate.pem"), cert.pem()).unwrap();
    fs::write(output_directory.join("key.pem"), signing_key.serialize_pem()).unwrap();
    let roots = [Certificate::from_der(cert.der()).unwrap()];
    reqwest::Client::builder().no_proxy().tls_certs_only(roots).build().unwrap()
}

impl Drop for SecureCluster {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.kill().ok();
            node.wait().ok();
        }
    }
}
