//! Replays traced cold queries on the real scheduler and caches, in virtual time.
#![allow(missing_docs, clippy::all)]
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::*;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, sleep_until};

static ZEROS: [u8; 256 << 10] = [0; 256 << 10];
fn var(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }

type Round = Vec<(usize, Vec<Range<u64>>)>;
struct Source { head: u64, objects: Vec<(u64, u64)>, queries: Vec<Vec<Round>> }

struct Path { link: Arc<coldtier_simstore::SharedLink>, counts: Arc<[AtomicU64; 8]>, throttle: Arc<Mutex<[std::collections::VecDeque<Instant>; 16]>>, limit: usize }

#[async_trait]
impl Backend for Path {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let Operation::Get { range, .. } = request.operation else { unreachable!() };
        let is_admitted = {
            let times = &mut self.throttle.lock()[usize::from_str_radix(&request.key[..1], 16).unwrap()];
            while times.pop_front_if(|time| time.elapsed() >= Duration::from_secs(1)).is_some() {}
            let ok = times.len() < self.limit;
            times.extend(ok.then(Instant::now));
            ok
        };
        let mut time = Instant::now() + Duration::from_millis(81);
        sleep_until(time).await;
        if !is_admitted { self.counts[6].fetch_add(1, Relaxed); return Err(BackendError::Throttled) }
        let sink = request.sink.ok_or(BackendError::NotFound)?;
        let (key, member) = keys::parse_member_key(&request.key).unwrap_or((&request.key, 0));
        let mut length: u64 = key.rsplit('/').next().unwrap().split('.').next().unwrap().parse().unwrap();
        if let Some(stripe) = keys::parse_stripe_length(key) {
            length = (0..length).step_by(stripe as usize).skip(member).step_by(8).map(|s| stripe.min(length - s)).sum();
        }
        let object_length = length + length.div_ceil(4096) * 8;
        let kind = if range.is_none() { 0 } else if request.class == RequestClass::Bulk { 4 } else { 2 };
        let range = range.unwrap_or(0..object_length);
        let mut left = range.end - range.start;
        self.counts[kind].fetch_add(1, Relaxed);
        let mut is_started = false;
        while left > 0 {
            let part = left.min(256 << 10);
            self.counts[kind + 1].fetch_add(part, Relaxed);
            time = self.link.reserve_transfer(part, time).max(time + Duration::from_secs_f64(part as f64 / 90e6));
            sleep_until(time).await;
            if !std::mem::replace(&mut is_started, true) { sink.start_body(range.end - range.start, object_length); }
            sink.write_part(&ZEROS[..part as usize]);
            left -= part;
        }
        Ok(Response::Object { bytes: Bytes::new(), etag: ETag::new("1".to_owned()), object_length })
    }
}

