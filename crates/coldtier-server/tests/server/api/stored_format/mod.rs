//! Every released format stays readable. A fixture is a store, with one file for each key.

mod backup;
mod branch;
mod encrypted;
mod large;
mod log;
mod paged;
mod tokens;
mod values;
mod vectors;

use std::fs;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::EngineConfig;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::{Backend, MemoryBackend, verify_store};
use serde_json::json;

use super::client::{TestNode, collect_ids};

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Also writes or checks the store's identity.
async fn start_node(
    objects: Arc<MemoryBackend>,
    configure: impl FnOnce(&mut EngineConfig),
) -> TestNode {
    let bucket: Arc<dyn Backend> = objects.clone();
    verify_store(&[bucket], &Runtime::new(VirtualPlatform::new(0))).await.unwrap();
    TestNode::start_on_store(objects, |config, _| {
        config.cluster.slot_count = NonZeroU16::new(16).unwrap();
        config.engine.tail_bytes = 16 << 10;
        config.engine.key_service = Some(Arc::new(encrypted::FixedKeyService));
        configure(&mut config.engine);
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

/// Replaces the fixture of the current release in `parent_directory`.
fn store_objects(objects: &MemoryBackend, parent_directory: &Path) {
    let directory = parent_directory.join(env!("CARGO_PKG_VERSION"));
    fs::remove_dir_all(&directory).ok();
    for key in objects.list_keys() {
        let path = directory.join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, objects.get_object(&key).unwrap()).unwrap();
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
        let node = start_node(objects, |_| {}).await;
        let listing = node.get("/v1/namespaces").await.expect_json();
        let mut expected = vec!["documents", "read-only", "tokens", "vectors"];
        let release = directory.file_name().unwrap().to_str().unwrap();
        if release != "0.1.0" {
            expected.insert(0, "branch");
            branch::check_contents(&node).await;
        }
        let has_version_4 = !["0.1.0", "0.2.0", "0.3.0"].contains(&release);
        if has_version_4 && release != "0.4.0" {
            expected.insert(2, "paged");
            paged::check_contents(&node).await;
        }
        if has_version_4 {
            expected.splice(2..2, ["encrypted"].into_iter().chain(large::NAMES));
            encrypted::check_contents(&node).await;
            large::check_contents(&node).await;
        }
        assert_eq!(collect_ids(&listing["namespaces"]), json!(expected));
        log::check_contents(&node, has_version_4).await;
        tokens::check_contents(&node, release).await;
        values::check_contents(&node).await;
        vectors::check_contents(&node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_upgrades_the_stores_of_releases_0_1_and_0_2() {
    const SWEEP_INTERVAL: Duration = Duration::from_secs(128);
    for release in ["0.1.0", "0.2.0"] {
        let objects = Arc::<MemoryBackend>::default();
        load_objects(&get_fixtures_directory().join(release), "", &objects);
        let node =
            start_node(objects.clone(), |config| config.sweep_interval = SWEEP_INTERVAL).await;
        let read_progress = async || {
            let status = node.get("/admin/status").await.expect_json();
            ["unchecked_slot_count", "outdated_namespace_count", "outdated_bytes"]
                .map(|name| status["engine"][name].as_u64().unwrap())
        };
        assert!(read_progress().await[0] > 0);
        tokio::time::sleep(SWEEP_INTERVAL / 2).await;
        assert_eq!(read_progress().await, [0; 3], "{release}");
        let metrics = node.get("/metrics").await;
        for name in ["unchecked_slots", "outdated_namespaces", "outdated_bytes"] {
            assert!(
                String::from_utf8_lossy(&metrics.body).contains(&format!("\ncoldtier_{name} 0"))
            );
        }
        for name in ["documents", "read-only", "tokens", "vectors"] {
            let inspection =
                node.get(&format!("/admin/namespaces/{name}/inspect")).await.expect_json();
            assert_eq!(inspection["segments"][0]["format_version"], 5, "{release} {name}");
        }
        for key in objects.list_keys().iter().filter(|key| key.ends_with("/head")) {
            assert_eq!(objects.get_object(key).unwrap()[4], 5, "{release} {key}");
        }
        tokens::check_contents(&node, release).await;
        values::check_contents(&node).await;
        vectors::check_contents(&node).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "replaces the fixture of the current version"]
async fn write_fixture() {
    let objects = Arc::<MemoryBackend>::default();
    let node = start_node(objects.clone(), large::lower_thresholds).await;
    log::write_contents(&node).await;
    tokens::write_contents(&node).await;
    values::write_contents(&node).await;
    vectors::write_contents(&node).await;
    branch::write_contents(&node).await;
    encrypted::write_contents(&node).await;
    paged::write_contents(&node).await;
    large::write_contents(&node).await;
    store_objects(&objects, &get_fixtures_directory());
    backup::write_backup_fixture().await;
}
