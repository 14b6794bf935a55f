//! Keeps a warm namespace warm while commits replace its objects.
//!
//! A new object takes over the demand of the objects beside it before its commit, and is loaded if
//! they are. A replaced one gives up its space at once, although its recent uses would keep it.

use std::ops::Range;
use std::time::Duration;

use coldtier_runtime::BlockingClass;

use super::{LoadPolicy, PASS_INTERVAL};
use crate::cache::object::{FillToken, compute_object_id};
use crate::cache::planner::READ_LENGTH_MAX;
use crate::cache::{BlockCache, CachedObject};
use crate::object::ranges::{split_at_multiples, sum_lengths};

/// A commit waits for the load of an object for this long, and for its bytes at this rate.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
const LOAD_BYTES_PER_SECOND_MIN: f64 = 25e6;
/// The time in which the queries of the previous snapshot end.
const RELEASE_DELAY: Duration = Duration::from_secs(1);

impl CachedObject {
    /// Returns whether the loader keeps at least half of the bytes of `objects` cached.
    pub fn is_mostly_resident(objects: &[CachedObject]) -> bool {
        let count_bytes = |is_resident| -> u64 {
            let selected = objects.iter().filter(|other| other.is_resident() == is_resident);
            selected.map(|other| other.object.get_length()).sum()
        };
        count_bytes(true) >= count_bytes(false)
    }

    /// Gives this new object the demand of `predecessors`. If most of their bytes are resident, it
    /// becomes resident too, and this call waits for a bounded time until `ranges` are cached.
    pub async fn inherit_demand(&self, ranges: &[Range<u64>], predecessors: &[CachedObject]) {
        let runtime = self.tiers.storage.get_runtime();
        let (now, ranges) = (runtime.now(), self.limit_ranges(ranges));
        let count_uses = |other: &Self| other.object.demand.lock().count_uses(now);
        let use_count = predecessors.iter().map(count_uses).fold(0.0, f64::max);
        self.object.demand.lock().inherit_uses(ranges.clone(), use_count, now);
        if use_count == 0.0 || !Self::is_mostly_resident(predecessors) {
            return;
        }
        self.try_make_resident(now);
        runtime.spawn(self.clone().write_memory_blocks(ranges.clone()));
        let transfer_seconds = sum_lengths(&ranges) as f64 / LOAD_BYTES_PER_SECOND_MIN;
        let load = async {
            if self.count_missing_bytes(&ranges) > 0
                && let Some(disk) = &self.tiers.disk
            {
                // The last parts of an upload may still be on their way to the disk.
                runtime.run_until(now + LOAD_TIMEOUT, disk.wait_for_writes()).await.ok();
            }
            self.queue_load(LoadPolicy::Unconditional);
            while self.is_prefetching() {
                runtime.sleep(PASS_INTERVAL).await;
            }
        };
        let deadline = now + LOAD_TIMEOUT + Duration::from_secs_f64(transfer_seconds);
        runtime.run_until(deadline, load).await.ok();
    }

    /// Writes the blocks of `ranges` that only memory has, because the disk was behind their upload.
    async fn write_memory_blocks(self, ranges: Vec<Range<u64>>) {
        let token = FillToken::new(&self.object);
        let Some(disk) = self.tiers.get_writable_disk() else { return };
        disk.wait_for_writes().await;
        for range in disk.find_missing(self.object.id, ranges) {
            for chunk in split_at_multiples(range, READ_LENGTH_MAX) {
                let mut blocks = Vec::new();
                self.tiers.memory.collect_blocks(&self.object, &[chunk], &mut blocks);
                disk.clone().write_blocks(token.clone(), blocks, BlockingClass::Disk).await;
            }
        }
    }
}

impl BlockCache {
    /// Lets other objects take the space of `key`, which a commit has replaced.
    pub fn release_object(&self, key: &str) {
        let (tiers, id) = (self.tiers.clone(), compute_object_id(key));
        tiers.loader.remove_object(id);
        self.tiers.storage.get_runtime().spawn(async move {
            tiers.storage.get_runtime().sleep(RELEASE_DELAY).await;
            // A pinned snapshot or a branch may have used it again.
            if let Some(object) = tiers.objects.find(id)
                && !tiers.loader.residents.contains_object(id)
            {
                tiers.memory.remove_object(&object);
            }
        });
    }
}