struct Node { runtime: Runtime, storage: Storage, cache: BlockCache }
struct Namespace { id: u64, source: &'static Source, node: Arc<Node>, head: OnceCell<()>, is_used: AtomicBool }
#[derive(Clone, Copy)]
struct Sample { ms: f64, offset: f64, is_first: bool, bytes: u64, gets: u64, length: u64, rounds: u32 }

impl Namespace {
    async fn execute(&self, is_write: bool, mut random: SmallRng) -> Result<(u64, u64, u32), StorageError> {
        let Node { runtime, storage, cache } = &*self.node;
        let context = RequestContext::new(RequestClass::Foreground, self.id, runtime.now() + Duration::from_secs(30));
        let head_key = format!("{:016x}/{}.head", self.id, self.source.head);
        self.head.get_or_try_init(async || storage.get_object(&head_key, None, &context).await.map(drop)).await?;
        let objects = Vec::from_iter(self.source.objects.iter().map(|&(length, rows)| {
            let key = format!("{:016x}/{length}{}", self.id, if length >= 64 << 20 { ".s16777216" } else { "" });
            let object = cache.open_object(&key, length);
            object.record_use(&[rows..length, 0..rows], LoadPolicy::Speculative);
            object
        }));
        let write_rounds = vec![Vec::from_iter(self.source.objects.iter().enumerate().map(|(i, &(length, rows))| {
            let at = |share: f64| rows + ((length - rows) as f64 * share) as u64;
            (i, vec![at(0.52)..length.min(at(0.52) + 8000), at(0.56)..length.min(at(0.56) + 8000)])
        }))];
        let rounds = if is_write { &write_rounds } else { self.source.queries.choose(&mut random).unwrap() };
        let mut count = 0;
        for round in rounds {
            let earlier = context.counters.count_storage_waits();
            let context = &context;
            let objects = &objects;
            try_join_all(round.iter().map(|(index, ranges)| async move {
                let object = &objects[*index];
                let mut ranges = ranges.clone();
                ranges.retain(|range| object.count_missing_bytes(std::slice::from_ref(range)) > 0);
                object.fetch_ranges(&ranges, context).await
            })).await?;
            count += u32::from(context.counters.count_storage_waits() > earlier);
        }
        Ok((context.counters.get_storage_bytes(), context.counters.get_request_count(), count))
    }
}

async fn run_seed(sources: &'static [Source], seed: u64) -> (Vec<Sample>, [u64; 8]) {
    let node_count = var("NODES", 3.0) as usize;
    let (runtime, counts) = (Runtime::new(VirtualPlatform::new(seed)), Arc::<[AtomicU64; 8]>::default());
    let throttle: Arc<Mutex<_>> = Default::default();
    let limit = if var("THROTTLED", 0.0) > 0.0 { (5500.0 * node_count as f64 / 300.0).round() as usize } else { usize::MAX };
    let nodes = Vec::from_iter((0..node_count).map(|_| {
        let path = Path { link: coldtier_simstore::SharedLink::new(var("LINK", 200.0) as u32), counts: counts.clone(), throttle: throttle.clone(), limit };
        let storage = Storage::new(Arc::new(path), runtime.clone(), StorageConfig::default());
        let cache = BlockCache::new(storage.clone(), CacheConfig { memory_capacity: (var("CACHE", 4779.0) as u64) << 20, disk: None });
        Arc::new(Node { runtime: runtime.clone(), storage, cache })
    }));
    let mut random = SmallRng::seed_from_u64(seed);
    let count = (var("NAMESPACES", 2667.0) * node_count as f64) as usize;
    let popularity = WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-var("ZIPF", 1.0)))).unwrap();
    let places = Vec::from_iter((0..count).map(|_| (sources.choose(&mut random).unwrap(), nodes.choose(&mut random).unwrap().clone())));
    let (mut result, mut earlier) = (Vec::new(), [0; 8]);
    let mut pending = Vec::new();
    for seconds in [var("WARMUP", 5.0), var("SECONDS_", 60.0)] {
        join_all(nodes.iter().map(|node| node.cache.evict_all_objects())).await;
        earlier = std::array::from_fn(|i| counts[i].load(Relaxed));
        let namespaces = Vec::from_iter(places.iter().map(|(source, node)| Arc::new(Namespace { id: random.random(), source, node: node.clone(), head: OnceCell::new(), is_used: false.into() })));
        let (start, mut offset) = (Instant::now(), 0.0);
        pending = Vec::new();
        loop {
            offset += -(1.0 - random.random::<f64>()).ln() / (67.0 * 0.9 * node_count as f64);
            if offset >= seconds { break }
            sleep_until(start + Duration::from_secs_f64(offset)).await;
            let namespace = namespaces[popularity.sample(&mut random)].clone();
            let is_write = random.random_bool(0.05 / 0.9);
            let is_first = !namespace.is_used.swap(true, Relaxed) && !is_write;
            let mut random = SmallRng::from_rng(&mut random);
            pending.push(tokio::spawn(async move {
                let mut count = 1;
                if is_write {
                    count = if random.random() { 6 } else { 0 };
                    namespace.execute(true, random.clone()).await.ok();
                    sleep(Duration::from_millis(90)).await;
                }
                let (start, namespace) = (Instant::now(), &namespace);
                join_all((0..count).map(|_| SmallRng::from_rng(&mut random)).map(|random| async move {
                    let result = namespace.execute(false, random).await;
                    let ms = if result.is_ok() { start.elapsed().as_secs_f64() * 1e3 + 3.0 } else { f64::INFINITY };
                    let (bytes, gets, rounds) = result.unwrap_or_default();
                    Sample { ms, offset, is_first, bytes, gets, length: namespace.source.objects.iter().map(|o| o.0).sum(), rounds }
                })).await
            }));
        }
        if var("PAUSE", 0.0) > 0.0 { sleep(Duration::from_secs_f64(var("PAUSE", 0.0))).await }
    }
    for samples in try_join_all(pending).await.unwrap() { result.extend(samples) }
    (result, std::array::from_fn(|i| counts[i].load(Relaxed) - earlier[i]))
}

