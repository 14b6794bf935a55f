//! `coldtier backup`, `restore` and `verify`, on processes.

use std::process::{Command, Output};

use coldtier_bench::{LocalCluster, LocalClusterConfig};
use coldtier_storage::keys::get_head_key;
use serde_json::{Value, json};

use crate::support::*;

const BACKUP_OPTION: &str = "--backup-store=s3://backup";
const STORE_OPTION: &str = "--store=s3://coldtier";

fn run_command(cluster: &LocalCluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).env("COLDTIER_URL", &cluster.get_node_urls()[0]);
    command.envs([("AWS_ACCESS_KEY_ID", "local"), ("AWS_SECRET_ACCESS_KEY", "local")]);
    command.env("AWS_ENDPOINT_URL", cluster.get_store_url()).env("AWS_ALLOW_HTTP", "true");
    command.output().unwrap()
}

#[track_caller]
fn assert_output(cluster: &LocalCluster, arguments: &[&str], expected: &str) {
    let output = run_command(cluster, arguments);
    let has_text = String::from_utf8_lossy(&output.stdout).contains(expected);
    assert!(output.status.success() && has_text, "{arguments:?}: {output:?}");
}

async fn post_json(cluster: &LocalCluster, path: &str, body: Value) -> Value {
    let url = format!("{}/v2/namespaces/{path}", cluster.get_node_urls()[0]);
    create_http_client().post(url).json(&body).send().await.unwrap().json().await.unwrap()
}

async fn count_rows(cluster: &LocalCluster, name: &str) -> Value {
    let query = json!({"aggregate_by": {"count": ["Count"]}, "filters": ["text", "NotEq", "x"]});
    post_json(cluster, &format!("{name}/query"), query).await["aggregations"]["count"].take()
}

#[tokio::test]
async fn commands_undo_deletions_repair_a_namespace_and_promote_the_backup() {
    let _core = reserve_core().await;
    let config = create_config(2, &[BACKUP_OPTION, "--backup-interval=1s"]);
    let mut cluster = LocalCluster::start(config).await.unwrap();
    let create_row =
        |id| json!({"id": id, "text": format!("{:x}", rand::random::<u128>()).repeat(8)});
    for name in ["team-a", "team-b", "other"] {
        post_json(
            &cluster,
            name,
            json!({"upsert_rows": Vec::from_iter((0..5000).map(create_row))}),
        )
        .await;
    }
    let time = chrono::Utc::now().to_rfc3339();
    post_json(&cluster, "team-a", json!({"delete_by_filter": ["id", "Gte", 10]})).await;
    create_client(&cluster).delete_namespace("team-b").await.unwrap();
    assert_output(&cluster, &["restore", "team-a"], "row_deletion");
    assert_output(
        &cluster,
        &["restore", "team-a", "--as-of", &time, "--into=copy"],
        "5000 rows in copy",
    );
    assert_output(
        &cluster,
        &["restore", "--prefix=team-", "--as-of", &time],
        "Restored 2 namespaces",
    );
    let read_log = |index| {
        std::fs::read_to_string(cluster.get_data_directory().join(format!("node-{index}.log")))
    };
    let logs = [0, 1].map(|index| read_log(index).unwrap()).concat();
    for entry in ["row_deletion", "restore_namespace"] {
        assert!(logs.lines().any(|line| line.contains("audit") && line.contains(entry)), "{logs}");
    }

    assert_output(&cluster, &["backup"], "has every write");
    assert!(read_metric(&cluster, "backup_lag_seconds").await < 60);
    assert_output(&cluster, &["verify", BACKUP_OPTION], "Checked 4 namespaces");
    assert_output(&cluster, &["backup", "--overwrite=team-a"], "has every write");
    let cache_option =
        format!("--cache-dir={}", cluster.get_data_directory().join("unused").display());
    for command in [&["verify"][..], &["serve", "--listen=127.0.0.1:0", &cache_option]] {
        let options = [STORE_OPTION, "--backup-store=s3://coldtier/"];
        let output = run_command(&cluster, &[command, &options].concat());
        let has_cause = String::from_utf8_lossy(&output.stderr).contains("is also a --store");
        assert!(!output.status.success() && has_cause, "{output:?}");
    }
    let copy_url = format!("{}/backup/{}", cluster.get_store_url(), get_head_key("other"));
    let damage = create_http_client().put(copy_url).body("damaged");
    damage.send().await.unwrap().error_for_status().unwrap();
    let repair = ["verify", STORE_OPTION, BACKUP_OPTION, "--check-backup", "--repair"];
    assert_output(&cluster, &repair, "1 damaged, 1 repaired");
    assert_output(&cluster, &["verify", BACKUP_OPTION], "0 damaged");
    let head_url = format_object_url(&cluster, &get_head_key("other"));
    create_http_client().delete(head_url).send().await.unwrap().error_for_status().unwrap();
    let output = run_command(&cluster, &["verify", STORE_OPTION]);
    assert!(!output.status.success() && output.stdout.starts_with(b"other: "), "{output:?}");
    assert_output(
        &cluster,
        &["verify", STORE_OPTION, BACKUP_OPTION, "--repair"],
        "1 damaged, 1 repaired",
    );
    assert_output(
        &cluster,
        &["restore", "--prefix=team-", "--from-backup", "--into=old-"],
        "Restored 2 namespaces",
    );
    assert_output(&cluster, &["backup"], "has every write");

    cluster.kill_nodes(2);
    assert_output(&cluster, &["restore", "--promote", BACKUP_OPTION], "acknowledged before");
    let stores = vec![format!("s3://backup?endpoint={}", cluster.get_store_url())];
    let promoted = LocalCluster::start(LocalClusterConfig { stores, ..create_config(1, &[]) });
    let promoted = promoted.await.unwrap();
    for name in ["team-a", "team-b", "other", "copy", "old-a", "old-b"] {
        assert_eq!(count_rows(&promoted, name).await, 5000, "{name}");
    }
}
