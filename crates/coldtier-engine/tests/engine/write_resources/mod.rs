//! The time and memory of writes, on a node whose computations can be slow.

mod deadlines;
pub(crate) mod deferred_rows;
mod memory;
mod patches;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{Result, WriteOutcome};
use coldtier_index::model::*;
use coldtier_runtime::{
    Admission, BlockingClass, Instant, LoadConfig, MemoryBudgets, Platform, RequestKind, Runtime,
    TaskClass, VirtualPlatform,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use twox_hash::XxHash3_64;

use crate::harness::*;

const CORE_COUNT: usize = 2;
const SLOW_FUNCTION_DURATION: Duration = Duration::from_secs(60);

type SlowFunctionSelector = Arc<Mutex<Box<dyn FnMut(BlockingClass) -> bool + Send>>>;

/// Runs blocking functions on pools of a limited size, in virtual time.
struct PooledPlatform {
    inner: VirtualPlatform,
    foreground_threads: Arc<Semaphore>,
    throttled_threads: Arc<Semaphore>,
    is_slow: SlowFunctionSelector,
}

impl Platform for PooledPlatform {
    fn now(&self) -> Instant {
        self.inner.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.inner.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.inner.sleep(duration)
    }

    fn generate_random(&self) -> u64 {
        self.inner.generate_random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.inner.spawn(class, task);
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        let threads = match class {
            BlockingClass::Foreground => self.foreground_threads.clone(),
            BlockingClass::WriteScan | BlockingClass::ThrottledWrite => {
                self.throttled_threads.clone()
            }
            _ => Arc::new(Semaphore::new(1)),
        };
        let is_slow = self.is_slow.lock()(class);
        tokio::spawn(async move {
            let _thread = threads.acquire().await;
            if is_slow {
                tokio::time::sleep(SLOW_FUNCTION_DURATION).await;
            }
            function();
        });
    }
}

/// An owner whose writes have tickets.
struct Fixture {
    node: TestNode,
    admission: Arc<Admission>,
    is_slow: SlowFunctionSelector,
}

impl Fixture {
    async fn start() -> Self {
        let is_slow: SlowFunctionSelector = Arc::new(Mutex::new(Box::new(|_| false)));
        let mut node = TestNode::start_owner().await;
        node.runtime = Runtime::new(PooledPlatform {
            inner: VirtualPlatform::new(1),
            foreground_threads: Arc::new(Semaphore::new(CORE_COUNT)),
            throttled_threads: Arc::new(Semaphore::new(3 * CORE_COUNT)),
            is_slow: is_slow.clone(),
        });
        let admission = Admission::new(
            node.runtime.clone(),
            LoadConfig::new(CORE_COUNT),
            MemoryBudgets::new(512 << 20),
        );
        Self { node: node.fail_over().await, admission, is_slow }
    }

    fn select_slow_functions(&self, is_slow: impl FnMut(BlockingClass) -> bool + Send + 'static) {
        *self.is_slow.lock() = Box::new(is_slow);
    }

    async fn write_rows(&self, node: &TestNode, request: WriteRequest) -> Result<WriteOutcome> {
        let tenant = XxHash3_64::oneshot(node.name.as_str().as_bytes());
        let ticket =
            self.admission.issue_ticket(tenant, RequestKind::Write, Duration::from_secs(55));
        ticket.run_handler(node.write_rows(request)).await?
    }
}

/// Upserts rows whose `content` has `byte_count` bytes and no index, and whose `tag` is 0.
fn create_large_rows(ids: Range<u64>, byte_count: usize) -> WriteRequest {
    let create_large_row = |id| {
        let mut row = create_row(id, "content", Value::String("x".repeat(byte_count)));
        row.attributes.push(("tag".into(), Value::Int(0)));
        row
    };
    let content = AttributeChange {
        declared_type: Some(DeclaredType::Scalar(ScalarType::String)),
        filterable: Some(false),
        ..Default::default()
    };
    let (upserts, schema) = (ids.map(create_large_row).collect(), [("content".into(), content)]);
    WriteRequest { upserts, schema: schema.into(), ..Default::default() }
}

/// Sets `tag` to 1 in all rows.
fn create_tag_patch() -> WriteRequest {
    let patch = vec![("tag".into(), Value::Int(1))];
    WriteRequest { patch_by_filter: Some((create_all_rows_filter(), patch)), ..Default::default() }
}

async fn count_patched_rows(node: &TestNode) -> usize {
    let filter = Filter::Attribute("tag".into(), Predicate::Compare(Comparison::Eq, Value::Int(1)));
    let query = create_query(create_id_ranking(), Some(filter), &[]);
    node.query_rows(query, Default::default()).await.unwrap().0.len()
}
