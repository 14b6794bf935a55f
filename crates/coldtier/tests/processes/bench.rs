use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use coldtier_simstore::{Profile, SimulatedStore};
use serde_json::Value;
use tokio::process::Command;

use crate::support::{EXECUTABLE, reserve_cluster_cores, reserve_core, start_cluster};

/// Runs `coldtier bench run` and returns its report. A wrong or stale answer fails the command.
async fn run_workload(options: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["bench", "run"]).args(options.split_whitespace()).arg("--output=report.json");
    let output = command.current_dir(&directory).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let last_line = str::from_utf8(&output.stdout).unwrap().lines().last().unwrap();
    assert!(last_line.starts_with(report["headline"]["name"].as_str().unwrap()), "{last_line}");
    report
}

#[tokio::test]
async fn cold_workload_counts_one_read_for_a_small_edited_namespace() {
    let _reservation = reserve_cluster_cores().await;
    let report =
        run_workload("cold --nodes 1 --rows 50 --namespaces 32 --samples 1 --edits 2").await;
    assert_eq!(report["check"]["oracle_count"], 64);
    let results = &report["results"]["all"];
    assert_eq!(results["cold"]["reported_cost"]["max_round_trips"], 1);
    // Each class has one query. No read is hedged before 1.75 times the store's latency of 80 ms.
    for (name, class) in report["results"]["classes"].as_object().unwrap() {
        assert_eq!(class["cold"]["count"], 1);
        let latency_ms = class["cold"]["p50_ms"].as_f64().unwrap();
        let read_count = &class["store_log"]["query"]["mean_requests"];
        let is_hedged = read_count == 2.0 && latency_ms > 140.0;
        assert!(read_count == 1.0 || is_hedged, "{name} took {read_count} reads, {latency_ms} ms");
    }
    let mean_requests = results["store_log"]["query"]["mean_requests"].as_f64().unwrap();
    assert!((1.0..1.5).contains(&mean_requests), "mean_requests is {mean_requests}");
    assert_eq!(results["cold"]["cache_hit_count"], 0);
}

#[tokio::test]
async fn workloads_leave_the_corpus_as_loaded() {
    let _reservation = reserve_core().await;
    let cluster = start_cluster(1, "instant").await;
    let (node_url, store_url) = (&cluster.get_node_urls()[0], cluster.get_store_url());
    let target = format!("--url {node_url} --store-url {store_url} --rows 50 --namespaces 4");
    let traffic = "--skip-load --warmup 0s --duration 1s --rate 200 --write-ratio 0.2";
    assert_eq!(run_workload(&format!("ingest {target}")).await["results"]["row_count"], 200.0);

    let report = run_workload(&format!("steady {target} {traffic}")).await;
    assert!(report["results"]["warm_writes"]["file_saves"]["count"].as_u64() > Some(0));
    // These answers match the oracle only if the previous run restored the files that it edited.
    let report = run_workload(&format!("cache-loss {target} {traffic} --traffic-seed 1")).await;
    assert!(report["check"]["oracle_count"].as_u64() > Some(0));
    assert_eq!(report["results"]["time_series"].as_array().unwrap().len(), 1);
    let tail = &report["results"]["tail"];
    assert!(tail["per_query"]["head writes"]["requests"].as_f64() > Some(0.0), "{tail}");
    assert!(tail["later_queries"]["count"].as_u64() > Some(0), "{tail}");
}

#[tokio::test]
async fn monorepo_workload_checks_hard_queries_and_a_branch_switch() {
    let _reservation = reserve_cluster_cores().await;
    let report = run_workload(
        "monorepo --corpus skewed-fleet --max-rows 1000 --rows 100 --namespaces 20 --first-rows 6000 \
         --nodes 1 --store-arg=--profile=instant --warmup 1s --duration 2s --monorepo-rate 80 \
         --hard-share 0.3 --branch-switch-rows 4500 --fault cache-loss --fault-duration 1s",
    )
    .await;
    let [warm, _, _] = &report["results"]["phases"].as_array().unwrap()[..] else {
        panic!("expected 3 phases: {report}");
    };
    for group in ["ordinary_queries", "hard_queries", "neighbor_queries"] {
        assert!(warm[group]["sample_count"].as_u64() > Some(0), "{group} has no checked answer");
    }
    let count_queries = |group| warm[group]["count"].as_u64().unwrap();
    assert_eq!((count_queries("ordinary_queries") + count_queries("hard_queries")) % 8, 0);
    assert_eq!(warm["writes"]["branch_switches"]["count"], 1);
}

