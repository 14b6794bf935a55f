//! An SDK polls with the API key of its client, even if the call has another one.

use std::net::Ipv4Addr;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::ApiKeyArgs;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::*;

const PATH: &str = "/v2/namespaces/acme-code";

fn write_keys(file: &NamedTempFile, names: &[&str]) {
    let keys = Vec::from_iter(names.iter().map(|name| {
        json!({"name": name, "sha256": hex::encode(Sha256::digest(name)),
            "namespace_prefixes": [format!("{name}-")], "permissions": ["read", "write"]})
    }));
    std::fs::write(file, json!({"keys": keys}).to_string()).unwrap();
}

impl Fixture {
    async fn start_with_keys(file: &NamedTempFile) -> Self {
        write_keys(file, &["acme", "other"]);
        let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let keys = args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).unwrap();
        let cluster = TestCluster::start_configured(3, move |c| c.api_keys = keys.clone());
        Self { cluster: cluster.await, namespace: "acme-code".into() }
    }

    async fn start_write_with_key(&self, index: usize, is_sdk: bool) -> String {
        let request = Request::post(PATH).header("prefer", "respond-async");
        let request = if is_sdk { add_python_headers(request, 0) } else { request };
        let request = request.header("authorization", "Bearer acme");
        let request = request.body(build_upsert(1).to_string().into()).unwrap();
        resolve_location(PATH, &self.send_request(index, request).await.unwrap())
    }

    async fn poll_with_key(&self, index: usize, mut path: String, key: &str) -> StatusCode {
        loop {
            let request = add_python_headers(Request::get(&path), 0);
            let request = request.header("authorization", format!("Bearer {key}"));
            let response = self.send_request(index, request.body(Bytes::new()).unwrap());
            match response.await.unwrap() {
                response if response.status() == 202 => path = resolve_location(&path, &response),
                response => return response.status(),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn poll_has_the_permissions_of_its_write() {
    let file = NamedTempFile::new().unwrap();
    let fixture = Fixture::start_with_keys(&file).await;
    for (entry_index, poll_index) in [(0, 0), (1, 1), (2, 2), (0, 1), (1, 2)] {
        for (key, delay_seconds) in [("other", 0), ("placeholder", 0), ("other", 15)] {
            let path = fixture.start_write_with_key(entry_index, true).await;
            sleep(Duration::from_secs(delay_seconds)).await;
            assert_eq!(fixture.poll_with_key(poll_index, path, key).await, 200, "{key}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn token_permits_only_its_own_poll_while_its_key_is_valid() {
    let file = NamedTempFile::new().unwrap();
    let fixture = Fixture::start_with_keys(&file).await;
    let path = fixture.start_write_with_key(0, false).await;
    assert_eq!(fixture.poll_with_key(1, path, "other").await, 403);

    let path = fixture.start_write_with_key(0, true).await;
    assert_eq!(fixture.send_poll(1, &path).await.unwrap().status(), 401);
    let other_path = path.replace("acme-code", "acme-other");
    assert_eq!(fixture.poll_with_key(1, other_path, "other").await, 403);
    let altered_path = path.replace("operations/", "operations/AAAA");
    assert_eq!(fixture.poll_with_key(1, altered_path, "other").await, 403);
    write_keys(&file, &["other"]);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(fixture.poll_with_key(1, path, "other").await, 403);
}
