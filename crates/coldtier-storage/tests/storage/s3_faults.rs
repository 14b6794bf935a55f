//! The S3 backend's classification of real HTTP failures.

use std::sync::Arc;

use coldtier_simstore::{Fault, FaultKind, Profile, SimulatedStore};
use coldtier_storage::backend::{Operation, PutCondition, Request, Response};
use coldtier_storage::{
    BackendError, GetOutcome, ObjectEntry, RequestClass, S3Backend, S3Config, SwapOutcome,
};
use http::StatusCode;

use crate::mock_server::start_mock_server;
use crate::support::{Client, KEY, create_s3_backend, create_s3_config, generate_bytes};

#[tokio::test]
async fn swap_is_resent_only_after_a_definite_failure() {
    let directory = tempfile::tempdir().unwrap();
    let store = SimulatedStore::start_local(directory.path(), Profile::Instant).await.unwrap();
    let client = Client::new(create_s3_backend(&store.get_endpoint(), "bucket", "secret"));
    let admin = store.create_admin_client().unwrap();
    let swap_with_fault = async |kind: FaultKind| {
        let key = format!("0000/{:x}", rand::random::<u64>());
        admin.set_faults(&[Fault { remaining_count: Some(1), ..Fault::new(kind) }]).await.unwrap();
        admin.reset_counters().await.unwrap();
        let context = client.create_context(RequestClass::Foreground);
        let outcome = client.storage.swap_object(&key, "head".into(), None, &context).await;
        (outcome, admin.get_counters().await.unwrap().total.request_count)
    };
    for kind in [FaultKind::Outage, FaultKind::DropResponse, FaultKind::Error { status: 500 }] {
        let result = swap_with_fault(kind).await;
        assert!(matches!(result, (SwapOutcome::Unknown(_), 1)), "{result:?}");
    }
    for status in [409, 429] {
        let result = swap_with_fault(FaultKind::Error { status }).await;
        assert!(matches!(result, (SwapOutcome::Committed(_), 2)), "{result:?}");
    }
    let result = swap_with_fault(FaultKind::Error { status: 403 }).await;
    assert!(matches!(result, (SwapOutcome::Unknown(_), 1)), "{result:?}");
}

#[tokio::test]
async fn truncated_body_is_read_again() {
    let directory = tempfile::tempdir().unwrap();
    let store = SimulatedStore::start_local(directory.path(), Profile::Instant).await.unwrap();
    let client = Client::new(create_s3_backend(&store.get_endpoint(), "bucket", "secret"));
    let (contents, context) =
        (generate_bytes(0, 100_000), client.create_context(RequestClass::Foreground));
    client.storage.put_object(KEY, contents.clone(), &context).await.unwrap();
    let fault = Fault { remaining_count: Some(2), ..Fault::new(FaultKind::TruncateBody) };
    store.create_admin_client().unwrap().set_faults(&[fault]).await.unwrap();
    let outcome = client.storage.get_object(KEY, None, &context).await.unwrap();
    assert!(matches!(outcome, GetOutcome::Found { bytes, .. } if bytes == contents));
}

#[tokio::test]
async fn refused_connection_is_a_definite_failure() {
    // A bound socket that does not listen refuses connections and reserves its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let client = Client::new(create_s3_backend(&endpoint, "bucket", "secret"));
    let context = client.create_context(RequestClass::Foreground);
    let outcome = client.storage.swap_object(KEY, "head".into(), None, &context).await;
    assert!(matches!(outcome, SwapOutcome::NotApplied(_)), "{outcome:?}");
}

#[tokio::test]
async fn connect_timeout_is_a_definite_failure() {
    // The listener never answers the TLS handshake.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let result = send_swap(&format!("https://{}", listener.local_addr().unwrap())).await;
    assert!(matches!(result, Err(BackendError::NotSent(_))), "{result:?}");
}

#[tokio::test]
async fn service_unavailable_is_throttling() {
    let endpoint = start_mock_server(|_| {
        (StatusCode::SERVICE_UNAVAILABLE, "<Error><Code>ServiceUnavailable</Code></Error>".into())
    });
    assert_eq!(send_swap(&endpoint.await).await, Err(BackendError::Throttled));
}

/// S3 returns such pages while it skips delete markers.
#[tokio::test]
async fn listing_continues_after_empty_truncated_pages() {
    let endpoint = start_mock_server(|uri| {
        let token = uri.split(['?', '&']).find_map(|pair| pair.strip_prefix("continuation-token="));
        let page = match token {
            None => "<NextContinuationToken>second</NextContinuationToken>",
            Some("second") => "<NextContinuationToken>third</NextContinuationToken>",
            Some(_) => {
                "<Contents><Key>x0/a</Key><Size>0</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            }
        };
        (StatusCode::OK, format!("<ListBucketResult>{page}</ListBucketResult>"))
    });
    let config = create_s3_config(&endpoint.await, "bucket", "secret");
    let backend = S3Backend::new(&S3Config { prefix: String::new(), ..config }).unwrap();
    let client = Client::new(Arc::new(backend));
    let entries = client
        .storage
        .list_objects("x0/", None, 10, &client.create_context(RequestClass::Foreground))
        .await;
    let modified_at_ms = Some(1_577_836_800_000);
    assert_eq!(
        entries,
        Ok(vec![ObjectEntry { key: "x0/a".into(), length: 0, modified_at_ms, etag: None }])
    );
}

async fn send_swap(endpoint: &str) -> Result<Response, BackendError> {
    let operation = Operation::Put { body: "head".into(), condition: PutCondition::IfAbsent };
    let request =
        Request { key: KEY.into(), operation, class: RequestClass::Foreground, sink: None };
    create_s3_backend(endpoint, "bucket", "secret").execute(request).await
}
