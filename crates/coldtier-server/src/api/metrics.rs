//! Prometheus metrics. Only the busiest namespaces and API keys have labels.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use coldtier_engine::{BackupStatus, ReadStatistics, RecallHistogram};
use coldtier_storage::{ClassMetrics, OperationMetrics, StorageMetrics};
use http::StatusCode;
use prometheus_client::encoding::{EncodeLabelSet, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::Api;
use super::usage::KeyUsage;
use super::wire::get_cache_temperature;

const DURATION_BUCKETS_SECONDS: [f64; 15] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.6, 1.5, 5.0, 30.0];
const ROUND_TRIP_BUCKETS: [f64; 8] = [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 8.0];

/// The list prices of S3 Standard requests. A deletion is free.
const READ_REQUEST_DOLLARS: f64 = 0.0000004;
const WRITE_REQUEST_DOLLARS: f64 = 0.000005;

/// The current value of a metric without labels.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Metric {
    name: &'static str,
    help: &'static str,
    value: f64,
    is_counter: bool,
}

impl Metric {
    /// Creates a sample of the gauge `coldtier_<name>`. `help` has no final period.
    pub(crate) fn new_gauge(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, value, is_counter: false }
    }

    /// Creates a sample of the counter `coldtier_<name>_total`. `help` has no final period.
    pub(crate) fn new_counter(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, value, is_counter: true }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    route: &'static str,
    source: &'static str,
    status: u16,
}

type Label = [(&'static str, &'static str); 1];

/// The metrics that requests update.
pub(super) struct RequestMetrics {
    request_duration: Family<RequestLabels, Histogram>,
    query_duration: Family<Label, Histogram>,
    query_round_trips: Histogram,
}

impl RequestMetrics {
    pub(super) fn new() -> Self {
        let create_histogram: fn() -> Histogram = || Histogram::new(DURATION_BUCKETS_SECONDS);
        Self {
            request_duration: Family::new_with_constructor(create_histogram),
            query_duration: Family::new_with_constructor(create_histogram),
            query_round_trips: Histogram::new(ROUND_TRIP_BUCKETS),
        }
    }

    pub(super) fn record_request(
        &self,
        route: &'static str,
        is_forwarded: bool,
        status: StatusCode,
        duration: Duration,
    ) {
        let source = if is_forwarded { "peer" } else { "client" };
        let labels = RequestLabels { route, source, status: status.as_u16() };
        self.request_duration.get_or_create(&labels).observe(duration.as_secs_f64());
    }

    pub(super) fn record_query(&self, statistics: &ReadStatistics, duration: Duration) {
        let label = [("cache_temperature", get_cache_temperature(statistics))];
        self.query_duration.get_or_create(&label).observe(duration.as_secs_f64());
        self.query_round_trips.observe(statistics.storage_round_trips as f64);
    }
}

#[derive(Debug)]
struct RecallMetric(RecallHistogram);

