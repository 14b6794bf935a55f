//! Every released format stays readable. A fixture is a store, with one file for each key.

mod branch;
mod log;
mod tokens;
mod values;
mod vectors;

use std::fs;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::{Backend, MemoryBackend, verify_store};
use serde_json::json;

use super::client::{TestNode, collect_ids};

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Also writes or checks the store's identity.
async fn start_node(objects: Arc<MemoryBackend>) -> TestNode {
    let bucket: Arc<dyn Backend> = objects.clone();
    verify_store(&[bucket], &Runtime::new(VirtualPlatform::new(0))).await.unwrap();
    TestNode::start_on_store(objects, |config, _| {
        config.cluster.slot_count = NonZeroU16::new(16).unwrap();
        config.engine.tail_bytes = 16 << 10;
    })
    .await
}

fn load_objects(directory: &Path, key_prefix: &str, objects: &MemoryBackend) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, key) = (entry.path(), format!("{key_prefix}{}", entry.file_name().display()));
        if path.is_dir() {
            load_objects(&path, &format!("{key}/"), objects);
        } else {
            objects.put_object(&key, fs::read(path).unwrap().into());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_fixture_can_be_queried_and_written() {
    let entries = Vec::from_iter(fs::read_dir(get_fixtures_directory()).unwrap());
    assert!(!entries.is_empty());
    for entry in entries {
        let (directory, objects) = (entry.unwrap().path(), Arc::<MemoryBackend>::default());
        println!("checking {}", directory.display());
        load_objects(&directory, "", &objects);
        let node = start_node(objects).await;
        let listing = node.get("/v1/namespaces").await.expect_json();
        let mut expected = vec!["documents", "read-only", "tokens", "vectors"];
        let is_version_1 = directory.ends_with("0.1.0");
        if !is_version_1 {
            expected.insert(0, "branch");
            branch::check_contents(&node).await;
        }
        assert_eq!(collect_ids(&listing["namespaces"]), json!(expected));
        log::check_contents(&node).await;
        let code_tokenizer = match directory.file_name().unwrap().to_str().unwrap() {
            "0.1.0" => "code_v1",
            "0.2.0" => "code_v2",
            _ => "code_v3",
        };
        tokens::check_contents(&node, code_tokenizer).await;
        values::check_contents(&node).await;
        vectors::check_contents(&node).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "replaces the fixture of the current version"]
async fn write_fixture() {
    let objects = Arc::<MemoryBackend>::default();
    let node = start_node(objects.clone()).await;
    log::write_contents(&node).await;
    tokens::write_contents(&node).await;
    values::write_contents(&node).await;
    vectors::write_contents(&node).await;
    branch::write_contents(&node).await;

    let directory = get_fixtures_directory().join(env!("CARGO_PKG_VERSION"));
    fs::remove_dir_all(&directory).ok();
    for key in objects.list_keys() {
        let path = directory.join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, objects.get_object(&key).unwrap()).unwrap();
    }
}
