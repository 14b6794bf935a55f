//! An overlay query shows a state that its two namespaces had together. All durations are virtual.

use std::time::Duration;

use futures::future::join_all;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::{Client, TestCluster, format_address};

const NODE_COUNT: usize = 3;
const BASE_OWNER: usize = 0;
const OVERLAY_OWNER: usize = 1;

struct Fixture {
    cluster: TestCluster,
    base: String,
    overlay: String,
}

async fn write_text(client: &Client, text: &str) {
    let row = json!({"id": 1, "path": "a.py", "text": text});
    client.send_write(json!({"upsert_rows": [row]})).await.unwrap();
}

async fn delete_text(client: &Client) {
    client.send_write(json!({"deletes": [1]})).await.unwrap();
}

impl Fixture {
    /// The base has the text `old`, and the overlay has `new`.
    async fn start() -> Self {
        let cluster = TestCluster::start(NODE_COUNT).await;
        let [base, overlay] =
            [BASE_OWNER, OVERLAY_OWNER].map(|index| cluster.find_namespace(index));
        let fixture = Self { cluster, base, overlay };
        let [base, overlay] = fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
        write_text(&base, "old").await;
        write_text(&overlay, "new").await;
        fixture
    }

    /// Returns clients of the base and of the overlay, through the nodes with `indexes`.
    fn create_clients(&self, indexes: [usize; 2]) -> [Client; 2] {
        let create_client = |index, name| self.cluster.create_client(index, name);
        [create_client(indexes[0], &self.base), create_client(indexes[1], &self.overlay)]
    }

    fn delay_link(&self, source: usize, target: usize, delay: Duration) {
        let link = (format_address(source), format_address(target));
        self.cluster.environment.link_delays.lock().insert(link, delay);
    }