impl EncodeMetric for RecallMetric {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let RecallHistogram { counts, sum } = self.0;
        let buckets = RecallHistogram::UPPER_BOUNDS.into_iter().zip(counts).chain([(f64::MAX, 0)]);
        encoder.encode_histogram::<NoLabelSet>(
            sum,
            counts.iter().sum(),
            &Vec::from_iter(buckets),
            None,
        )
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// Returns every metric of the node in the OpenMetrics text format.
pub(super) fn encode_metrics(api: &Api) -> Result<String, std::fmt::Error> {
    let mut registry = Registry::with_prefix("coldtier");
    registry.register(
        "build",
        "Release of this node",
        Info::new([("version", env!("CARGO_PKG_VERSION"))]),
    );
    let RequestMetrics { request_duration, query_duration, query_round_trips } = &api.metrics;
    let help = "Time to answer an HTTP request";
    registry.register("http_request_duration_seconds", help, request_duration.clone());
    registry.register("query_duration_seconds", "Time to execute a query", query_duration.clone());
    let help = "Sequential storage round trips of a query";
    registry.register("query_round_trips", help, query_round_trips.clone());
    let help = "Recall of sampled vector queries against the full scan";
    registry.register(
        "audited_recall",
        help,
        RecallMetric(api.engine.get_metrics().audited_recalls),
    );

    register_usage(&mut registry, api);
    let storage = api.storage.get_metrics();
    register_storage_operations(&mut registry, &storage);
    register_storage_classes(&mut registry, &storage);
    let samples = list_storage_metrics(&storage).into_iter().chain(list_cache_metrics(api));
    let samples = samples.chain(list_backup_metrics(api.engine.get_backup_status()));
    for Metric { name, help, value, is_counter } in samples.chain(api.node.list_metrics()) {
        match is_counter {
            true => registry.register(name, help, ConstCounter::new(value)),
            false => registry.register(name, help, ConstGauge::new(value)),
        }
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)?;
    Ok(text)
}

fn register_usage(registry: &mut Registry, api: &Api) {
    let rates = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
    for usage in api.usage.list_busiest_namespaces(api.runtime.now()) {
        rates
            .get_or_create(&[("namespace_name", usage.name.to_string())])
            .set(usage.requests_per_second);
    }
    registry.register("namespace_requests_per_second", "Rate of the busiest namespaces", rates);

    let keys = api.usage.list_busiest_keys();
    let registry = registry.sub_registry_with_prefix("api_key");
    let mut register = |name, help, get_total: fn(&KeyUsage) -> f64| {
        let family = Family::<[(&str, String); 1], Counter<f64>>::default();
        for usage in &keys {
            family.get_or_create(&[("key_name", usage.name.clone())]).inc_by(get_total(usage));
        }
        registry.register::<&str, &str>(name, help, family);
    };
    register("reads", "Requests other than writes", |usage| usage.read_count as f64);
    register("writes", "Write requests", |usage| usage.write_count as f64);
    register("refusals", "Requests that got a 429", |usage| usage.refused_count as f64);
    register("request_bytes", "Bytes of request bodies", |usage| usage.request_bytes as f64);
    register("request_seconds", "Duration of requests", |usage| {
        usage.duration_microseconds as f64 / 1e6
    });
}

fn register_storage_operations(registry: &mut Registry, storage: &StorageMetrics) {
    let mut register = |name, help, get_total: fn(OperationMetrics) -> u64| {
        let family = Family::<Label, Counter>::default();
        for (operation, totals) in storage.list_operations() {
            family.get_or_create(&[("operation", operation)]).inc_by(get_total(totals));
        }
        registry.register::<&str, &str>(name, help, family);
    };
    register("storage_requests", "Requests to object storage", |totals| totals.request_count);
    register("storage_bytes", "Bytes to and from object storage", |totals| totals.byte_count);
    register("storage_throttles", "Throttled storage requests", |totals| totals.throttle_count);
    register("storage_failures", "Failed storage requests", |totals| totals.failure_count);
}

fn register_storage_classes(registry: &mut Registry, storage: &StorageMetrics) {
    let registry = registry.sub_registry_with_prefix("storage_class");
    let mut register = |name, help, get_total: fn(ClassMetrics) -> f64| {
        let family = Family::<Label, Counter<f64>>::default();
        for (class, totals) in storage.list_classes() {
            family.get_or_create(&[("class", class)]).inc_by(get_total(totals));
        }
        registry.register::<&str, &str>(name, help, family);
    };
    register("requests", "Requests to object storage", |totals| totals.request_count as f64);
    register("bytes", "Bytes to and from object storage", |totals| totals.byte_count as f64);
    register("hedges", "Duplicates of stalled reads", |totals| totals.hedge_count as f64);
    register("reads", "Finished reads", |totals| totals.read_count as f64);
    register("late_reads", "Reads that indicated congestion", |totals| {
        totals.late_read_count as f64
    });
    register("read_seconds", "Duration of reads", |totals| totals.read_duration.as_secs_f64());
}

fn list_storage_metrics(storage: &StorageMetrics) -> Vec<Metric> {
    let write_count =
        storage.put.request_count + storage.copy.request_count + storage.list.request_count;
    let dollars = storage.get.request_count as f64 * READ_REQUEST_DOLLARS
        + write_count as f64 * WRITE_REQUEST_DOLLARS;
    let counters = [
        ("storage_retries", "Storage requests that followed a failure", storage.count_retries()),
        ("storage_hedges", "Storage requests that duplicated a slow read", storage.count_hedges()),
        ("storage_overloads", "Storage requests that the node refused", storage.overload_count),
    ];
    let gauges = [
        (
            "storage_in_flight_requests",
            "Storage requests in flight",
            storage.in_flight_request_count,
        ),
        ("storage_bulk_window_bytes", "Limit on bulk reads in flight", storage.bulk_window_bytes),
        ("storage_queued_requests", "Storage requests in the queue", storage.queued_request_count),
    ];
    let mut samples = create_samples(&counters, &gauges);
    samples.push(Metric::new_counter("storage_dollars", "Cost of storage requests", dollars));
    samples
}

/// The lag and the counts of namespaces describe the whole cluster.
fn list_backup_metrics(status: Option<BackupStatus>) -> [Metric; 5] {
    let (is_configured, status) = (status.is_some(), status.unwrap_or_default());
    let (lag, copied_bytes) = (status.lag.as_secs_f64(), status.node_copied_bytes as f64);
    let [pending_count, failing_count] =
        [status.pending_namespace_count, status.failing_namespace_count].map(|count| count as f64);
    [
        Metric::new_gauge("backup_configured", "1 if this node has a backup", is_configured.into()),
        Metric::new_gauge(
            "backup_lag_seconds",
            "Age of the oldest write that the backup may lack",
            lag,
        ),
        Metric::new_gauge(
            "backup_pending_namespaces",
            "Namespaces that await a copy",
            pending_count,
        ),
        Metric::new_gauge(
            "backup_failing_namespaces",
            "Namespaces whose copy fails",
            failing_count,
        ),
        Metric::new_counter(
            "backup_bytes",
            "Bytes that this node copied to the backup",
            copied_bytes,
        ),
    ]
}

fn list_cache_metrics(api: &Api) -> Vec<Metric> {
    let (cache, engine) = (api.block_cache.get_metrics(), api.engine.get_metrics());
    let counters = [
        ("disk_cache_read_bytes", "Bytes read from the disk cache", cache.disk_read_bytes),
        ("disk_cache_errors", "Failed or corrupt disk cache operations", cache.disk_error_count),
        ("prefetch_bytes", "Bytes that prefetch read from storage", cache.prefetch_bytes),
        ("restore_points", "Restore points that commits created", engine.restore_point_count),
        ("compacted_bytes", "Bytes that compaction wrote", engine.compacted_bytes),
    ];
    let gauges = [
        ("memory_cache_bytes", "Bytes in the memory cache", cache.memory_bytes),
        ("disk_cache_bytes", "Bytes in the disk cache", cache.disk_bytes),
        ("active_prefetches", "Objects that are being prefetched", cache.active_prefetch_count),
        ("unchecked_slots", "Owned slots without a complete sweep", engine.unchecked_slot_count),
        ("outdated_namespaces", "Namespaces of format 1 or 2", engine.outdated_namespace_count),
        ("outdated_bytes", "Segment bytes of format 1 or 2", engine.outdated_bytes),
        ("cached_heads", "Namespace heads in memory", engine.cached_head_count),
        ("cached_head_bytes", "Bytes of namespace heads in memory", engine.cached_head_bytes),
        (
            "query_memory_bytes",
            "Memory that queries have reserved",
            api.admission.get_reserved_bytes(),
        ),
        (
            "reserved_memory_bytes",
            "Memory that is reserved in all budgets",
            api.admission.get_memory_budgets().sum_reserved_bytes(),
        ),
        ("compaction_backlog", "Compactions that run or wait", engine.compaction_backlog),
    ];
    create_samples(&counters, &gauges)
}

/// The name, help text and value of a metric.
type Sample = (&'static str, &'static str, u64);

fn create_samples(counters: &[Sample], gauges: &[Sample]) -> Vec<Metric> {
    let counters =
        counters.iter().map(|&(name, help, n)| Metric::new_counter(name, help, n as f64));
    let gauges = gauges.iter().map(|&(name, help, n)| Metric::new_gauge(name, help, n as f64));
    counters.chain(gauges).collect()
}
