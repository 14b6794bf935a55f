//! Bounds the reads in flight of an overloaded node's own clients.
//!
//! Queues refuse a read only on its server, after it was routed and perhaps forwarded to several.
//! That costs up to half as much as answering it, so the excess must be refused where it arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Overloaded;
use crate::instant::Instant;
use crate::queue::{Holder, RESERVE_DIVISOR};

/// The least limit for each core, which keeps the servers busy while replies are in transit.
const LIMIT_PER_CORE_MIN: f64 = 32.0;

/// Under overload, each answer raises the limit by this much, and each 429 lowers it by 1. So the
/// servers refuse this many reads for each answer.
const LIMIT_INCREMENT: f64 = 1.0 / 16.0;

/// The limit ends after this time without a refusal.
const LIMIT_DURATION: Duration = Duration::from_millis(250);

pub(super) enum ReadOutcome {
    Refused,
    AnsweredUnderOverload,
    /// The node has CPU time left, as when its reads wait for storage.
    Answered,
}

/// An adaptive limit that tenants share. Each may have as many reads in flight as stay free. As in a
/// queue, an API key with few reads may use a reserve beyond the limit.
pub(super) struct ReadLimit {
    limit_min: f64,
    limit: f64,
    expires_at: Instant,
    /// Only reads that arrived under a limit are counted.
    read_count: usize,
    read_counts_by_tenant: BTreeMap<u64, usize>,
    read_counts_by_key: BTreeMap<u64, usize>,
}

impl ReadLimit {
    pub(super) fn new(core_count: usize) -> Self {
        let limit_min = LIMIT_PER_CORE_MIN * core_count as f64;
        Self {
            limit_min,
            limit: limit_min,
            expires_at: Instant::default(),
            read_count: 0,
            read_counts_by_tenant: BTreeMap::new(),
            read_counts_by_key: BTreeMap::new(),
        }
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        now < self.expires_at
    }

    pub(super) fn activate_limit(&mut self, now: Instant) {
        if !self.is_active(now) {
            self.limit = self.limit_min;
        }
        self.expires_at = now + LIMIT_DURATION;
    }

    /// Fails if a further read of `holder` would exceed the limit, which that prolongs.
    pub(super) fn check_read(&mut self, holder: Holder, now: Instant) -> Result<(), Overloaded> {
        if !self.is_active(now) {
            return Ok(());
        }
        let Holder { tenant, api_key } = holder;
        let own_count = self.read_counts_by_tenant.get(&tenant).copied().unwrap_or(0);
        let key_count = self.read_counts_by_key.get(&api_key).copied().unwrap_or(0);
        let reserve = self.limit / RESERVE_DIVISOR as f64;
        let fits_reserve =
            (self.read_count as f64).max(self.limit) + (key_count as f64) < self.limit + reserve;
        if (self.read_count + own_count) as f64 >= self.limit && !fits_reserve {
            self.activate_limit(now);
            return Err(Overloaded::ROUTING);
        }
        Ok(())
    }

    pub(super) fn add_read(&mut self, Holder { tenant, api_key }: Holder) {
        self.read_count += 1;
        *self.read_counts_by_tenant.entry(tenant).or_default() += 1;
        *self.read_counts_by_key.entry(api_key).or_default() += 1;
    }

    pub(super) fn remove_read(&mut self, holder: Holder, outcome: ReadOutcome) {
        self.read_count -= 1;
        for (counts, id) in [
            (&mut self.read_counts_by_tenant, holder.tenant),
            (&mut self.read_counts_by_key, holder.api_key),
        ] {
            if let Some(own_count @ 2..) = counts.remove(&id) {
                counts.insert(id, own_count - 1);
            }
        }
        let change = match outcome {
            ReadOutcome::Refused => -1.0,
            ReadOutcome::AnsweredUnderOverload => LIMIT_INCREMENT,
            ReadOutcome::Answered => 1.0,
        };
        self.limit = self.limit_min.max(self.limit + change);
    }
}
