use coldtier_simstore::{AdminError, Fault, FaultKind, Operation};
use object_store::ObjectStoreExt;

use crate::fixture::{Fixture, build_client, generate_bytes, wait_until};

async fn inject_once(fixture: &Fixture, kind: FaultKind) {
    let fault = Fault { remaining_count: Some(1), ..Fault::new(kind) };
    fixture.admin.set_faults(&[fault]).await.unwrap();
}

#[tokio::test]
async fn failed_put_applies_only_if_its_response_was_dropped() {
    let fixture = Fixture::start_store().await;
    fixture.put_bytes("key", "old").await;
    for (kind, expected) in [
        (FaultKind::Outage, "old"),
        (FaultKind::Error { status: 500 }, "old"),
        (FaultKind::DropResponse, "new"),
    ] {
        inject_once(&fixture, kind).await;
        fixture.client.put(&"key".into(), "new".into()).await.unwrap_err();
        assert_eq!(fixture.get_bytes("key").await.unwrap(), expected);
    }
    assert_eq!(fixture.admin.get_counters().await.unwrap().total.fault_count, 3);
}

#[tokio::test]
async fn late_write_checks_its_precondition_when_it_lands() {
    let fixture = Fixture::start_store().await;
    let etag = fixture.put_bytes("superseded", "old").await;
    for (key, etag, delay_ms) in [("superseded", Some(&*etag), 2000), ("created", None, 2200)] {
        inject_once(&fixture, FaultKind::LateWrite { delay_ms }).await;
        fixture.swap_bytes(key, "late", etag).await.unwrap_err();
    }
    fixture.get_bytes("created").await.unwrap_err();
    fixture.put_bytes("superseded", "newer").await;
    wait_until(async || fixture.get_bytes("created").await.is_ok()).await;
    assert_eq!(fixture.get_bytes("superseded").await.unwrap(), "newer");
}

#[tokio::test]
async fn body_faults_damage_the_response_and_not_the_object() {
    let fixture = Fixture::start_store().await;
    for bytes in [generate_bytes(1), generate_bytes(100), generate_bytes(900_000)] {
        fixture.put_bytes("key", bytes.clone()).await;
        inject_once(&fixture, FaultKind::TruncateBody).await;
        let response = fixture.client.get(&"key".into()).await.unwrap();
        response.bytes().await.unwrap_err();

        inject_once(&fixture, FaultKind::CorruptBody).await;
        let corrupt = fixture.get_bytes("key").await.unwrap();
        let differences =
            std::iter::zip(&bytes, &corrupt).map(|(left, right)| (left ^ right).count_ones());
        assert_eq!((corrupt.len(), differences.sum::<u32>()), (bytes.len(), 1));
        assert_eq!(fixture.get_bytes("key").await.unwrap(), bytes);
    }
}

#[tokio::test]
async fn fault_affects_only_its_scope() {
    let fixture = Fixture::start_store().await;
    let fault = Fault {
        probability: Some(0.5),
        operations: vec![Operation::Get],
        key_contains: Some("/head".into()),
        access_key_id: Some("client".into()),
        ..Fault::new(FaultKind::Error { status: 503 })
    };
    fixture.admin.set_faults(&[fault]).await.unwrap();
    fixture.put_bytes("a/head", "value").await;
    fixture.put_bytes("a/segment", "value").await;
    let other_client = build_client(&fixture.store, "bucket", "other");
    let mut failure_count = 0;
    for _ in 0..200 {
        failure_count += u32::from(fixture.get_bytes("a/head").await.is_err());
        fixture.get_bytes("a/segment").await.unwrap();
        fixture.client.head(&"a/head".into()).await.unwrap();
        other_client.get(&"a/head".into()).await.unwrap();
    }
    // Seven standard deviations on each side.
    assert!((50..=150).contains(&failure_count), "failure_count is {failure_count}");
}

#[tokio::test]
async fn refuses_fault_values_out_of_range() {
    let fixture = Fixture::start_store().await;
    for fault in [
        Fault { probability: Some(1.5), ..Fault::new(FaultKind::Outage) },
        Fault::new(FaultKind::Error { status: 200 }),
        Fault::new(FaultKind::Delay { delay_ms: u64::MAX }),
    ] {
        let result = fixture.admin.set_faults(&[fault]).await;
        assert!(matches!(result, Err(AdminError::Refused { status: 400, .. })));
    }
    assert_eq!(fixture.admin.get_faults().await.unwrap(), []);
}
