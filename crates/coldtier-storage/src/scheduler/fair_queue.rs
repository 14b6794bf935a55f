//! A queue that serves the oldest caller first, and isolates tenants as Virtual Clock does (Zhang,
//! 1990). Queries that have started thus finish, instead of all advancing until they time out.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_runtime::Instant;

use crate::{RequestClass, RequestContext};

/// Each queued item of a tenant defers its next one by this much, so a backlog precedes other tenants
/// with at most 100 requests a second.
pub(super) const TENANT_INTERVAL: Duration = Duration::from_millis(10);

/// Determines the position of an item.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub(super) tenant: u64,
    started_at: Instant,
}

impl Caller {
    /// A bulk caller may run for hours, so it gains nothing by its age.
    pub(super) fn new(context: &RequestContext, now: Instant) -> Self {
        let first_request_at = *context.counters.first_request_at.get_or_init(|| now);
        let started_at = if context.class == RequestClass::Bulk { now } else { first_request_at };
        Self { tenant: context.tenant, started_at }
    }

    /// Returns a caller that started no earlier than `earliest_start`.
    pub(super) fn defer_start(self, earliest_start: Instant) -> Self {
        Self { started_at: self.started_at.max(earliest_start), ..self }
    }
}

/// Identifies and orders a queued item.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    virtual_time: Instant,
    sequence: u64,
    tenant: u64,
}

pub(super) struct FairQueue<T> {
    items: BTreeMap<QueueKey, T>,
    tenant_lengths: BTreeMap<u64, u32>,
    next_sequence: u64,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self { items: BTreeMap::new(), tenant_lengths: BTreeMap::new(), next_sequence: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    /// Returns the numbers of items of `tenant`, and of other tenants that have one.
    pub(super) fn count_items(&self, tenant: u64) -> (u64, u64) {
        let own_count = self.tenant_lengths.get(&tenant).map_or(0, |&length| length.into());
        (own_count, self.tenant_lengths.len() as u64 - own_count.min(1))
    }

    pub(super) fn push(&mut self, Caller { tenant, started_at }: Caller, item: T) -> QueueKey {
        let tenant_length = self.tenant_lengths.entry(tenant).or_default();
        let virtual_time = started_at + TENANT_INTERVAL * *tenant_length;
        let queue_key = QueueKey { virtual_time, sequence: self.next_sequence, tenant };
        *tenant_length += 1;
        self.next_sequence += 1;
        self.items.insert(queue_key, item);
        queue_key
    }

    pub(super) fn peek(&self) -> Option<&T> {
        self.items.values().next()
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        let (&queue_key, _) = self.items.first_key_value()?;
        self.remove(queue_key)
    }

    pub(super) fn remove(&mut self, queue_key: QueueKey) -> Option<T> {
        let item = self.items.remove(&queue_key)?;
        match self.tenant_lengths.get_mut(&queue_key.tenant) {
            Some(length) if *length > 1 => *length -= 1,
            _ => drop(self.tenant_lengths.remove(&queue_key.tenant)),
        }
        Some(item)
    }
}
