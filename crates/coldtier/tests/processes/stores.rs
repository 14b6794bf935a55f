//! Writes and queries on another S3 server and on several buckets, and the stores that `serve` refuses.

use axum::body::Bytes;
use axum::http::request::Parts;
use axum::http::{Response, header};
use coldtier_bench::{Disk, LocalCluster, LocalClusterConfig};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::namespace::Namespace;
use crate::support::{
    create_client, create_config, create_http_client, list_objects, reserve_core, start_cluster,
    wait_until_balanced,
};

fn create_store_config(node_count: usize, stores: &[impl ToString]) -> LocalClusterConfig {
    let stores = stores.iter().map(ToString::to_string).collect();
    LocalClusterConfig { stores, ..create_config(node_count, &[]) }
}

/// Loads, edits and copies namespaces, kills all nodes, deletes their caches and checks every
/// kind of query cold.
async fn verify_writes_and_queries(cluster: &mut LocalCluster, row_counts: &[usize]) {
    let (client, http) = (create_client(cluster), create_http_client());
    let node_url = cluster.get_node_urls().remove(0);
    let load_namespace = async |row_count: &usize| {
        let name = format!("rows-{row_count}");
        let mut namespace = Namespace::load_synthetic(&client, &name, *row_count).await;
        namespace.edit_rows(1, row_count / 4).await;
        namespace.wait_until_settled().await;
        namespace.edit_rows(2, 10).await;
        let mut copy = namespace.clone();
        copy.name = format!("{name}-copy");
        let body = json!({"copy_from_namespace": name}).to_string();
        client.write_with_retries(&copy.name, body.into()).await.unwrap();
        [namespace, copy]
    };
    let namespaces = join_all(row_counts.iter().map(load_namespace)).await.concat();
    client.delete_namespace(&namespaces[0].name).await.unwrap();
    let namespaces = &namespaces[1..];

    cluster.restart_all_nodes(Disk::Empty).await.unwrap();
    wait_until_balanced(cluster).await;
    for kind_index in 0..4 {
        for namespace in namespaces {
            let query = &namespace.build_queries(0)[kind_index];
            assert!(namespace.verify_query(query).await.1 > 0, "{query} was not cold");
        }
        client.drop_caches().await.unwrap();
    }
    join_all(namespaces.iter().map(Namespace::verify_contents)).await;

    let (mut listed_names, mut parameters) = (Vec::new(), vec![("page_size", "2".to_owned())]);
    loop {
        let request = http.get(format!("{node_url}/v1/namespaces")).query(&parameters);
        let page: Value = request.send().await.unwrap().json().await.unwrap();
        let entries = page["namespaces"].as_array().unwrap();
        listed_names.extend(entries.iter().map(|entry| entry["id"].as_str().unwrap().to_owned()));
        let Some(cursor) = page["next_cursor"].as_str() else { break };
        parameters.splice(1.., [("cursor", cursor.to_owned())]);
    }
    let mut expected_names =
        Vec::from_iter(namespaces.iter().map(|namespace| namespace.name.clone()));
    expected_names.sort();
    assert_eq!(listed_names, expected_names);
}

/// Runs if `COLDTIER_TEST_S3_ENDPOINT` is set, as it is in `.ci/run`.
#[tokio::test(flavor = "multi_thread")]
async fn writes_and_queries_work_on_an_external_server() {
    let _reservation = reserve_core().await;
    let Ok(endpoint) = std::env::var("COLDTIER_TEST_S3_ENDPOINT") else {
        return println!("skipped: COLDTIER_TEST_S3_ENDPOINT is not set");
    };
    let prefix = format!("main-job-{:016x}", rand::random::<u64>());
    let mut config =
        create_store_config(3, &[format!("s3://coldtier-test/{prefix}?endpoint={endpoint}")]);
    let keys = [("AWS_ACCESS_KEY_ID", "coldtier"), ("AWS_SECRET_ACCESS_KEY", "coldtier-secret")];
    config.node_environment = keys.map(|(name, value)| (name.into(), value.into())).into();
    // The largest namespace needs a multipart upload.
    verify_writes_and_queries(
        &mut LocalCluster::start(config).await.unwrap(),
        &[100, 1000, 10_000],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_and_queries_work_on_several_buckets() {
    let _reservation = reserve_core().await;
    let config = create_store_config(2, &["s3://first", "s3://second/a/b", "s3://third"]);
    let mut cluster = LocalCluster::start(config).await.unwrap();
    verify_writes_and_queries(&mut cluster, &[100, 400, 500, 600, 700]).await;
    for bucket in ["first", "second", "third"] {
        let objects = list_objects(&cluster, bucket).await;
        assert!(objects.iter().any(|(key, _)| key.ends_with("/head")), "{bucket} has no namespace");
    }
}

/// Asserts that a node on `stores` exits with a failure and logs `expected_message`.
async fn assert_refused(stores: &[String], expected_message: &str) {
    let result = LocalCluster::start(create_store_config(1, stores)).await;
    let error = format!("{:#}", result.err().expect("the node started"));
    assert!(error.contains("exit status: 1") && error.contains(expected_message), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_refuses_a_list_that_does_not_match_the_buckets() {
    let _reservation = reserve_core().await;
    let store = start_cluster(0, "instant").await;
    let format_stores = |buckets: &[&str]| {
        let format_store = |bucket| format!("s3://{bucket}?endpoint={}", store.get_store_url());
        Vec::from_iter(buckets.iter().map(format_store))
    };
    let config = create_store_config(1, &format_stores(&["first", "second"]));
    drop(LocalCluster::start(config.clone()).await.unwrap());
    for buckets in
        [&["second", "first"][..], &["first"], &["first", "new"], &["first", "second", "new"]]
    {
        assert_refused(&format_stores(buckets), "does not match the list").await;
    }
    LocalCluster::start(config).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_refuses_a_store_that_ignores_conditional_writes() {
    let _reservation = reserve_core().await;
    let store = start_cluster(0, "instant").await;
    for ignored_header in [header::IF_MATCH, header::IF_NONE_MATCH] {
        let (store_url, http) = (store.get_store_url(), create_http_client());
        let message = "does not enforce conditional writes";
        let relay_request = move |mut parts: Parts, body: Bytes| async move {
            parts.headers.remove(ignored_header);
            let request = http.request(parts.method, format!("{store_url}{}", parts.uri));
            let response = request.headers(parts.headers).body(body).send().await.unwrap();
            Response::from(response).map(axum::body::Body::new)
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(relay_request)).into_future(),
        );
        let store = format!("s3://port-{}?endpoint=http://{address}", address.port());
        assert_refused(&[store], message).await;
    }
}
