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
const SAMPLE_STRIDE: usize = 16 << 10;

/// The size of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Size {
    /// Its rows are in its head.
    Small,
    /// 50,000 rows.
    Medium,
    /// 1M rows.
    Large,
}

impl Size {
    /// Returns the key of the segment of namespace `id`.
    pub(crate) fn get_key(self, id: u64, is_striped: bool) -> String {
        format!("{id:016x}/{}{}", self as usize, if is_striped { ".s1048576" } else { "" })
    }

    pub(crate) fn get_segment_length(self) -> u64 {
        [0, 100_000_000, 2_000_000_000][self as usize]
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

    /// Reads what the engine reads for one query.
    pub(crate) async fn execute_query(&self, mut random: SmallRng) -> Result<(), StorageError> {
        let (node, head) = self.replicas.choose(&mut random).unwrap();
        let Node { runtime, storage, cache } = &**node;
        let context =
            RequestContext::new(RequestClass::Foreground, self.id, runtime.now() + QUERY_TIMEOUT);
        let key = self.get_key();
        head.get_or_try_init(async || storage.get_object(&key, None, &context).await.map(drop))
            .await?;
        if self.size == Size::Small {
            return Ok(());
        }
        let object = cache.open_object(&key, self.size.get_segment_length());
        if self.is_prefetched {
            let [rows, _, codes] = self.size.list_sections();
            object.record_use(&[rows.end..codes.end, rows], LoadPolicy::Speculative);
        }
        for mut ranges in generate_rounds(self.size, &mut random) {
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
    let factor = if size == Size::Large { 8 } else { 1 };
    let kind = random.random_range(0..5);
    let mut generate_ranges = |count, length: u64, section: &Range<u64>| {
        let item_count = (section.end - section.start) / length;
        let starts =
            (0..count).map(|_| section.start + length * random.random_range(0..item_count));
        starts.map(|start| start..start + length).collect::<Vec<_>>()
    };
    let (mut index, mut rows) = (Vec::new(), Vec::new());
    if kind != 0 {
        index.extend(generate_ranges(6, factor * 150_000, &codes));
        for neighborhood in generate_ranges(8, 100_000, &row_section) {
            rows.extend(generate_ranges(3, 2000, &neighborhood));
        }
    }
    if kind <= 1 {
        index.extend(generate_ranges(10, factor * 8000, &terms));
        rows.extend(generate_ranges(8, 2000, &row_section));
    }
    [index, rows]
}
