//! The reads of a copy adapt to their link. Durations are virtual.

use std::time::Duration;

use coldtier_storage::{RequestClass, RequestContext, UploadSource};
use tokio::time::Instant;

use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, Fixture, KEY};

const OBJECT_BYTES: u64 = 160_000_000;

/// Returns the duration of a transfer of the fixture's object, and of the slowest small read meanwhile.
async fn time_transfer(fixture: &Fixture) -> (Duration, Duration) {
    let (source, destination) = (&fixture.client, Client::new(ModelStore::new()));
    let deadline = source.runtime.now() + Duration::from_secs(600);
    let context = RequestContext::new(RequestClass::Bulk, 0, deadline);
    let (copier, started_at) = (destination.create_copier(), Instant::now());
    let mut read_duration_max = Duration::ZERO;
    let read_repeatedly = async {
        loop {
            let (context, sent_at) =
                (source.create_context(RequestClass::Foreground), Instant::now());
            source.storage.get_object_part(KEY, Some(0..100), None, &context).await.unwrap();
            read_duration_max = read_duration_max.max(sent_at.elapsed());
        }
    };
    tokio::select! {
        result = copier.transfer_object(&source.storage, KEY, KEY, OBJECT_BYTES, &context) => {
            result.unwrap()
        }
        () = read_repeatedly => {}
    }
    (started_at.elapsed(), read_duration_max)
}

#[tokio::test(start_paused = true)]
async fn transfer_fills_a_slow_link_without_a_queue() {
    let fixture = Fixture::new(OBJECT_BYTES).await;
    for megabytes_per_second in [1, 4] {
        fixture.store.limit_bandwidth(megabytes_per_second);
        let (duration, read_duration_max) = time_transfer(&fixture).await;
        println!(
            "{megabytes_per_second} MB/s: {duration:?}, small reads within {read_duration_max:?}"
        );
        let rate = f64::from(megabytes_per_second) * 1e6;
        assert!(duration.as_secs_f64() < 1.1 * OBJECT_BYTES as f64 / rate, "{duration:?}");
        // The link sends 64 KiB of each response in turn.
        let expected_seconds = 0.08 + 5.0 * 65_536.0 / rate;
        assert!(read_duration_max.as_secs_f64() < expected_seconds, "{read_duration_max:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_opens_further_connections_while_they_keep_their_rate() {
    let fixture = Fixture::new(OBJECT_BYTES).await;
    // One connection would take 80 s and 3.4 s.
    for (megabytes_per_second, expected_seconds) in [(2.0, 30.0), (90.0, 1.6)] {
        fixture.store.limit_connections(megabytes_per_second);
        let (duration, _) = time_transfer(&fixture).await;
        println!("{megabytes_per_second} MB/s for each connection: {duration:?}");
        assert!(duration.as_secs_f64() < expected_seconds, "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_reads_of_one_tenant_do_not_block_the_transfers_of_another() {
    let (fixture, other_key) = (Fixture::new(40_000_000).await, "0000/other/object");
    let (source, destination) = (&fixture.client, Client::new(ModelStore::new()));
    let deadline = source.runtime.now() + Duration::from_secs(600);
    let contexts = [1, 2].map(|tenant| RequestContext::new(RequestClass::Bulk, tenant, deadline));
    let (length, body) = (40_000_000, UploadSource::Bytes(fixture.contents.clone()));
    source.create_cache(0, None).upload_object(other_key, body, &contexts[1]).await.unwrap();
    fixture.store.set_script(|r| if r.key == KEY { Behavior::HANG } else { Behavior::NORMAL });
    let copier = destination.create_copier();
    let run_transfer = |key, index: usize| {
        copier.transfer_object(&source.storage, key, key, length, &contexts[index])
    };
    let run_other_transfers = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        // The first waits until the hanging read is overdue.
        for expected_seconds in [10, 3] {
            let started_at = Instant::now();
            run_transfer(other_key, 1).await.unwrap();
            assert!(
                started_at.elapsed().as_secs() < expected_seconds,
                "{:?}",
                started_at.elapsed()
            );
        }
    };
    tokio::select! {
        result = run_transfer(KEY, 0) => panic!("the hanging transfer has ended first: {result:?}"),
        () = run_other_transfers => {}
    }
}
