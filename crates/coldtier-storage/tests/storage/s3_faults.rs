//! The S3 backend's classification of real HTTP failures.

use coldtier_simstore::{Fault, FaultKind, Profile, SimulatedStore};
use coldtier_storage::{GetOutcome, Priority, SwapOutcome};

use crate::support::{Client, KEY, create_s3_backend, generate_bytes};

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
        let context = client.create_context(Priority::Commit);
        let outcome = client.storage.swap(&key, "head".into(), None, &context).await;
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
    assert!(matches!(result, (SwapOutcome::NotApplied(_), 1)), "{result:?}");
}

#[tokio::test]
async fn truncated_body_is_read_again() {
    let directory = tempfile::tempdir().unwrap();
    let store = SimulatedStore::start_local(directory.path(), Profile::Instant).await.unwrap();
    let client = Client::new(create_s3_backend(&store.get_endpoint(), "bucket", "secret"));
    let (contents, context) = (generate_bytes(0, 100_000), client.create_context(Priority::Query));
    client.storage.put(KEY, contents.clone(), &context).await.unwrap();
    let fault = Fault { remaining_count: Some(2), ..Fault::new(FaultKind::TruncateBody) };
    store.create_admin_client().unwrap().set_faults(&[fault]).await.unwrap();
    let outcome = client.storage.get(KEY, None, &context).await.unwrap();
    assert!(matches!(outcome, GetOutcome::Found { bytes, .. } if bytes == contents));
}

#[tokio::test]
async fn refused_connection_is_a_definite_failure() {
    // A bound socket that does not listen refuses connections and reserves its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let client = Client::new(create_s3_backend(&endpoint, "bucket", "secret"));
    let context = client.create_context(Priority::Commit);
    let outcome = client.storage.swap(KEY, "head".into(), None, &context).await;
    assert!(matches!(outcome, SwapOutcome::NotApplied(_)), "{outcome:?}");
}
