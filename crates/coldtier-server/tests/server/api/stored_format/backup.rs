//! The backup of every release since 0.5.0 can be promoted. It has a branch, a restore point and an
//! encrypted namespace.

use coldtier_engine::{BackupStore, promote_backup, read_version_floor};
use serde_json::Value;

use super::*;

const SOURCE_PATH: &str = "/v2/namespaces/source";
const BRANCH_PATH: &str = "/v2/namespaces/branch";
const ROW_COUNT: u64 = 1500;

fn get_backups_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/backup_fixtures")
}

async fn list_ids(node: &TestNode, query_path: &str) -> Value {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2000});
    collect_ids(&node.post(query_path, query).await.expect_json()["rows"])
}

#[tokio::test(start_paused = true)]
async fn every_backup_fixture_can_be_promoted_and_queried() {
    let entries = Vec::from_iter(fs::read_dir(get_backups_directory()).unwrap());
    assert!(!entries.is_empty());
    for entry in entries {
        let (directory, objects) = (entry.unwrap().path(), Arc::<MemoryBackend>::default());
        println!("checking {}", directory.display());
        load_objects(&directory, "", &objects);
        let runtime = Runtime::new(VirtualPlatform::new(0));
        promote_backup(vec![objects.clone()], false, &runtime).await.unwrap();
        let version_floor = read_version_floor(objects.clone(), &runtime).await.unwrap();
        let node = start_node(objects, |config| config.version_floor = version_floor).await;
        let listing = node.get("/v1/namespaces").await.expect_json();
        assert_eq!(collect_ids(&listing["namespaces"]), json!(["branch", "encrypted", "source"]));
        encrypted::check_contents(&node).await;
        let all_ids = Value::from_iter(0..ROW_COUNT);
        assert_eq!(list_ids(&node, &format!("{SOURCE_PATH}/query?as_of=1")).await, all_ids);
        assert_eq!(list_ids(&node, &format!("{SOURCE_PATH}/query")).await, json!([0]));

        // Only the copied checkpoint keeps the source's segment for its branch.
        node.send_request("DELETE", SOURCE_PATH, &[], ()).await.expect_json();
        let purge = node.post(&format!("{SOURCE_PATH}/purge"), json!({})).await.expect_json();
        assert_eq!(purge["retaining_branches"], json!(["branch"]));
        assert_eq!(list_ids(&node, &format!("{BRANCH_PATH}/query")).await, all_ids);
    }
}

/// Replaces the fixture of the current release.
pub(super) async fn write_backup_fixture() {
    let backup = Arc::<MemoryBackend>::default();
    let backup_store = Some(BackupStore(vec![backup.clone()]));
    let node = start_node(Arc::default(), |config| config.backup_store = backup_store).await;
    encrypted::write_contents(&node).await;
    for (path, write) in [
        (SOURCE_PATH, json!({"upsert_columns": {"id": Vec::from_iter(0..ROW_COUNT)}})),
        (BRANCH_PATH, json!({"branch_from_namespace": "source"})),
        (SOURCE_PATH, json!({"deletes": Vec::from_iter(1..ROW_COUNT)})),
    ] {
        node.post(path, write).await.expect_json();
    }
    let requested = node.post("/admin/backup", json!({})).await.expect_json();
    tokio::time::sleep(Duration::from_secs(30)).await;
    let status = node.get("/admin/backup").await.expect_json();
    assert!(status["complete_until"].as_str() >= requested["requested_until"].as_str(), "{status}");
    store_objects(&backup, &get_backups_directory());
}