#[tokio::test]
async fn fleet_corpus_is_stored_once_in_each_bucket_and_restored_after_a_run() {
    let _reservation = reserve_cluster_cores().await;
    let directory = tempfile::tempdir().unwrap();
    let options = format!(
        "--corpus fleet --namespaces 40 --sources 2 --rows 1000 --nodes 1 --buckets a,b,c \
         --store-arg=--profile=instant --data-dir {} --warmup 0s --duration 2s --rate 100 \
         --write-ratio 0.2",
        directory.path().display()
    );
    let report = run_workload(&format!("cache-loss {options}")).await;
    let count_queries = |group| report["results"][group]["count"].as_u64().unwrap();
    assert!((1..=40).contains(&count_queries("first_queries")));
    assert_eq!(
        count_queries("first_queries") + count_queries("later_queries"),
        count_queries("queries")
    );
    assert!(report["results"]["per_query"]["store_requests"].as_f64() > Some(0.0));

    let list_directory = |path| std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let blobs = list_directory(directory.path().join("store/blobs")).flat_map(list_directory);
    let linked_count = blobs.filter(|path| path.metadata().unwrap().nlink() > 1).count();
    assert!(linked_count >= 40 + 2 * 3, "linked_count is {linked_count}");

    let report = run_workload(&format!("steady {options} --skip-load --traffic-seed 1")).await;
    assert_eq!(report["check"]["oracle_count"], report["results"]["queries"]["count"]);
}

#[tokio::test]
async fn scenario_workload_applies_and_reports_each_phase() {
    let _reservation = reserve_cluster_cores().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let phases = serde_json::json!([
        {"name": "steady", "seconds": 2},
        {"name": "cache loss", "seconds": 4, "rate_percent": 300, "drop_caches": true},
    ]);
    std::fs::write(&file, phases.to_string()).unwrap();
    let options = "--nodes 1 --rows 50 --namespaces 4 --warmup 0s --rate 50 --write-ratio 0";
    let report =
        run_workload(&format!("scenario --phases-file {} {options}", file.path().display())).await;

    let [steady, loss] = [0, 1].map(|index| &report["results"]["phases"][index]);
    let count_queries = |phase: &Value| phase["queries"]["count"].as_u64().unwrap();
    assert!(count_queries(loss) > 3 * count_queries(steady));
    assert_eq!(steady["first_queries"]["count"], 0);
    assert_eq!(loss["first_queries"]["count"], 4);
    assert_eq!(loss["time_series"].as_array().unwrap().len(), 4);
    assert!(loss["queries"]["cache_hit_count"].as_u64() < Some(count_queries(loss)));
}