    /// Returns the text of row 1 in the combined view, or null.
    async fn read_text(&self, index: usize, level: &str, is_union: bool) -> Result<Value, String> {
        let overlay = json!({"namespace": self.overlay, "shadow_by": "path"});
        let mut query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["text"],
            "consistency": {"level": level}});
        let client = self.cluster.create_client(index, &self.base);
        let mut response = if is_union {
            query["namespaces"] = json!([{"namespace": self.base, "overlay": overlay}]);
            client.send_union_query(query).await?
        } else {
            query["overlay"] = overlay;
            client.send_query(query).await?
        };
        Ok(response["rows"].get_mut(0).map_or(Value::Null, |row| row["text"].take()))
    }

    /// Asserts the text `new` in queries that start every 20 ms through node `index`, during `writes`.
    async fn assert_constant_view(&self, index: usize, writes: impl Future<Output = ()>) {
        let queries = (0..60).map(async |number: u32| {
            sleep(Duration::from_millis(20) * number).await;
            let level = if number.is_multiple_of(2) { "strong" } else { "eventual" };
            let is_union = index != BASE_OWNER || number % 4 < 2;
            let text = self.read_text(index, level, is_union).await;
            assert_eq!(text, Ok("new".into()), "query {number} through node {index}");
        });
        futures::join!(join_all(queries), async {
            sleep(Duration::from_millis(300)).await;
            writes.await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn view_is_constant_while_a_row_moves_between_base_and_overlay() {
    for (index, slow_node) in [(0, OVERLAY_OWNER), (1, BASE_OWNER), (2, 0), (2, 1)] {
        let fixture = Fixture::start().await;
        let [base, overlay] = &fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
        fixture.delay_link(index, slow_node, Duration::from_millis(220));
        let merge = async {
            write_text(base, "new").await;
            delete_text(overlay).await;
        };
        fixture.assert_constant_view(index, merge).await;
        let extract = async {
            write_text(overlay, "new").await;
            delete_text(base).await;
        };
        fixture.assert_constant_view(index, extract).await;
    }
}

/// Moves the row `move_count` times to the base and back, while both owners are 220 ms from node 2.
async fn assert_constant_view_during_moves(move_count: usize) {
    let fixture = Fixture::start().await;
    let [base, overlay] = &fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
    for owner in [BASE_OWNER, OVERLAY_OWNER] {
        fixture.delay_link(2, owner, Duration::from_millis(220));
    }
    let move_row = async {
        for _ in 0..move_count {
            write_text(base, "new").await;
            delete_text(overlay).await;
            write_text(overlay, "new").await;
            delete_text(base).await;
        }
    };
    fixture.assert_constant_view(2, move_row).await;
    sleep(Duration::from_secs(1)).await;
    assert!((0..NODE_COUNT).all(|index| fixture.cluster.get_node(index).count_sessions() == 0));
}

#[tokio::test(start_paused = true)]
async fn query_waits_while_both_namespaces_commit_in_each_round_trip() {
    assert_constant_view_during_moves(10).await;
}

#[tokio::test(start_paused = true)]
async fn query_succeeds_although_both_namespaces_never_stop_committing() {
    assert_constant_view_during_moves(60).await;
}

#[tokio::test(start_paused = true)]
async fn queries_over_slow_links_leave_the_writes_half_of_the_time() {
    let fixture = &Fixture::start().await;
    let [base, overlay] = &fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
    for (source, target) in [(0, 1), (1, 0), (2, 0), (2, 1)] {
        fixture.delay_link(source, target, Duration::from_millis(200));
    }
    let ends_at = Instant::now() + Duration::from_secs(30);
    let write_repeatedly = async |client: &Client| {
        let mut durations = Vec::new();
        while Instant::now() < ends_at {
            let started_at = Instant::now();
            write_text(client, "new").await;
            durations.push(started_at.elapsed());
        }
        durations
    };
    let query_repeatedly = async |index: usize| {
        while Instant::now() < ends_at {
            let started_at = Instant::now();
            assert_eq!(
                fixture.read_text(index % NODE_COUNT, "strong", true).await,
                Ok("new".into())
            );
            assert!(started_at.elapsed() < Duration::from_secs(6), "{:?}", started_at.elapsed());
            sleep(Duration::from_millis(37) * index as u32).await;
        }
    };
    let queries = join_all((0..12).map(query_repeatedly));
    let (base_durations, overlay_durations, _) =
        futures::join!(write_repeatedly(base), write_repeatedly(overlay), queries);
    let (write_count, duration_max) = (overlay_durations.len(), overlay_durations.iter().max());
    assert!(2 * write_count >= base_durations.len(), "{write_count} of {}", base_durations.len());
    assert!(duration_max < Some(&Duration::from_secs(1)), "{duration_max:?}");
}

#[tokio::test(start_paused = true)]
async fn eventual_query_does_not_combine_a_stale_base_with_a_later_overlay() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.read_text(BASE_OWNER, "eventual", false).await, Ok("new".into()));
    fixture.cluster.set_storage_fault(0..1, Some(StorageFault::Refuse));
    // The base's earlier owner learns of no later map.
    fixture.cluster.partition_nodes(0..1, 1..NODE_COUNT);
    sleep(Duration::from_secs(15)).await;
    let [base, overlay] = &fixture.create_clients([OVERLAY_OWNER; 2]);
    write_text(base, "new").await;
    delete_text(overlay).await;
    fixture.cluster.repair_links();
    let text = fixture.read_text(BASE_OWNER, "eventual", false).await;
    assert!(text == Ok("new".into()) || text == Err("unavailable".into()), "{text:?}");
}

#[tokio::test(start_paused = true)]
async fn eventual_query_succeeds_in_an_outage_that_directly_follows_a_write() {
    for writes_base in [false, true] {
        let fixture = Fixture::start().await;
        let [base, overlay] = &fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
        sleep(Duration::from_secs(5)).await;
        write_text(if writes_base { base } else { overlay }, "new").await;
        fixture.cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::Refuse));
        sleep(Duration::from_secs(45)).await;
        let started_at = Instant::now();
        assert_eq!(fixture.read_text(2, "eventual", false).await, Ok("new".into()));
        assert!(started_at.elapsed() < Duration::from_millis(50), "{:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn cold_query_takes_under_600_ms_and_one_after_a_write_under_50() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(0));
    let clients = fixture.create_clients([BASE_OWNER, OVERLAY_OWNER]);
    // Neither namespace is read whole.
    for (client, ids) in clients.iter().zip([2..1500, 1500..3000]) {
        let rows = ids.map(|id| {
            let padding = Alphanumeric.sample_string(random, 5000);
            json!({"id": id, "path": format!("{id}.py"), "padding": padding})
        });
        let schema = json!({"padding": {"type": "string", "filterable": false}});
        let body = json!({"upsert_rows": Vec::from_iter(rows), "schema": schema});
        client.send_write(body).await.unwrap();
    }
    for level in ["strong", "eventual"] {
        fixture.cluster.restart_all_nodes().await;
        let started_at = Instant::now();
        assert_eq!(fixture.read_text(2, level, false).await, Ok("new".into()));
        assert!(started_at.elapsed() < Duration::from_millis(600), "{:?}", started_at.elapsed());
    }
    for round in 0..6 {
        write_text(&fixture.create_clients([2, 2])[round % 2], "new").await;
        let started_at = Instant::now();
        assert_eq!(fixture.read_text(2, "strong", false).await, Ok("new".into()));
        let duration = started_at.elapsed();
        assert!(round < 4 || duration < Duration::from_millis(50), "{duration:?}");
        sleep(Duration::from_secs(1)).await;
    }
}
