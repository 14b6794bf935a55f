//! The client's operations. Each ends with a query of its result.

use std::sync::Arc;
use std::time::Duration;

use http::Request;
use serde_json::{Value, json};

use super::cluster::{Cluster, POLL_INTERVAL};
use super::model::Contents;
use crate::violation::{Check, ViolationKind};

const ID_COUNT: u64 = 60;
/// Covers a failover, and a write that is still in flight.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// Covers the rounds of the backup that the removal of a checkpoint awaits.
const SWEEP_DELAY: Duration = Duration::from_secs(12);

/// Runs one random operation.
pub(super) async fn run_operation(cluster: &Arc<Cluster>) -> Check {
    let (index, source) = (cluster.sample_index(), cluster.sample_index());
    match cluster.random.sample_range(0..20) {
        0..3 => overwrite_rows(cluster, index).await,
        3..5 => edit_rows(cluster, index).await,
        5..11 => reset_namespace(cluster, index, source).await,
        11 => undo_reset(cluster, index, source).await,
        12..15 => restore_snapshot(cluster, index, source).await,
        15 => delete_namespace(cluster, index).await,
        16 => undo_concurrent_deletion(cluster, index).await,
        17 => rotate_key(cluster, index).await,
        18 => purge_namespace(cluster, index).await,
        _ => check_current_rows(cluster, index).await,
    }
}

pub(super) fn get_contents(cluster: &Cluster, index: usize) -> Contents {
    cluster.models.lock()[index].contents.clone()
}

/// Returns the body of a success, or else the error code. An internal error is a violation.
pub(super) async fn send_request(
    cluster: &Cluster,
    method: &str,
    path: &str,
    body: &Value,
) -> Check<Result<Value, String>> {
    let bytes = if body.is_null() { String::new() } else { body.to_string() };
    let request = Request::builder().method(method).uri(path).body(bytes.into());
    let node_index = cluster.random.sample_range(0..cluster.node_count);
    let response = cluster.send_request(node_index, request.expect("the path is valid")).await;
    let Ok(response) = response else { return Ok(Err("unknown_outcome".into())) };
    let reply: Value = serde_json::from_slice(response.body()).unwrap_or_default();
    tracing::info!(method, path, %body, node_index, %reply, time = ?cluster.executor.get_time());
    match reply["code"].as_str() {
        _ if response.status().is_success() => Ok(Ok(reply)),
        Some("internal") | None => ViolationKind::UnexpectedError.fail(format!("{path}: {reply}")),
        Some(code) => Ok(Err(code.into())),
    }
}

/// Like [`send_request`], and repeats a request that was not applied.
async fn retry_request(
    cluster: &Cluster,
    method: &str,
    path: &str,
    body: &Value,
) -> Check<Result<Value, String>> {
    let deadline = cluster.executor.get_time() + RETRY_TIMEOUT;
    loop {
        match send_request(cluster, method, path, body).await? {
            Err(code) if matches!(&*code, "unavailable" | "overloaded") => {}
            reply => return Ok(reply),
        }
        if cluster.executor.get_time() >= deadline {
            return ViolationKind::NoRecovery.fail(format!("{path} is unavailable"));
        }
        cluster.executor.sleep_for(POLL_INTERVAL).await;
    }
}

pub(super) fn format_path(cluster: &Cluster, index: usize, route: &str) -> String {
    format!("/v2/namespaces/{}{route}", cluster.names[index])
}

/// Fails unless a strong query shows one of the `expected` contents, and records those.
pub(super) async fn check_rows(cluster: &Cluster, index: usize, expected: &[Contents]) -> Check {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": ["value"]});
    let path = format_path(cluster, index, "/query");
    let contents = match retry_request(cluster, "POST", &path, &query).await? {
        Ok(reply) => {
            let parse_row = |row: &Value| row["id"].as_u64().zip(row["value"].as_u64());
            Some(reply["rows"].as_array().into_iter().flatten().filter_map(parse_row).collect())
        }
        Err(code) if code == "not_found" => None,
        Err(code) => return ViolationKind::UnexpectedError.fail(format!("{path}: {code}")),
    };
    if !expected.contains(&contents) {
        return ViolationKind::WrongResult.fail(format!("{path}: {contents:?}, not {expected:?}"));
    }
    let head = cluster.get_primary().read_head(&cluster.names[index]).unwrap_or_default();
    cluster.models.lock()[index].record_snapshot(head.snapshot_version, contents);
    Ok(())
}