#[tokio::test]
async fn scenario_workload_survives_a_lost_generator_and_store_shard() {
    let _reservation = reserve_cluster_cores().await;
    let cluster = start_cluster(1, "instant").await;
    let directory = tempfile::tempdir().unwrap();
    let [phases_path, report_path] = ["phases", "report"].map(|name| directory.path().join(name));
    let phases = serde_json::json!([
        {"name": "first loss", "seconds": 1, "drop_caches": true},
        {"name": "shard 0 is killed", "seconds": 4},
        {"name": "second loss", "seconds": 2, "drop_caches": true, "profile": "instant"},
    ]);
    std::fs::write(&phases_path, phases.to_string()).unwrap();
    let lost_store = SimulatedStore::start_local(&directory.path().join("store"), Profile::Instant)
        .await
        .unwrap();
    let options = format!(
        "scenario --url {} --store-url {},{} --phases-file {} --run-id test --rows 50 \
         --namespaces 16 --zipf-exponent 0 --warmup 0s --rate 200 --write-ratio 0",
        cluster.get_node_urls()[0],
        cluster.get_store_url(),
        lost_store.get_endpoint(),
        phases_path.display()
    );
    let run_lost_shard = async {
        let mut command = Command::new(EXECUTABLE);
        command.args(["bench", "run"]).args(options.split_whitespace()).kill_on_drop(true);
        let mut child =
            command.args(["--shard=0/2", "--output"]).arg(&report_path).spawn().unwrap();
        while !report_path.exists() {
            assert_eq!(child.try_wait().unwrap(), None);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        child.kill().await.unwrap();
        lost_store.stop().await;
    };
    let live_options = format!("{options} --shard 1/2");
    let (report, ()) = tokio::join!(run_workload(&live_options), run_lost_shard);

    let partial: Value = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
    assert_eq!(partial["results"]["phases"][0]["first_queries"]["count"], 8);
    assert_eq!(partial["check"], Value::Null);
    let second_loss = &report["results"]["phases"][2];
    assert_eq!(second_loss["first_queries"]["count"], 8);
    // A query of the previous phase that is still in flight can take a namespace's cache miss.
    assert!(second_loss["first_queries"]["cache_hit_count"].as_u64() < Some(8));
    assert_eq!(second_loss["unresponsive_stores"], serde_json::json!([1]));
    assert!(second_loss["store_usage"]["read_count"].as_u64() >= Some(2));
    assert!(second_loss["setup_error"].as_str().unwrap().contains("store shard 1"));
}

#[tokio::test]
async fn scenario_workload_kills_and_restarts_nodes() {
    let _reservation = reserve_cluster_cores().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let phases = serde_json::json!([
        {"name": "kill", "seconds": 3, "nodes": {"action": "kill", "count": 1}},
        {"name": "restart", "seconds": 1, "nodes": {"action": "restart", "disk": "empty"}},
    ]);
    std::fs::write(&file, phases.to_string()).unwrap();
    let options = "--nodes 1 --rows 50 --namespaces 4 --warmup 2s --rate 50 --write-ratio 0.25";
    let report =
        run_workload(&format!("scenario --phases-file {} {options}", file.path().display())).await;

    let [kill, restart] = [0, 1].map(|index| &report["results"]["phases"][index]);
    assert_eq!(kill["unready_node_count"], 1);
    // The node is ready only when the lease of its predecessor has expired.
    assert!(restart["setup_error"].as_str().unwrap().contains("longer than the phase"));
    assert!(report["check"]["read_back_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn failure_workload_finds_the_other_buckets_available() {
    let _reservation = reserve_cluster_cores().await;
    let cluster = "--nodes 3 --zones 3 --buckets a,b --failures map-bucket --recovery 0s";
    let traffic = "--rows 50 --namespaces 8 --warmup 1s --duration 6s --rate 50 --write-ratio 0.25";
    let report = run_workload(&format!("failure {cluster} {traffic}")).await;

    let outage = &report["results"]["failures"][0];
    for requests in [&outage["later_queries"], &outage["writes"]["file_saves"]] {
        assert!(requests["count"].as_u64() > Some(0) && requests["failure_count"] == 0, "{outage}");
    }
    assert_eq!(outage["unready_node_count"], 0);
    assert!(!report["errors"].as_array().unwrap().is_empty(), "the outage failed no request");
    assert!(report["results"]["baseline"]["cross_zone_bytes_per_query"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn node_loss_workload_writes_a_record_that_check_accepts() {
    let _reservation = reserve_core().await;
    let cluster = start_cluster(2, "instant").await;
    let directory = tempfile::tempdir().unwrap();
    let (urls, record) = (cluster.get_node_urls().join(","), directory.path().join("record.jsonl"));
    let options = "--rows 50 --namespaces 2 --single-owner --warmup 0s --duration 1s --recovery 3s";
    let report =
        run_workload(&format!("node-loss --url {urls} --record {} {options}", record.display()))
            .await;
    assert!(report["results"]["record"]["counts"]["writes acknowledged"].as_u64() > Some(128));
    assert!(report["results"]["record"]["counts"]["rounds: reads"].as_u64() > Some(96));
    assert!(report["results"]["record"]["counts"]["rounds: listings"].as_u64() >= Some(48));
    assert_eq!(report["results"]["write_recovery"]["percent_after"], 100.0);

    let check = || Command::new(EXECUTABLE).args(["bench", "check"]).arg(&record).output();
    assert!(check().await.unwrap().status.success());
    let lines = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, lines.replacen(r#""links":[[0,"#, r#""links":[[99999,"#, 1)).unwrap();
    assert!(!check().await.unwrap().status.success());
}

#[tokio::test]
async fn deploy_workload_fails_no_request() {
    let _reservation = reserve_cluster_cores().await;
    let options = "--nodes 2 --rows 50 --namespaces 8 --warmup 0s --disks empty";
    let report = run_workload(&format!("deploy {options}")).await;
    assert!(report["results"]["deploys"][0]["queries"]["count"].as_u64() > Some(0));
    assert_eq!(report["errors"], serde_json::json!([]));
}

#[tokio::test]
async fn hot_tenant_workload_checks_the_answers_of_a_saturated_namespace() {
    let _reservation = reserve_cluster_cores().await;
    let options = "--nodes 2 --node-arg=--threads=1 --rows 50 --namespaces 2 --connections 2";
    // With this --check-count every answer is checked, however few a slow machine gives.
    let phases = "--phases saturate,expensive --warmup 0s --duration 2s --check-count 100000";
    let report = run_workload(&format!("hot-tenant {options} {phases}")).await;
    let phases = &report["results"]["phases"];
    assert!(phases[0]["tenant_queries"]["sample_count"].as_u64() > Some(0));
    assert!(phases[1]["record"]["expensive_queries"]["answered_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn cold_workload_checks_and_restores_deleted_directories() {
    let _reservation = reserve_cluster_cores().await;
    let directory = tempfile::tempdir().unwrap();
    let options = format!(
        "cold --data-dir {} --store-arg=--profile=instant --nodes 1 --rows 2000 --namespaces 1 \
         --classes keyword,excluding --samples 2 --cold-only",
        directory.path().display()
    );
    let report = run_workload(&format!("{options} --edits 4 --directory-deletes 2")).await;
    assert_eq!(report["results"]["edits"]["branch_switches"]["count"], 2);
    assert_eq!(report["check"]["oracle_count"], 8);
    assert_eq!(run_workload(&format!("{options} --skip-load")).await["check"]["oracle_count"], 8);
}

#[tokio::test]
async fn overload_workload_offers_each_multiple_of_the_capacity() {
    let _reservation = reserve_cluster_cores().await;
    let options = "--nodes 1 --rows 50 --namespaces 4 --rate 100 --write-ratio 0";
    let phases = "--factors 2,4 --warmup 1s --duration 2s --recovery 1s";
    let report = run_workload(&format!("overload {options} {phases}")).await;
    for (index, expected_rate) in [200.0, 400.0].into_iter().enumerate() {
        let overload = &report["results"]["overloads"][index];
        let offered_rate = overload["offered_rate"].as_f64().unwrap();
        assert!((offered_rate / expected_rate - 1.0).abs() < 0.2, "offered_rate is {offered_rate}");
        assert_eq!(overload["time_series"].as_array().unwrap().len(), 3);
    }
}

#[tokio::test]
async fn scattered_monorepo_answers_every_query_when_its_busiest_node_is_killed() {
    let _reservation = reserve_cluster_cores().await;
    let report = run_workload(
        "monorepo --namespaces 1 --first-rows 6000 --batch-rows 1000 --nodes 3 \
         --node-arg=--max-segment-rows=1500 --store-arg=--profile=instant --warmup 1s --duration 2s \
         --monorepo-rate 40 --save-rate 0 --branch-switch-rows 0 --fault kill --fault-duration 3s",
    )
    .await;
    for phase in report["results"]["phases"].as_array().unwrap() {
        assert_eq!(phase["errors"], serde_json::json!([]), "{phase}");
    }
    assert!(report["results"]["phases"][1]["ordinary_queries"]["sample_count"].as_u64() > Some(0));
}