fn main() {
    let text = std::fs::read_to_string(std::env::var("LIBRARY").unwrap()).unwrap();
    let mut sources = Vec::<Source>::new();
    for line in text.lines() {
        let words = Vec::from_iter(line.split(' '));
        let pair = |text: &str| { let (a, b) = text.split_once('-').unwrap(); (a.parse::<u64>().unwrap(), b.parse::<u64>().unwrap()) };
        match words[0] {
            "S" => sources.push(Source { head: words[1].parse().unwrap(), objects: words[2..].iter().map(|w| pair(w)).collect(), queries: vec![] }),
            "Q" => sources.last_mut().unwrap().queries.push(vec![]),
            "R" => sources.last_mut().unwrap().queries.last_mut().unwrap().push(words[1..].chunks(2).map(|w| (w[0].parse().unwrap(), w[1].split(',').map(pair).map(|(a, b)| a..b).collect())).collect()),
            _ => unreachable!(),
        }
    }
    let sources: &'static [Source] = sources.leak();
    let (next, all) = (AtomicU64::new(0), Mutex::new((Vec::new(), [0u64; 8])));
    std::thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| loop {
                let seed = next.fetch_add(1, Relaxed);
                if seed >= var("SEEDS", 12.0) as u64 { return }
                let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
                let (samples, counts) = runtime.block_on(run_seed(sources, seed + var("SEED", 0.0) as u64));
                let mut all = all.lock();
                all.0.extend(samples);
                (0..8).for_each(|i| all.1[i] += counts[i]);
            });
        }
    });
    let (mut samples, counts) = all.into_inner();
    samples.sort_by(|a, b| a.ms.total_cmp(&b.ms));
    let (first, later): (Vec<Sample>, Vec<Sample>) = samples.iter().partition(|s| s.is_first);
    let at = |s: &[Sample], q: f64| s[(s.len() as f64 * q) as usize].ms;
    let mean = |s: &[Sample], f: &dyn Fn(&Sample) -> f64| s.iter().map(f).sum::<f64>() / s.len() as f64;
    let c = counts.map(|c| c as f64 / samples.len() as f64);
    let tail = &first[first.len() * 99 / 100..];
    println!("first {:.0} {:.0} {:.0} {:.0} {:.1}G {:.2}MB | later {:.0} {:.0} warm {:.1}% | all {:.2}G {:.2}MB (fg {:.2} {:.2}; load {:.2} {:.2}; 503 {:.2}; fail {}) | tail {:.1}MB {:.0}G obj {:.0}MB <5s {:.0}% r{:.2}",
        at(&first, 0.5), at(&first, 0.9), at(&first, 0.99), at(&first, 0.999), mean(&first, &|s| s.gets as f64), mean(&first, &|s| s.bytes as f64 / 1e6),
        at(&later, 0.5), at(&later, 0.99), mean(&later, &|s| 100.0 * f64::from(s.ms < 15.0)),
        c[0] + c[2] + c[4], (c[1] + c[3] + c[5]) / 1e6, c[2], c[3] / 1e6, c[4], c[5] / 1e6, c[6], samples.iter().filter(|s| s.ms.is_infinite()).count(),
        mean(tail, &|s| s.bytes as f64 / 1e6), mean(tail, &|s| s.gets as f64), mean(tail, &|s| s.length as f64 / 1e6), mean(tail, &|s| 100.0 * f64::from(s.offset < 5.0)), mean(tail, &|s| s.rounds as f64));
}
