//! Keeps resident memory within the memory cache plus 512 MiB, by resizing the caches.
//!
//! The budgets may grant all memory but the minimum of the caches, and none of them sees allocator
//! fragmentation or the buffers of HTTP libraries. So the governor measures the resident size, and
//! the caches get what everything else leaves. See `journal/memory.md`.
//!
//! Its thread polls, and may be late. So a request whose reservation could reach the bound reclaims
//! memory itself, before it allocates.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_engine::Engine;
use coldtier_runtime::{MemoryBudgets, MemoryLimits};
use parking_lot::Mutex;

use crate::connection_memory::estimate_connection_bytes;

/// Memory is reclaimed this far above the configured cache size. The rest absorbs the allocations between two polls.
const HIGH_WATERMARK_BYTES: u64 = 320 << 20;
/// Reclaiming stops, and the caches grow, at this overhead.
const LOW_WATERMARK_BYTES: u64 = 256 << 20;
/// A request reclaims memory if its reservation would exceed this overhead.
const DIRECT_RECLAIM_BYTES: u64 = 384 << 20;
/// The next poll precedes the time at which this rate of allocation would reach the bound.
const BYTES_PER_MILLISECOND_MAX: u64 = 8 << 20;
/// The resident memory of one more thread in each concurrent build.
const BYTES_PER_BUILD_THREAD: u64 = 20 << 20;
/// Builds with this many threads fit in the overhead, so the caches need not shrink for them.
const BUILD_THREAD_LIMIT_MIN: usize = 4;

/// Returns how many of `thread_count` threads a build may use beside a cache of `configured_bytes`.
pub(crate) fn limit_build_threads(thread_count: usize, configured_bytes: u64) -> usize {
    let limit = (configured_bytes / BYTES_PER_BUILD_THREAD) as usize;
    thread_count.min(limit.max(BUILD_THREAD_LIMIT_MIN))
}

/// Starts a thread that runs until `engine` is dropped, or not at all on a system without `/proc`.
pub(crate) fn start_governor(
    engine: Weak<Engine>,
    budgets: &MemoryBudgets,
    configured_bytes: u64,
    purge_freed_memory: fn(),
) -> io::Result<()> {
    let limit = CacheLimit { configured_bytes, current_bytes: configured_bytes }.into();
    let governor = Arc::new(Governor { engine, limit, purge_freed_memory });
    let request_governor = governor.clone();
    budgets.set_reclaimer(move |byte_count| _ = request_governor.prepare_allocation(byte_count));
    let budgets = budgets.clone();
    let run_governor = move || {
        let mut was_constrained = false;
        loop {
            budgets.set_connection_bytes(estimate_connection_bytes());
            let (limit, resident_bytes) = governor.poll_memory()?;
            if limit.is_constrained() != was_constrained {
                was_constrained = limit.is_constrained();
                // The kernel refills the purged parts of huge pages, which the allocator does not
                // notice. That would displace the caches without limit.
                #[cfg(target_os = "linux")]
                rustix::thread::disable_transparent_huge_pages(limit.is_constrained()).ok();
            }
            std::thread::sleep(limit.compute_poll_interval(resident_bytes));
        }
    };
    let builder = std::thread::Builder::new().name("memory-governor".into());
    builder.spawn::<_, Option<()>>(run_governor).map(drop)
}

/// Its methods return `None` if the engine has been dropped, or the system has no `/proc`.
struct Governor {
    engine: Weak<Engine>,
    limit: Mutex<CacheLimit>,
    purge_freed_memory: fn(),
}

impl Governor {
    /// Resizes the caches, and returns their limit and the resident size.
    fn poll_memory(&self) -> Option<(CacheLimit, u64)> {
        let (engine, mut resident_bytes) = (self.engine.upgrade()?, read_resident_bytes()?);
        if self.get_limit().is_above_high_watermark(resident_bytes) {
            resident_bytes = self.reclaim_memory()?;
        } else {
            let cached_bytes = engine.get_cached_bytes();
            self.limit.lock().grow_into_free_memory(resident_bytes, cached_bytes);
            engine.resize_caches(self.get_limit().current_bytes);
        }
        Some((self.get_limit(), resident_bytes))
    }

    fn prepare_allocation(&self, byte_count: u64) -> Option<()> {
        if self.get_limit().needs_direct_reclaim(read_resident_bytes()?, byte_count) {
            self.reclaim_memory()?;
        }
        Some(())
    }

    /// Returns the resident size before the caches have shrunk.
    fn reclaim_memory(&self) -> Option<u64> {
        (self.purge_freed_memory)();
        let (engine, resident_bytes) = (self.engine.upgrade()?, read_resident_bytes()?);
        let cached_bytes = engine.get_cached_bytes();
        self.limit.lock().fit_to_usage(resident_bytes, cached_bytes);
        engine.resize_caches(self.get_limit().current_bytes);
        (self.purge_freed_memory)();
        Some(resident_bytes)
    }

