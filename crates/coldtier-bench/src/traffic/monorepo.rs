//! The traffic of one very large namespace: bursts of queries, file saves and branch switches.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clap::value_parser;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

use super::TrafficArgs;
use crate::arguments::{parse_bounded, parse_positive};
use crate::corpus::QueryKind;
use crate::driver::{Driver, PlannedQuery};
use crate::queries::{PathCatalog, QueryClass, Search};
use crate::random::Random;

/// The monorepo is the first namespace of its corpus.
pub const MONOREPO_INDEX: usize = 0;
const BURST_QUERY_COUNT: usize = 8;
const BRANCH_SWITCH_INTERVAL: Duration = Duration::from_secs(60);
const RESERVATION_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// The share of the oracle's samples that are hard queries.
const HARD_SAMPLE_SHARE: f64 = 0.2;

/// Options of the monorepo's traffic.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Monorepo")]
pub struct MonorepoTrafficArgs {
    /// Queries per second to the monorepo, in bursts of 8.
    #[arg(long, default_value_t = 1000.0, value_parser = parse_positive)]
    pub monorepo_rate: f64,
    /// The share of those that are hard: single words, rare topics and unrelated vectors.
    #[arg(long, default_value_t = 0.05)]
    #[arg(value_parser = |text: &str| parse_bounded(text, 1.0))]
    pub hard_share: f64,
    /// File saves per second to the monorepo.
    #[arg(long, default_value_t = 30.0)]
    #[arg(value_parser = |text: &str| parse_bounded(text, 10_000.0))]
    pub save_rate: f64,
    /// Rows of the branch switch that the monorepo gets each minute; 0 for none.
    #[arg(long, default_value_t = 50_000)]
    #[arg(value_parser = value_parser!(u32).range(..=100_000))]
    pub branch_switch_rows: u32,
    /// About this many responses of the monorepo are compared with the oracle.
    #[arg(long, default_value_t = 100)]
    pub monorepo_check_count: u32,
}

#[derive(Clone, Copy)]
enum Request {
    Query,
    Edit { row_count: usize },
}

/// The generator of the monorepo's traffic.
pub struct MonorepoTraffic {
    /// Sends and records the requests.
    pub driver: Arc<Driver>,
    /// The rates.
    pub arguments: MonorepoTrafficArgs,
    /// The mix and the options of each query.
    pub traffic_arguments: TrafficArgs,
}

impl MonorepoTraffic {
    /// Sends requests throughout `window`, whatever the latency, and waits for them. The first
    /// branch switch is at `first_switch_time`.
    pub async fn run_open_loop(self, window: Range<Duration>, first_switch_time: Duration) {
        let mut random = Random::new(self.traffic_arguments.queries.traffic_seed, u64::MAX);
        let requests = self.plan_requests(&window, first_switch_time, &mut random);
        let query_count = self.arguments.monorepo_rate * (window.end - window.start).as_secs_f64();
        let sample_share = f64::from(self.arguments.monorepo_check_count) / query_count;
        let (traffic, tasks, runtime) = (Arc::new(self), TaskTracker::new(), Handle::current());
        // Tokio's timer would add up to a millisecond to every latency.
        let send_requests = move || {
            for (scheduled, request) in requests {
                std::thread::sleep(scheduled.saturating_sub(traffic.driver.get_time()));
                let (traffic, random) = (Arc::clone(&traffic), Random::new(random.sample_u64(), 0));
                let task = traffic.execute_request(request, scheduled, sample_share, random);
                tasks.spawn_on(task, &runtime);
            }
            tasks.close();
            tasks
        };
        crate::run_blocking(send_requests).await.wait().await;
    }

    fn plan_requests(
        &self,
        window: &Range<Duration>,
        first_switch_time: Duration,
        random: &mut Random,
    ) -> Vec<(Duration, Request)> {
        let MonorepoTrafficArgs { monorepo_rate, save_rate, branch_switch_rows, .. } =
            self.arguments;
        let mut requests = Vec::new();
        for time in sample_poisson_times(window, monorepo_rate / BURST_QUERY_COUNT as f64, random) {
            requests.extend([(time, Request::Query); BURST_QUERY_COUNT]);
        }
        for time in sample_poisson_times(window, save_rate, random) {
            requests.push((time, Request::Edit { row_count: 1 }));
        }
        let switch_times = (0..).map(|index| first_switch_time + BRANCH_SWITCH_INTERVAL * index);
        for time in switch_times.take_while(|&time| branch_switch_rows > 0 && time < window.end) {
            requests.push((time, Request::Edit { row_count: branch_switch_rows as usize }));
        }
        requests.sort_by_key(|&(time, _)| time);
        requests
    }

    async fn execute_request(
        self: Arc<Self>,
        request: Request,
        scheduled: Duration,
        sample_share: f64,
        mut random: Random,
    ) {
        let Self { driver, arguments, traffic_arguments } = &*self;
        if let Request::Edit { row_count } = request {
            // A branch switch is never omitted: it waits for the saves that overlap it.
            while !driver
                .execute_edit_of_size(MONOREPO_INDEX, row_count, scheduled, &mut random)
                .await
                && row_count > 1
            {
                tokio::time::sleep(RESERVATION_RETRY_INTERVAL).await;
            }
            return;
        }
        let (search, sample_weight) = if random.sample_bool(arguments.hard_share) {
            (*random.choose_item(&Search::HARD), HARD_SAMPLE_SHARE / arguments.hard_share)
        } else {
            let weight = (1.0 - HARD_SAMPLE_SHARE) / (1.0 - arguments.hard_share);
            (traffic_arguments.mix.sample_search(&mut random), weight)
        };
        let class = QueryClass { search, kind: *random.choose_item(&QueryKind::ALL) };
        let catalog = PathCatalog::new(driver.corpus.get_source(MONOREPO_INDEX));
        let query = traffic_arguments.queries.generate_query(class, &catalog, &mut random);
        let is_sample = random.sample_bool(sample_share * sample_weight);
        let planned = PlannedQuery { namespace_index: MONOREPO_INDEX, class, query };
        driver.execute_query(planned, scheduled, |_| is_sample).await;
    }
}

fn sample_poisson_times(window: &Range<Duration>, rate: f64, random: &mut Random) -> Vec<Duration> {
    let add_gap = |time: &Duration| {
        time.checked_add(Duration::try_from_secs_f64(random.sample_exponential() / rate).ok()?)
    };
    let times = std::iter::successors(Some(window.start), add_gap).skip(1);
    times.take_while(|time| *time < window.end).collect()
}
