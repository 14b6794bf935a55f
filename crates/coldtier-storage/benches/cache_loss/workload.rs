//! The namespaces of a cluster with empty caches, and the reads of their queries.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use coldtier_runtime::Runtime;
use coldtier_storage::{
    BlockCache, LoadPolicy, RequestClass, RequestContext, Storage, StorageError,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::sync::OnceCell;

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The share of the vector searches that read all codes.
const HARD_PROBABILITY: f64 = 0.02;
const SAMPLE_STRIDE: usize = 16 << 10;

/// The rows of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Size(pub(crate) u64);

impl Size {
    /// Its rows are in its head.
    pub(crate) const SMALL: Self = Self(0);
    pub(crate) const MEDIUM: Self = Self(50_000);
    pub(crate) const LARGE: Self = Self(1_000_000);
    /// The strata of a log-normal distribution with a mean of 50,000 and a sigma of 1, in thousands.
    pub(crate) const FLEET: [u64; 24] = [
        278, 142, 107, 87, 74, 64, 56, 50, 44, 39, 35, 32, 29, 26, 23, 21, 18, 16, 14, 12, 11, 9,
        7, 4,
    ];

    /// Returns the key of the segment of namespace `id`.
    pub(crate) fn get_key(self, id: u64, is_striped: bool) -> String {
        let page_count = self.get_segment_length() / 4096;
        let is_striped = is_striped && self.get_segment_length() >= 64 << 20;
        format!("{id:016x}/{page_count}{}", if is_striped { ".s16777216" } else { "" })
    }

    fn get_head_key(self, id: u64) -> String {
        format!("{id:016x}/{}.head", 50 + (50.0 * self.scale_bytes()).min(150.0) as u64)
    }

    pub(crate) fn get_segment_length(self) -> u64 {
        self.0 * 2000 / 4096 * 4096
    }

    /// Returns the index bytes of a query, relative to those at 50,000 rows.
    fn scale_bytes(self) -> f64 {
        (self.0 as f64 / 50e3).powf(0.7)
    }

    /// Returns the sections of the rows, the posting lists and the vector codes.
    fn list_sections(self) -> [Range<u64>; 3] {
        let unit = self.get_segment_length() / 1000;
        [0..890 * unit, 890 * unit..948 * unit, 948 * unit..1000 * unit]
    }
}

pub(crate) struct Node {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) cache: BlockCache,
}

pub(crate) struct Namespace {
    pub(crate) id: u64,
    pub(crate) size: Size,
    /// The nodes that answer its queries, each with its copy of the head.
    pub(crate) replicas: Vec<(Arc<Node>, OnceCell<()>)>,
    pub(crate) is_prefetched: bool,
    pub(crate) is_striped: bool,
    pub(crate) is_queried: AtomicBool,
}

impl Namespace {
    pub(crate) fn get_key(&self) -> String {
        self.size.get_key(self.id, self.is_striped)
    }

    /// Loads the segment on every replica.
    pub(crate) async fn load_segment(&self) {
        let length = self.size.get_segment_length();
        for (node, _) in &self.replicas {
            let object = node.cache.open_object(&self.get_key(), length);
            object.prefetch(&self.size.list_sections());
            while object.is_prefetching() {
                node.runtime.sleep(Duration::from_secs(1)).await;
            }
        }
    }

    /// Reads what the engine reads for one query, or for a write before its swap.
    pub(crate) async fn execute_request(
        &self,
        is_write: bool,
        mut random: SmallRng,
    ) -> Result<(), StorageError> {
        let (node, head) = self.replicas.choose(&mut random).unwrap();
        let Node { runtime, storage, cache } = &**node;
        let context =
            RequestContext::new(RequestClass::Foreground, self.id, runtime.now() + QUERY_TIMEOUT);
        let (key, head_key) = (self.get_key(), self.size.get_head_key(self.id));
        head.get_or_try_init(async || {
            storage.get_object(&head_key, None, &context).await.map(drop)
        })
        .await?;
        if self.size == Size::SMALL {
            return Ok(());
        }
        let object = cache.open_object(&key, self.size.get_segment_length());
        if self.is_prefetched {
            let [rows, _, codes] = self.size.list_sections();
            object.record_use(&[rows.end..codes.end, rows], LoadPolicy::Speculative);
        }
        let [_, terms, _] = self.size.list_sections();
        let rounds = match is_write {
            true => [Vec::from_iter(Some(terms.start..terms.start + 20_000)), Vec::new()],
            false => generate_rounds(self.size, &mut random),
        };
        for mut ranges in rounds {
            // Sampling single bytes avoids copying the contents of cached ranges.
            let is_missing = |offset| object.get_range(offset..offset + 1).is_none();
            ranges.retain(|range| range.clone().step_by(SAMPLE_STRIDE).any(is_missing));
            object.fetch_ranges(&ranges, &context).await?;
        }
        Ok(())
    }
}

/// Returns the index and row ranges of a vector (60%), keyword (20%) or hybrid (20%) query.
fn generate_rounds(size: Size, random: &mut SmallRng) -> [Vec<Range<u64>>; 2] {
    let [row_section, terms, codes] = size.list_sections();
    // Prose reads twice as much as pasted code.
    let factor = size.scale_bytes() * if random.random() { 4.0 / 3.0 } else { 2.0 / 3.0 };
    let scale_length = |length: f64| (length * factor) as u64;
    let is_hard = size < Size::LARGE && random.random_bool(HARD_PROBABILITY);
    let kind = random.random_range(0..5);
    let mut generate_ranges = |count, length: u64, section: &Range<u64>| {
        let item_count = (section.end - section.start) / length;
        let starts =
            (0..count).map(|_| section.start + length * random.random_range(0..item_count));
        starts.map(|start| start..start + length).collect::<Vec<_>>()
    };
    let (mut index, mut rows) = (Vec::new(), Vec::new());
    if kind != 0 {
        index.extend(generate_ranges(6, scale_length(150e3), &codes));
        for neighborhood in generate_ranges(8, 100_000, &row_section) {
            rows.extend(generate_ranges(3, 2000, &neighborhood));
        }
    }
    if kind != 0 && is_hard {
        index = Vec::from_iter(Some(codes));
    }
    if kind <= 1 {
        index.extend(generate_ranges(10, scale_length(24e3), &terms));
        rows.extend(generate_ranges(8, 2000, &row_section));
    }
    [index, rows]
}
