//! The counters and request logs of all shards of the simulated store.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use coldtier_simstore::{AdminClient, AdminError, Counters, LogEntry, LogQuery, Profile, Settings};
use futures::future::{join_all, try_join_all};
use serde::Serialize;

use crate::progress::create_progress_counter;

/// Longer than a prefetch read takes, so that a silent log means that none is running.
const IDLE_INTERVAL: Duration = Duration::from_millis(400);
/// Stands in for the idle check when there is no log.
const UNOBSERVED_IDLE_DELAY: Duration = Duration::from_secs(2);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

/// Request totals over all shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct StoreUsage {
    /// GET, HEAD and LIST requests.
    pub read_count: u64,
    /// All other requests.
    pub write_count: u64,
    /// Requests answered with 503 SlowDown.
    pub throttled_count: u64,
    /// Body bytes that the store sent.
    pub read_bytes: u64,
    /// Body bytes that the store received.
    pub written_bytes: u64,
    /// The price of the requests.
    pub cost_dollars: f64,
    /// The size of the store at the end of the interval.
    pub stored_bytes: u64,
}

impl StoreUsage {
    /// Returns the usage between an `earlier` reading and this one.
    pub(crate) fn subtract_usage(self, earlier: Self) -> Self {
        Self {
            read_count: self.read_count.saturating_sub(earlier.read_count),
            write_count: self.write_count.saturating_sub(earlier.write_count),
            throttled_count: self.throttled_count.saturating_sub(earlier.throttled_count),
            read_bytes: self.read_bytes.saturating_sub(earlier.read_bytes),
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
            cost_dollars: self.cost_dollars - earlier.cost_dollars,
            stored_bytes: self.stored_bytes,
        }
    }

    /// Returns the usage of two shards together.
    pub(crate) fn add_usage(self, other: Self) -> Self {
        Self {
            read_count: self.read_count + other.read_count,
            write_count: self.write_count + other.write_count,
            throttled_count: self.throttled_count + other.throttled_count,
            read_bytes: self.read_bytes + other.read_bytes,
            written_bytes: self.written_bytes + other.written_bytes,
            cost_dollars: self.cost_dollars + other.cost_dollars,
            stored_bytes: self.stored_bytes + other.stored_bytes,
        }
    }
}

impl From<Counters> for StoreUsage {
    fn from(counters: Counters) -> Self {
        let reads = counters.operations.iter().filter(|(operation, _)| operation.is_read());
        let read_count = reads.map(|(_, usage)| usage.request_count).sum();
        Self {
            read_count,
            write_count: counters.total.request_count - read_count,
            throttled_count: counters.total.throttled_count,
            read_bytes: counters.total.response_bytes,
            written_bytes: counters.total.request_bytes,
            cost_dollars: counters.total.cost_dollars,
            stored_bytes: counters.stored_bytes,
        }
    }
}

/// Admin clients of the shards. With none, every reading is `None` or empty.
#[derive(Clone, Debug)]
pub(crate) struct Stores {
    /// One client per shard.
    pub shards: Vec<AdminClient>,
}

impl Stores {
    /// Creates clients of the shards at `endpoints`.
    pub(crate) fn new(endpoints: &[String]) -> Result<Self> {
        let shards = endpoints.iter().map(|endpoint| AdminClient::new(endpoint));
        Ok(Self { shards: shards.collect::<Result<_, _>>()? })
    }

    /// Returns the profile of the first shard.
    pub(crate) async fn get_profile(&self) -> Result<Option<Profile>> {
        let Some(shard) = self.shards.first() else { return Ok(None) };
        Ok(Some(shard.get_settings().await?.profile))
    }

    /// Sets the profile, and divides its limits for `node_count` nodes among the shards.
    pub(crate) async fn set_profile(&self, profile: Profile, node_count: NonZeroU32) -> Result<()> {
        let shard_count = u32::try_from(self.shards.len())?.try_into()?;
        self.update_shards(async |shard| {
            let settings = shard.get_settings().await?;
            shard.set_settings(&Settings { profile, node_count, shard_count, ..settings }).await
        })
        .await
    }

    /// Calls `update` for all shards at once. A failed call does not cancel the others.
    pub(crate) async fn update_shards(
        &self,
        update: impl AsyncFn(&AdminClient) -> Result<(), AdminError>,
    ) -> Result<()> {
        let update_shard = async |(index, shard)| {
            let result =
                async { anyhow::Ok(tokio::time::timeout(UPDATE_TIMEOUT, update(shard)).await??) };
            result.await.with_context(|| format!("store shard {index}"))
        };
        join_all(self.shards.iter().enumerate().map(update_shard)).await.into_iter().collect()
    }

    /// Returns the totals since the shards started.
    pub(crate) async fn get_usage(&self) -> Result<Option<StoreUsage>> {
        Ok(self
            .get_counters()
            .await?
            .into_iter()
            .map(StoreUsage::from)
            .reduce(StoreUsage::add_usage))
    }

    /// Returns the totals since an `earlier` reading.
    pub(crate) async fn get_usage_since(
        &self,
        earlier: Option<StoreUsage>,
    ) -> Result<Option<StoreUsage>> {
        Ok(self.get_usage().await?.zip(earlier).map(|(now, earlier)| now.subtract_usage(earlier)))
    }

    /// Returns a cursor at the end of the logs, for the keys that contain `key_part`.
    pub(crate) async fn open_log(&self, key_part: &str) -> Result<LogCursor> {
        let build_query = |counters: Counters| LogQuery {
            from_sequence: counters.next_log_sequence,
            key_contains: Some(key_part.to_owned()),
            limit: None,
        };
        let queries = self.get_counters().await?.into_iter().map(build_query);
        Ok(LogCursor { shards: self.shards.iter().cloned().zip(queries).collect() })
    }

    async fn get_counters(&self) -> Result<Vec<Counters>> {
        Ok(try_join_all(self.shards.iter().map(AdminClient::get_counters)).await?)
    }
}

/// A position in each shard's request log.
pub(crate) struct LogCursor {
    shards: Vec<(AdminClient, LogQuery)>,
}

impl LogCursor {
    /// Returns the new entries, once no more arrive or `timeout` has passed.
    pub(crate) async fn read_until_idle(&mut self, timeout: Duration) -> Result<Vec<LogEntry>> {
        if self.shards.is_empty() {
            tokio::time::sleep(UNOBSERVED_IDLE_DELAY).await;
        }
        let deadline = Instant::now() + timeout;
        let progress = create_progress_counter("prefetch requests");
        let mut entries = self.read_entries().await?;
        loop {
            progress.set_position(entries.len() as u64);
            tokio::time::sleep(IDLE_INTERVAL).await;
            let new_entries = self.read_entries().await?;
            let is_idle = new_entries.is_empty();
            entries.extend(new_entries);
            if is_idle || Instant::now() > deadline {
                return Ok(entries);
            }
        }
    }

    /// Returns the entries since the last call.
    pub(crate) async fn read_entries(&mut self) -> Result<Vec<LogEntry>> {
        let mut entries = Vec::new();
        for (shard, query) in &mut self.shards {
            let page = shard.get_log(query).await?;
            ensure!(page.evicted_count == 0, "the store's log lost {} entries", page.evicted_count);
            query.from_sequence = page.next_sequence;
            entries.extend(page.entries);
        }
        Ok(entries)
    }
}
