//! Open-loop queries and writes whose latency is virtual.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use crate::cluster::harness::TestCluster;

/// Makes each namespace of [`Traffic::start`] have a segment object.
pub(crate) const TAIL_BYTES: u64 = 4096;

/// One request, from the start of its run.
#[derive(Debug)]
pub(crate) struct Sample {
    pub(crate) period: Range<Duration>,
    pub(crate) is_write: bool,
    /// The storage round trips of a query, or the code of an error.
    pub(crate) result: Result<u64, String>,
}

impl Sample {
    pub(crate) fn get_latency(&self) -> Duration {
        self.period.end - self.period.start
    }
}

pub(crate) struct Traffic {
    pub(crate) names: Vec<String>,
    /// The indexes of the nodes that get the requests.
    pub(crate) entry_nodes: Vec<usize>,
    pub(crate) requests_per_second: u32,
    /// The cumulative popularity of the namespaces, up to 1.
    popularities: Vec<f64>,
}

impl Traffic {
    /// Creates namespaces whose popularity follows Zipf's law with `exponent`.
    pub(crate) async fn start(
        cluster: &TestCluster,
        namespace_count: usize,
        exponent: f64,
    ) -> Self {
        let names = Vec::from_iter((0..namespace_count).map(|index| format!("repository-{index}")));
        let text = |id: u64| {
            format!("{:x}", u128::from(id).pow(7).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c))
        };
        let rows =
            Vec::from_iter((1..200).map(|id| json!({"id": id, "value": 0, "text": text(id)})));
        let body = json!({"upsert_rows": rows});
        let create_namespace = async |name: &String| {
            cluster.create_client(0, name).send_write(body.clone()).await.unwrap();
        };
        for batch in names.chunks(32) {
            join_all(batch.iter().map(create_namespace)).await;
        }
        let mut total = 0.0;
        let mut popularities = Vec::from_iter((1..=namespace_count).map(|rank| {
            total += (rank as f64).powf(-exponent);
            total
        }));
        popularities.iter_mut().for_each(|popularity| *popularity /= total);
        Self { names, entry_nodes: cluster.list_members(), requests_per_second: 100, popularities }
    }

    /// Returns the share of the requests that go to the namespace at `index`.
    pub(crate) fn get_share(&self, index: usize) -> f64 {
        self.popularities[index]
            - index.checked_sub(1).map_or(0.0, |index| self.popularities[index])
    }

    /// Sends a write for each 22 queries, if `has_writes`.
    pub(crate) async fn run(
        &self,
        cluster: &TestCluster,
        duration: Duration,
        has_writes: bool,
    ) -> Vec<Sample> {
        let (start, interval) = (Instant::now(), Duration::from_secs(1) / self.requests_per_second);
        let mut tasks = Vec::new();
        for number in 0..duration.div_duration_f64(interval) as u32 {
            sleep_until(start + interval * number).await;
            // The multiples of the golden ratio are spread evenly.
            let position = (f64::from(number) * 0.618_033_988_75).fract();
            let name = &self.names[self.popularities.partition_point(|&total| total < position)];
            let client = cluster
                .create_client(self.entry_nodes[number as usize % self.entry_nodes.len()], name);
            let is_write = has_writes && number % 23 == 0;
            tasks.push(tokio::spawn(async move {
                let sent_at = start.elapsed();
                let result = match is_write {
                    true => client.send_write(json!({"upsert_rows": [{"id": 1000 + number}]})).await.map(|_| 0),
                    false => {
                        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["text"]});
                        let response = client.send_query(query).await;
                        response.map(|body| body["performance"]["storage_round_trips"].as_u64().unwrap())
                    }
                };
                Sample { period: sent_at..start.elapsed(), is_write, result }
            }));
        }
        join_all(tasks).await.into_iter().map(Result::unwrap).collect()
    }
}

/// Returns the p99 of the queries that were sent from `start` on. It fails if any query has.
pub(crate) fn compute_query_p99(samples: &[Sample], start: Duration) -> Duration {
    let queries = samples.iter().filter(|sample| !sample.is_write);
    queries.clone().for_each(|sample| assert!(sample.result.is_ok(), "{sample:?}"));
    let later_queries = queries.filter(|sample| sample.period.start >= start);
    let mut latencies = Vec::from_iter(later_queries.map(Sample::get_latency));
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}
