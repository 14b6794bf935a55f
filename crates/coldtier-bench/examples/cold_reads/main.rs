//! Runs the benchmark's query classes in process, and prints the reads of each round.

mod namespace;
mod planner;
mod truth;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use coldtier_bench::corpus::{DirectorySource, Source, SyntheticSource};
use coldtier_bench::model::Query;
use coldtier_bench::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use coldtier_bench::random::Random;
use coldtier_index::plan::{EmptyCache, Plan};
use coldtier_index::query::{QueryResult, execute_query};
use rayon::prelude::*;

use crate::namespace::{Namespace, convert_query};
use crate::planner::{align_ranges, plan_round, sum_lengths};

#[derive(Parser)]
struct Arguments {
    /// Row counts of synthetic sources, or corpus directories; each optionally with `+EDIT_COUNT`.
    #[arg(value_delimiter = ',')]
    sources: Vec<String>,
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "vector,keyword,filtered,hybrid"
    )]
    classes: Vec<Search>,
    #[arg(long, default_value_t = 200)]
    samples: u64,
    #[arg(long, default_value_t = 10)]
    top_k: u16,
    /// Keeps the built segments.
    #[arg(long, default_value = "segments")]
    segment_directory: String,
    /// The factor of the search depth.
    #[arg(long, default_value_t = 1.0)]
    depth: f32,
    /// Ranks by kNN.
    #[arg(long)]
    exact: bool,
    /// Prints the queries that read more MB, or take four rounds.
    #[arg(long)]
    print_above: Option<f64>,
}

struct Sample {
    recall: f64,
    /// For each round: GETs, MB read, MB requested, MB of the longest GET.
    rounds: Vec<[f64; 4]>,
    milliseconds: f64,
}

impl Sample {
    fn sum_rounds(&self, index: usize) -> f64 {
        self.rounds.iter().map(|round| round[index]).sum()
    }
}

fn measure_query(
    namespace: &Namespace,
    query: &Query,
    distances: &[f32],
    arguments: &Arguments,
) -> Result<Sample> {
    let (request, start) = (convert_query(query, arguments.exact, arguments.depth), Instant::now());
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        execute_query(&namespace.snapshot, &reader, &request).await
    });
    let (response, requested) = plan.run_synchronously(|name, range| {
        namespace.data[name.nonce as usize].slice(range.start as usize..range.end as usize)
    });
    let milliseconds = start.elapsed().as_secs_f64() * 1e3;
    let QueryResult::Rows(rows) = &response?.results[0] else { unreachable!() };
    let recall = distances.last().map_or(1.0, |&last| {
        rows.iter().filter(|row| row.score <= Some(f64::from(last) + 2e-6)).count() as f64
            / distances.len() as f64
    });
    let head = namespace.head_length as f64 / 1e6;
    let (mut rounds, mut cached) =
        (vec![[1.0, head, head, head]], vec![Vec::<Range<u64>>::new(); namespace.data.len()]);
    for round in requested {
        let mut totals = [0.0f64; 4];
        for (name, mut ranges) in round {
            let cached = &mut cached[name.nonce as usize];
            ranges.retain(|range| {
                !cached.iter().any(|other| other.start <= range.start && range.end <= other.end)
            });
            let ranges = align_ranges(&ranges);
            let reads = plan_round(&ranges, namespace.data[name.nonce as usize].len() as u64);
            totals[0] += reads.len() as f64;
            totals[1] += sum_lengths(&reads) as f64 / 1e6;
            totals[2] += sum_lengths(&ranges) as f64 / 1e6;
            totals[3] = reads
                .iter()
                .map(|read| (read.end - read.start) as f64 / 1e6)
                .fold(totals[3], f64::max);
            *cached = align_ranges(&[cached.clone(), reads].concat());
        }
        rounds.extend((totals[0] > 0.0).then_some(totals));
    }
    Ok(Sample { recall, rounds, milliseconds })
}