    fn get_limit(&self) -> CacheLimit {
        *self.limit.lock()
    }
}

/// Returns the resident memory of this process, or `None` on a system without `/proc`.
pub(crate) fn read_resident_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

/// The bytes that heads and blocks may use together: an eighth to all of `configured_bytes`.
#[derive(Clone, Copy)]
struct CacheLimit {
    configured_bytes: u64,
    current_bytes: u64,
}

impl CacheLimit {
    fn is_above_high_watermark(&self, resident_bytes: u64) -> bool {
        resident_bytes.saturating_sub(HIGH_WATERMARK_BYTES) > self.configured_bytes
    }

    /// Below the low watermark there is nothing to reclaim.
    fn needs_direct_reclaim(&self, resident_bytes: u64, requested_bytes: u64) -> bool {
        let overhead_bytes = resident_bytes.saturating_sub(self.configured_bytes);
        overhead_bytes > LOW_WATERMARK_BYTES
            && overhead_bytes.saturating_add(requested_bytes) > DIRECT_RECLAIM_BYTES
    }

    fn compute_poll_interval(&self, resident_bytes: u64) -> Duration {
        let bound = MemoryLimits::new(self.configured_bytes).resident_bytes_max;
        let milliseconds = bound.saturating_sub(resident_bytes) / BYTES_PER_MILLISECOND_MAX;
        Duration::from_millis(milliseconds.clamp(10, 100))
    }

    /// Returns whether the caches have shrunk by a quarter, or cannot shrink.
    fn is_constrained(&self) -> bool {
        self.current_bytes < self.configured_bytes / 4 * 3
            || self.current_bytes <= MemoryLimits::new(self.configured_bytes).cache_bytes_min
    }

    /// Sets the limit at which full caches bring resident memory to the low watermark.
    fn fit_to_usage(&mut self, resident_bytes: u64, cached_bytes: u64) {
        let excess_bytes = resident_bytes.saturating_sub(cached_bytes + LOW_WATERMARK_BYTES);
        let min_bytes = MemoryLimits::new(self.configured_bytes).cache_bytes_min;
        self.current_bytes = self.configured_bytes.saturating_sub(excess_bytes).max(min_bytes);
    }

    /// Never lowers the limit, since `resident_bytes` includes freed memory that was not purged.
    fn grow_into_free_memory(&mut self, resident_bytes: u64, cached_bytes: u64) {
        let previous_bytes = self.current_bytes;
        self.fit_to_usage(resident_bytes, cached_bytes);
        self.current_bytes = self.current_bytes.max(previous_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn only_a_small_cache_limits_build_threads_and_starts_constrained() {
        for (cache_mib, thread_count, is_constrained) in
            [(0, 4, true), (64, 4, true), (128, 6, false), (512, 12, false)]
        {
            let configured_bytes = cache_mib * MIB;
            let limit = CacheLimit { configured_bytes, current_bytes: configured_bytes };
            assert_eq!(limit.is_constrained(), is_constrained);
            assert_eq!(limit_build_threads(12, configured_bytes), thread_count);
            assert_eq!(limit_build_threads(1, configured_bytes), 1);
        }
    }

    #[test]
    fn request_reclaims_only_if_its_reservation_approaches_the_bound() {
        let limit = CacheLimit { configured_bytes: 256 * MIB, current_bytes: 256 * MIB };
        for (resident_mib, requested_mib, expected) in
            [(500, 400, false), (590, 32, false), (590, 128, true), (680, 8, true)]
        {
            assert_eq!(
                limit.needs_direct_reclaim(resident_mib * MIB, requested_mib * MIB),
                expected
            );
        }
    }

    #[test]
    fn limit_follows_the_memory_outside_the_caches() {
        let mut limit = CacheLimit { configured_bytes: 1024 * MIB, current_bytes: 1024 * MIB };
        assert!(!limit.is_above_high_watermark(1344 * MIB));
        assert!(limit.is_above_high_watermark(1345 * MIB));

        limit.fit_to_usage(1400 * MIB, 1000 * MIB);
        assert_eq!(limit.current_bytes, 880 * MIB);
        limit.grow_into_free_memory(1340 * MIB, 880 * MIB);
        assert_eq!(limit.current_bytes, 880 * MIB);
        limit.fit_to_usage(9000 * MIB, 880 * MIB);
        assert_eq!(limit.current_bytes, 128 * MIB);
        limit.grow_into_free_memory(200 * MIB, 128 * MIB);
        assert_eq!(limit.current_bytes, 1024 * MIB);
    }
}
