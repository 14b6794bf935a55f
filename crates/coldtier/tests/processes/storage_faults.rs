//! The store is down, hangs, or returns damaged objects. The server crate's `outage` tests check
//! the exact time bounds, in virtual time.

use std::time::{Duration, Instant};

use coldtier_bench::LocalCluster;
use coldtier_bench::client::RequestError;
use coldtier_simstore::{Fault, FaultKind};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::namespace::Namespace;
use crate::support::{
    create_client, create_http_client, format_object_url, list_namespace_objects,
    reserve_cluster_cores, reserve_core, start_cluster, wait_until, wait_until_balanced,
};

/// Far below the query timeout of 30 s, and far above what a busy machine adds to 2 s.
const ERROR_LATENCY_MAX: Duration = Duration::from_secs(10);

/// Returns the status and the body, and checks that a 503 has `Retry-After`.
async fn post_json(url: String, body: Value) -> (u16, Value) {
    let response = create_http_client().post(url).json(&body).send().await.unwrap();
    assert!(response.status() != 503 || response.headers().contains_key("retry-after"));
    (response.status().as_u16(), response.json().await.unwrap())
}

async fn send_query(node_url: &str, namespace: &str, level: &str) -> (u16, Value) {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "consistency": {"level": level}});
    post_json(format!("{node_url}/v2/namespaces/{namespace}/query"), query).await
}

/// Checks each node from the start of an outage until its lease has expired.
async fn verify_outage(cluster: &LocalCluster, description: &str) {
    let verify_node = async |url: &String| {
        let write = json!({"upsert_rows": [{"id": 1}]});
        let write = post_json(format!("{url}/v2/namespaces/written"), write);
        let queries = async {
            let started_at = Instant::now();
            let (status, body) = send_query(url, "uncached", "strong").await;
            println!("{description}: {status} after {:.2?}: {body}", started_at.elapsed());
            assert_eq!((status, &body["code"]), (503, &json!("unavailable")), "{body}");
            wait_until("the lease expires", async || {
                send_query(url, "cached", "strong").await.0 == 503
            })
            .await;
            assert!(started_at.elapsed() < ERROR_LATENCY_MAX);
            assert_eq!(send_query(url, "cached", "eventual").await.0, 200);
        };
        let ((status, body), ()) = tokio::join!(write, queries);
        assert_eq!(status, 503, "{body}");
    };
    join_all(cluster.get_node_urls().iter().map(verify_node)).await;
}

async fn verify_recovery(cluster: &LocalCluster, namespace: &mut Namespace, revision: u32) {
    wait_until_balanced(cluster).await;
    namespace.edit_rows(revision, 1).await;
    namespace.verify_contents().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_survives_a_store_that_is_down_or_hangs() {
    let _reservation = reserve_cluster_cores().await;
    let mut cluster = start_cluster(3, "instant").await;
    wait_until_balanced(&cluster).await;
    let mut namespace = Namespace::load_synthetic(&create_client(&cluster), "cached", 600).await;
    namespace.verify_contents().await;

    cluster.kill_store();
    verify_outage(&cluster, "connections refused").await;
    cluster.restart_store().await.unwrap();
    verify_recovery(&cluster, &mut namespace, 1).await;

    let store = cluster.create_store_client().unwrap();
    store.set_faults(&[Fault::new(FaultKind::Delay { delay_ms: 600_000 })]).await.unwrap();
    verify_outage(&cluster, "no responses").await;
    store.set_faults(&[]).await.unwrap();
    verify_recovery(&cluster, &mut namespace, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_object_is_an_error_that_names_it_until_it_is_restored() {
    let _reservation = reserve_core().await;
    let cluster = start_cluster(1, "instant").await;
    let (client, http) = (create_client(&cluster), create_http_client());
    let namespace = Namespace::load_synthetic(&client, "damaged", 600).await;
    let objects = list_namespace_objects(&cluster, &namespace.name).await;
    let keys = Vec::from_iter(objects.iter().map(|(key, _)| key).filter(|key| !key.contains('!')));
    assert_eq!(keys.len(), 2, "expected a head and a segment");

    for key in keys {
        let url = format_object_url(&cluster, key);
        let original = http.get(&url).send().await.unwrap().bytes().await.unwrap();
        let mut flipped = original.to_vec();
        flipped[original.len() / 2] ^= 1;
        let mut damages = vec![
            http.put(&url).body(flipped),
            http.put(&url).body(original.slice(..original.len() / 2)),
            http.put(&url).body(""),
        ];
        // An absent head means an absent namespace.
        damages.extend((!key.ends_with("/head")).then(|| http.delete(&url)));
        for damage in damages {
            damage.send().await.unwrap().error_for_status().unwrap();
            client.drop_caches().await.unwrap();
            let result = client.send_query(0, &namespace.name, &namespace.build_scan()).await;
            let Err(RequestError::Status { status: 500, message, .. }) = &result else {
                panic!("object {key} is damaged, and the result is {:?}", result.map(drop));
            };
            assert!(message.contains(key), "{message}");
        }
        http.put(&url).body(original).send().await.unwrap().error_for_status().unwrap();
        namespace.verify_contents().await;
    }
}
