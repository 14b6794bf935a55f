//! A busy node on a link of 200 MB/s: when it paces, and what a request is worth.

use std::time::Duration;

use coldtier_storage::{LoadPolicy, RequestClass, RequestContext};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::LATENCY;
use crate::support::{Fixture, KEY, MIB};

async fn create_busy_fixture(length: u64) -> Fixture {
    let fixture = Fixture::new(length).await;
    fixture.store.limit_bandwidth(200);
    fixture.client.start_foreground_traffic().await;
    fixture
}

/// Returns the milliseconds of `rounds`, each of which is a count and a length of GETs.
async fn time_rounds(fixture: &Fixture, tenant: u64, rounds: &[(usize, u64)]) -> u128 {
    let context = fixture.client.create_context(RequestClass::Foreground);
    let (context, start) = (RequestContext { tenant, ..context }, Instant::now());
    for &(request_count, length) in rounds {
        let read = |_| fixture.client.storage.get_object_part(KEY, Some(0..length), None, &context);
        try_join_all((0..request_count).map(read)).await.unwrap();
    }
    start.elapsed().as_millis()
}

/// Returns the milliseconds of a query that takes 265 alone, and of a burst beside its second round.
async fn time_query_and_burst(fixture: &Fixture) -> (u128, u128) {
    let send_burst = async {
        sleep(LATENCY - Duration::from_millis(5)).await;
        time_rounds(fixture, 11, &[(40, MIB)]).await
    };
    tokio::join!(time_rounds(fixture, 10, &[(1, 300_000), (4, MIB), (10, 10_000)]), send_burst)
}

/// Sends 5 MiB at once, twice a second.
async fn send_light_traffic(fixture: &Fixture, seconds: u32) {
    for _ in 0..2 * seconds {
        tokio::join!(time_rounds(fixture, 12, &[(5, MIB)]), sleep(Duration::from_millis(500)));
    }
}

#[tokio::test(start_paused = true)]
async fn reads_are_paced_from_the_first_burst_for_as_long_as_they_confirm_the_rate() {
    let fixture = create_busy_fixture(MIB).await;
    assert!(time_query_and_burst(&fixture).await.0 > 450);
    for seconds in [0, 30] {
        send_light_traffic(&fixture, seconds).await;
        let (query_ms, _) = time_query_and_burst(&fixture).await;
        assert!(query_ms < 300, "the query took {query_ms} ms after {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn rate_of_a_slower_link_is_refuted_under_continuous_traffic() {
    for link_rate in [50, 80, 120] {
        let fixture = create_busy_fixture(MIB).await;
        fixture.store.limit_bandwidth(link_rate);
        for _ in 0..5 {
            time_query_and_burst(&fixture).await;
        }
        fixture.store.limit_bandwidth(100_000);
        send_light_traffic(&fixture, 10).await;
        let (_, burst_ms) = time_query_and_burst(&fixture).await;
        assert!(burst_ms < 95, "the burst took {burst_ms} ms after {link_rate} MB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn gaps_are_read_only_while_the_query_stays_short() {
    let fixture = create_busy_fixture(16 * MIB).await;
    // Returns the GETs for `range_count` ranges of 20 KB, at a distance of `stride` bytes.
    let count_requests = async |range_count: u64, stride: u64, use_count: u32| {
        let object = fixture.open_uncached();
        for _ in 0..use_count {
            object.record_use(&[], LoadPolicy::OnReuse);
            sleep(Duration::from_millis(200)).await;
        }
        let ranges = (0..range_count).map(|index| index * stride..index * stride + 20_000);
        fixture.count_requests(&object, &Vec::from_iter(ranges)).await
    };
    assert_eq!(count_requests(8, 100_000, 1).await, 1);
    assert_eq!(count_requests(60, 100_000, 1).await, 60);
    assert_eq!(count_requests(4, 200_000, 1).await, 4);
    assert_eq!(count_requests(4, 300_000, 2).await, 1);
}