pub(super) async fn check_current_rows(cluster: &Cluster, index: usize) -> Check {
    check_rows(cluster, index, &[get_contents(cluster, index)]).await
}

/// Sends a write to the namespace, which gives it one of the `results` or is refused with one of
/// `refusals`. Counts `event` if it is acknowledged.
pub(super) async fn apply_write(
    cluster: &Cluster,
    index: usize,
    (method, path, body): (&str, String, Value),
    (results, refusals): (&[Contents], &[&str]),
    event: &'static str,
) -> Check {
    match retry_request(cluster, method, &path, &body).await? {
        Ok(_) => {
            cluster.count_event(event);
            check_rows(cluster, index, results).await
        }
        Err(code) if code == "unknown_outcome" => {
            cluster.executor.sleep_for(RETRY_TIMEOUT).await;
            check_rows(cluster, index, &[results, &[get_contents(cluster, index)]].concat()).await
        }
        Err(code) if refusals.contains(&&*code) => check_current_rows(cluster, index).await,
        Err(code) => ViolationKind::UnexpectedError.fail(format!("{path} with {body}: {code}")),
    }
}

fn format_key(cluster: &Cluster) -> Value {
    let key_name = format!("file:{}", cluster.random.sample_range(0..2));
    json!({"mode": "customer-managed", "key_name": key_name})
}

/// Returns a write of the rows with `ids`, and applies it to `contents`.
fn create_upsert(cluster: &Cluster, ids: &[u64], contents: &mut Contents) -> Value {
    let value = cluster.executor.get_time().as_micros() as u64;
    let rows = Value::from_iter(ids.iter().map(|id| json!({"id": id, "value": value})));
    let mut body = json!({"upsert_rows": rows, "schema": {"value": "uint"}});
    if contents.is_none() && cluster.is_encrypted() {
        body["encryption"] = format_key(cluster);
    }
    contents.get_or_insert_default().extend(ids.iter().map(|&id| (id, value)));
    body
}

/// Replaces every row, and so every segment.
async fn overwrite_rows(cluster: &Cluster, index: usize) -> Check {
    let mut contents = get_contents(cluster, index);
    let body = create_upsert(cluster, &Vec::from_iter(0..ID_COUNT), &mut contents);
    let request = ("POST", format_path(cluster, index, ""), body);
    apply_write(cluster, index, request, (&[contents], &[]), "writes").await
}

/// Replaces one row and deletes another, which keeps most segments.
pub(super) async fn edit_rows(cluster: &Cluster, index: usize) -> Check {
    let mut contents = get_contents(cluster, index);
    let id = cluster.random.sample_range(1..ID_COUNT);
    let mut body = create_upsert(cluster, &[id], &mut contents);
    body["deletes"] = json!([id - 1]);
    contents.get_or_insert_default().remove(&(id - 1));
    let request = ("POST", format_path(cluster, index, ""), body);
    apply_write(cluster, index, request, (&[contents], &[]), "writes").await
}

/// Replaces the namespace by a branch of `source`, or else writes `source`.
pub(super) async fn reset_namespace(cluster: &Cluster, index: usize, source: usize) -> Check {
    let contents = get_contents(cluster, source);
    if contents.is_none() {
        return overwrite_rows(cluster, source).await;
    } else if index == source {
        return Ok(());
    }
    let branch = json!({"source_namespace": cluster.names[source].as_str(), "replace": true});
    let request =
        ("POST", format_path(cluster, index, ""), json!({"branch_from_namespace": branch}));
    apply_write(cluster, index, request, (&[contents], &[]), "branches").await
}

/// Resets the namespace twice, and later gives it or another one an earlier snapshot.
async fn undo_reset(cluster: &Cluster, index: usize, source: usize) -> Check {
    for _ in 0..2 {
        reset_namespace(cluster, index, source).await?;
    }
    wait_for_sweep(cluster, source).await;
    let destination = cluster.random.choose_item(&[index, cluster.sample_index()]);
    restore_snapshot(cluster, destination, index).await?;
    release_segments(cluster, source).await
}

async fn wait_for_sweep(cluster: &Cluster, index: usize) {
    cluster.start_sweep(index);
    cluster.executor.sleep_for(SWEEP_DELAY.mul_f64(cluster.random.sample_range(0.0..1.5))).await;
}

/// After a sweep, leaves the segments of the namespace to its branches alone.
pub(super) async fn release_segments(cluster: &Cluster, index: usize) -> Check {
    wait_for_sweep(cluster, index).await;
    match cluster.random.sample_bool(0.5) {
        true => overwrite_rows(cluster, index).await?,
        false => delete_namespace(cluster, index).await?,
    }
    purge_namespace(cluster, index).await
}