fn print_row(label: &str, samples: &[&Sample]) {
    let mean = |get: &dyn Fn(&Sample) -> f64| {
        samples.iter().map(|sample| get(sample)).sum::<f64>() / samples.len() as f64
    };
    let quantile = |percent: usize, get: &dyn Fn(&Sample) -> f64| {
        let mut values = Vec::from_iter(samples.iter().map(|sample| get(sample)));
        *values.select_nth_unstable_by(samples.len() * percent / 100, f64::total_cmp).1
    };
    print!(
        "{label:<22}{:.3} {:>2} {:5.1} {:3.0} {:6.2} {:5.1} {:5.1} {:5.1} {:4.0} {:5.1}",
        mean(&|s| s.recall),
        quantile(99, &|s| s.rounds.len() as f64),
        mean(&|s| s.sum_rounds(0)),
        quantile(99, &|s| s.sum_rounds(0)),
        mean(&|s| s.sum_rounds(1)),
        quantile(90, &|s| s.sum_rounds(1)),
        quantile(99, &|s| s.sum_rounds(1)),
        quantile(99, &|s| s.rounds.iter().map(|round| round[1]).fold(0.0, f64::max)),
        quantile(99, &|s| s.sum_rounds(3) / 0.09),
        quantile(50, &|s| s.milliseconds),
    );
    for round in 0..4 {
        let [count, read, requested] =
            [0, 1, 2].map(|index| mean(&|s| s.rounds.get(round).map_or(0.0, |round| round[index])));
        match round {
            0 => print!(" |{read:5.2}"),
            _ if count > 0.0 => print!(" |{count:5.1} {read:5.2} ({requested:.2})"),
            _ => {}
        }
    }
    println!();
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ["truth", &arguments.segment_directory].iter().try_for_each(fs::create_dir_all)?;
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for source in &arguments.sources {
        let (location, edit_count) = source.split_once('+').unwrap_or((source, "0"));
        let name = location.rsplit('/').next().unwrap_or_default();
        let source: Arc<dyn Source> = match location.parse() {
            Ok(row_count) => Arc::new(SyntheticSource::new(row_count as u64, row_count)),
            Err(_) => Arc::new(DirectorySource::open(location.as_ref())?),
        };
        let namespace = Namespace::build(
            &*source,
            edit_count.parse()?,
            &format!("{}/{name}", arguments.segment_directory),
        )?;
        let (catalog, top_k) = (PathCatalog::new(source.clone()), arguments.top_k);
        let keys = Vec::from_iter(
            QueryClass::list_classes(&arguments.classes)
                .into_iter()
                .flat_map(|class| (0..arguments.samples).map(move |index| (class, index))),
        );
        let generate_query = |&(class, index): &(QueryClass, u64)| {
            let query = QueryArgs { top_k, ids_only: false, traffic_seed: 0 }.generate_query(
                class,
                &catalog,
                &mut Random::new(index, class.search as u64),
            );
            (class, format!("{class}-{top_k}-{index}"), query)
        };
        let queries: Vec<_> = keys.par_iter().map(generate_query).collect();
        let truth_path = format!("truth/{name}.json");
        let mut truth: BTreeMap<String, Vec<f32>> =
            serde_json::from_slice(&fs::read(&truth_path).unwrap_or(b"{}".into()))?;
        let (keys, unknown): (Vec<_>, Vec<_>) = queries
            .iter()
            .filter(|(_, key, _)| !truth.contains_key(key))
            .map(|(_, key, query)| (key.clone(), query))
            .unzip();
        if !unknown.is_empty() {
            truth.extend(keys.into_iter().zip(truth::compute_distances(&*source, &unknown)));
            fs::write(truth_path, serde_json::to_vec(&truth)?)?;
        }
        let results: Vec<_> = queries
            .par_iter()
            .map(|(_, key, query)| measure_query(&namespace, query, &truth[key], &arguments))
            .collect();
        for ((class, key, query), sample) in queries.iter().zip(results) {
            let sample = sample?;
            if arguments
                .print_above
                .is_some_and(|limit| sample.sum_rounds(1) > limit || sample.rounds.len() > 3)
            {
                println!("{key} {:?} {} {:.1?}", query.filter, sample.recall, &sample.rounds[1..]);
            }
            samples.entry(*class).or_default().push(sample);
        }
    }
    println!(
        "class                recall rnd GETs p99     MB   p90   p99 round xfer    ms | head | GETs MB (requested) of each round"
    );
    samples
        .iter()
        .for_each(|(class, samples)| print_row(&class.to_string(), &Vec::from_iter(samples)));
    if let Some(mix) = QueryClass::list_classes(&Search::MIX)
        .iter()
        .map(|class| samples.get(class))
        .collect::<Option<Vec<_>>>()
    {
        print_row("mix", &Vec::from_iter(mix.into_iter().flatten()));
    }
    Ok(())
}
