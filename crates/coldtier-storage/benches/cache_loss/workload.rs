//! The namespaces of a cluster with empty caches, and the reads of their queries.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use coldtier_runtime::Runtime;
use coldtier_storage::{BlockCache, Priority, RequestContext, Storage, StorageError};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::sync::OnceCell;

/// The sections of a segment of 50,000 rows.
pub(crate) const SEGMENT_LENGTH: u64 = 100_000_000;
const ROWS: Range<u64> = 0..89_000_000;
const TERMS: Range<u64> = ROWS.end..94_800_000;
const CODES: Range<u64> = TERMS.end..SEGMENT_LENGTH;
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Node {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) cache: BlockCache,
}

pub(crate) struct Namespace {
    pub(crate) id: u64,
    pub(crate) owner: Arc<Node>,
    /// Otherwise its rows are in its head.
    pub(crate) has_segment: bool,
    pub(crate) is_queried: AtomicBool,
    pub(crate) head: OnceCell<()>,
}

impl Namespace {
    /// Reads what the engine reads for one query, and prefetches after a miss as the engine does.
    pub(crate) async fn execute_query(&self, mut random: SmallRng) -> Result<(), StorageError> {
        let Node { runtime, storage, cache } = &*self.owner;
        let context = RequestContext::new(Priority::Query, self.id, runtime.now() + QUERY_TIMEOUT);
        let key = format!("{:016x}/object", self.id);
        self.head
            .get_or_try_init(async || storage.get(&key, None, &context).await.map(drop))
            .await?;
        if !self.has_segment {
            return Ok(());
        }
        let object = cache.open(&key, SEGMENT_LENGTH);
        for mut ranges in generate_rounds(&mut random) {
            ranges.retain(|range| object.get_range(range.clone()).is_none());
            object.fetch_ranges(&ranges, &context).await?;
        }
        if context.counters.count_storage_waits() > 0 {
            object.prefetch_after_miss(&[ROWS.end..SEGMENT_LENGTH, ROWS]);
        }
        Ok(())
    }
}

/// Returns the index and row ranges of a vector (60%), keyword (20%) or hybrid (20%) query.
fn generate_rounds(random: &mut SmallRng) -> [Vec<Range<u64>>; 2] {
    let kind = random.random_range(0..5);
    let mut generate_ranges = |count, length, section: Range<u64>| {
        let starts = (0..count).map(|_| random.random_range(section.start..section.end - length));
        starts.map(|start| start..start + length).collect::<Vec<_>>()
    };
    let (mut index, mut rows) = (Vec::new(), Vec::new());
    if kind != 0 {
        index.extend(generate_ranges(30, 30_000, CODES));
        for neighborhood in generate_ranges(10, 400_000, ROWS) {
            rows.extend(generate_ranges(3, 2000, neighborhood));
        }
    }
    if kind <= 1 {
        index.extend(generate_ranges(20, 8000, TERMS));
        rows.extend(generate_ranges(8, 2000, ROWS));
    }
    [index, rows]
}