/// Gives the namespace a restore point of `source`.
async fn restore_snapshot(cluster: &Cluster, index: usize, source: usize) -> Check {
    let head = cluster.get_primary().read_head(&cluster.names[source]).unwrap_or_default();
    if head.restore_points.is_empty() {
        return Ok(());
    }
    let (version, _) = cluster.random.choose_item(&head.restore_points);
    let results = cluster.models.lock()[source].list_candidates(version);
    let (route, body, event) = if index == source {
        ("/restore", json!({"as_of": version}), "restores")
    } else {
        let name = cluster.names[source].as_str();
        let branch = json!({"source_namespace": name, "as_of": version, "replace": true});
        ("", json!({"branch_from_namespace": branch}), "restored branches")
    };
    let request = ("POST", format_path(cluster, index, route), body);
    apply_write(cluster, index, request, (&results, &["snapshot_expired", "not_found"]), event)
        .await
}

pub(super) async fn delete_namespace(cluster: &Cluster, index: usize) -> Check {
    let request = ("DELETE", format_path(cluster, index, ""), Value::Null);
    let refusals = get_contents(cluster, index).is_none().then_some("not_found");
    apply_write(cluster, index, request, (&[None], refusals.as_slice()), "deletions").await
}

/// Deletes the namespace while two writes are in flight. Its undo has those that were acknowledged.
async fn undo_concurrent_deletion(cluster: &Cluster, index: usize) -> Check {
    let (before, path) = (get_contents(cluster, index), &format_path(cluster, index, ""));
    if before.is_none() || cluster.engine.lock().restore_point_retention.as_secs() < 3600 {
        return Ok(());
    }
    let send_later = async |method, body: Value| {
        cluster.executor.sleep_for(cluster.random.sample_duration(0.1..=50.0)).await;
        send_request(cluster, method, path, &body).await
    };
    let mut both = before.clone();
    let [(first, with_first), (second, with_second)] = [ID_COUNT, ID_COUNT + 1].map(|id| {
        let mut contents = before.clone();
        create_upsert(cluster, &[id], &mut both);
        let mut body = create_upsert(cluster, &[id], &mut contents);
        body["create_namespace"] = false.into();
        (send_later("POST", body), contents)
    });
    let replies = futures::try_join!(first, second, send_later("DELETE", Value::Null))?;
    let candidates = [before, with_first, with_second, both];
    candidates.iter().for_each(|c| cluster.models.lock()[index].record_candidate(c.clone()));
    let is_unknown =
        |reply: &Result<_, String>| reply.as_ref().is_err_and(|c| c == "unknown_outcome");
    if is_unknown(&replies.0) || is_unknown(&replies.1) || replies.2.is_err() {
        cluster.executor.sleep_for(RETRY_TIMEOUT).await;
        return check_rows(cluster, index, &[&candidates[..], &[None]].concat()).await;
    }
    check_rows(cluster, index, &[None]).await?;
    let expected = &candidates[usize::from(replies.0.is_ok()) + 2 * usize::from(replies.1.is_ok())];
    let head = cluster.get_primary().read_head(&cluster.names[index]).unwrap_or_default();
    let Some((version, _)) = head.restore_points.last() else {
        return ViolationKind::LostWrite
            .fail(format!("the deletion of {path} has no restore point"));
    };
    let request = ("POST", format_path(cluster, index, "/restore"), json!({"as_of": version}));
    apply_write(cluster, index, request, (std::slice::from_ref(expected), &[]), "undone deletions")
        .await
}

async fn rotate_key(cluster: &Cluster, index: usize) -> Check {
    let contents = get_contents(cluster, index);
    if contents.is_none() || !cluster.is_encrypted() {
        return Ok(());
    }
    let path = format!("/v1/namespaces/{}/metadata", cluster.names[index]);
    let request = ("PATCH", path, json!({"encryption": format_key(cluster)}));
    apply_write(cluster, index, request, (&[contents], &[]), "key rotations").await
}

/// It may fail while the store is searched for lost checkpoints, or the backup is behind.
pub(super) async fn purge_namespace(cluster: &Cluster, index: usize) -> Check {
    let path = format_path(cluster, index, "/purge");
    let reply = send_request(cluster, "POST", &path, &Value::Null).await?;
    cluster.count_event(if reply.is_ok() { "purges" } else { "failed purges" });
    check_current_rows(cluster, index).await
}
