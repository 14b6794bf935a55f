//! The table and JSON of the `cold` workload.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::json;

use super::Sample;
use super::attribution::attribute_reads;
use super::breakdown::Breakdown;
use crate::history::History;
use crate::queries::{QueryClass, Search};
use crate::statistics::compute_mean;
use crate::stores::StoreUsage;
use crate::summary::{Latency, QuerySummary, ReadCost, WriteSummary};
use crate::table;
use crate::workloads::{Headline, Measurement, Run};

#[derive(Serialize)]
struct ClassReport {
    cold: QuerySummary,
    burst: QuerySummary,
    warm: QuerySummary,
    /// Absent if there is no log, or if its reads cannot be attributed.
    store_log: Option<LogReport>,
}

#[derive(Serialize)]
struct LogReport {
    query: ReadCost,
    mean_breakdown: Breakdown,
    /// The mean of the slowest 2% of the queries.
    slowest_breakdown: Breakdown,
    prefetch: ReadCost,
    time_to_warm: Latency,
}

impl ClassReport {
    fn new(history: &History, samples: &[&Sample], has_log: bool) -> Self {
        let summarize = |get_indexes: fn(&Sample) -> &[usize]| {
            let indexes = samples.iter().flat_map(|sample| get_indexes(sample));
            QuerySummary::new(&Vec::from_iter(indexes.map(|&index| &history.queries[index])))
        };
        Self {
            cold: summarize(|sample| std::slice::from_ref(&sample.cold_index)),
            burst: summarize(|sample| &sample.burst_indexes),
            warm: summarize(|sample| sample.warm_index.as_slice()),
            store_log: has_log.then(|| LogReport::new(history, samples)),
        }
    }

    fn get_cold_cost(&self) -> &ReadCost {
        self.store_log.as_ref().map_or(&self.cold.reported_cost, |log| &log.query)
    }

    fn print_cold_row(&self, label: &str) {
        table::print_queries_with_cost(label, &self.cold, self.get_cold_cost());
    }
}

impl LogReport {
    fn new(history: &History, samples: &[&Sample]) -> Self {
        let attribute_sample = |sample: &&Sample| {
            let timing = history.queries[sample.cold_index].timing;
            attribute_reads(&sample.log_entries, timing.finished - timing.sent)
        };
        let reads: Vec<_> = samples.iter().map(attribute_sample).collect();
        let mut breakdowns: Vec<_> = reads.iter().map(|reads| reads.breakdown).collect();
        breakdowns.sort_by(|a, b| b.total_ms.total_cmp(&a.total_ms));
        Self {
            mean_breakdown: Breakdown::compute_mean(&breakdowns),
            slowest_breakdown: Breakdown::compute_mean(&breakdowns[..reads.len().div_ceil(50)]),
            query: ReadCost::new(&Vec::from_iter(reads.iter().map(|reads| reads.query))),
            prefetch: ReadCost::new(&Vec::from_iter(reads.iter().map(|reads| reads.prefetch))),
            time_to_warm: Latency::new(reads.iter().map(|r| r.time_to_warm.as_secs_f64() * 1e3)),
        }
    }
}

/// Weights the classes as the production mix does, if all of them were measured.
fn compute_mix_cost(classes: &BTreeMap<String, ClassReport>) -> Option<ReadCost> {
    let get_cost = |class: &QueryClass| Some(classes.get(&class.to_string())?.get_cold_cost());
    let costs: Vec<_> =
        QueryClass::list_classes(&Search::MIX).iter().map(get_cost).collect::<Option<_>>()?;
    Some(ReadCost {
        mean_round_trips: compute_mean(costs.iter().map(|cost| cost.mean_round_trips)),
        max_round_trips: costs.iter().map(|cost| cost.max_round_trips).max()?,
        mean_requests: compute_mean(costs.iter().map(|cost| cost.mean_requests)),
        mean_megabytes: compute_mean(costs.iter().map(|cost| cost.mean_megabytes)),
    })
}

pub(super) fn report_cold(
    run: &Run,
    samples: &[Sample],
    has_log: bool,
    usage: Option<StoreUsage>,
) -> Measurement {
    let history = &run.history;
    let mut samples_by_class = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        samples_by_class.entry(history.queries[sample.cold_index].class).or_default().push(sample);
    }
    table::print_header();
    let mut classes = BTreeMap::new();
    for (class, samples) in samples_by_class {
        let report = ClassReport::new(history, &samples, has_log);
        report.print_cold_row(&class.to_string());
        classes.insert(class.to_string(), report);
    }
    let all = ClassReport::new(history, &Vec::from_iter(samples), has_log);
    let edits = WriteSummary::new(&Vec::from_iter(&history.writes));
    all.print_cold_row("all cold");
    table::print_queries("all bursts", &all.burst);
    table::print_queries("all repeated warm", &all.warm);
    table::print_writes("", &edits);
    let mix_cost = compute_mix_cost(&classes);
    if let Some(ReadCost { mean_requests, mean_megabytes, .. }) = mix_cost {
        println!("mean of the mix: {mean_requests:.1} GETs, {mean_megabytes:.2} MB");
    }
    if let Some(LogReport { mean_breakdown, slowest_breakdown, .. }) = &all.store_log {
        println!("mean: {mean_breakdown}\nslowest 2%: {slowest_breakdown}");
    }
    match &all.store_log {
        Some(LogReport { prefetch, time_to_warm, .. }) => println!(
            "counted from the store's log; prefetch: {:.1} GETs, {:.1} MB, done after {:.0} ms (p50)",
            prefetch.mean_requests, prefetch.mean_megabytes, time_to_warm.p50_ms
        ),
        None => println!("counted from the responses"),
    }
    if all.cold.cache_hit_count > 0 {
        println!("warning: {} cold queries were answered from a cache", all.cold.cache_hit_count);
    }
    if let Some(usage) = usage.filter(|usage| usage.write_count > 0) {
        println!(
            "warning: the nodes made {} store writes during the measurement",
            usage.write_count
        );
    }

    let headline = Headline { name: "cold query p99", value: all.cold.latency.p99_ms, unit: "ms" };
    let results = json!({
        "all": all,
        "classes": classes,
        "mix_cost": mix_cost,
        "edits": edits,
        "store_usage": usage,
    });
    Measurement { results, headline }
}
