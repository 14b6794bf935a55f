//! A queue that serves tenants in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_runtime::Instant;

/// Identifies a queued item. Deadlines, then sequence numbers, order the items of one tenant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    tenant: u64,
    deadline: Instant,
    sequence: u64,
}

/// Round robin between tenants, earliest deadline first within each.
pub(super) struct FairQueue<T> {
    items: BTreeMap<Ticket, T>,
    tenant_lengths: BTreeMap<u64, usize>,
    last_served_tenant: u64,
    next_sequence: u64,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            items: BTreeMap::new(),
            tenant_lengths: BTreeMap::new(),
            last_served_tenant: 0,
            next_sequence: 0,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values()
    }

    /// Returns whether `tenant` may add an item. Beyond `capacity`, only tenants below half an
    /// equal share may, up to twice the capacity, so one tenant's backlog does not refuse others.
    pub(super) fn has_capacity(&self, tenant: u64, capacity: usize) -> bool {
        let tenant_length = self.tenant_lengths.get(&tenant).copied().unwrap_or(0);
        self.len() < capacity
            || (self.len() < 2 * capacity
                && 2 * tenant_length * self.tenant_lengths.len() < capacity)
    }

    pub(super) fn push(&mut self, tenant: u64, deadline: Instant, item: T) -> Ticket {
        let ticket = Ticket { tenant, deadline, sequence: self.next_sequence };
        self.next_sequence += 1;
        *self.tenant_lengths.entry(tenant).or_default() += 1;
        self.items.insert(ticket, item);
        ticket
    }

    /// Removes the next item if `is_ready` accepts it.
    pub(super) fn pop_if(&mut self, is_ready: impl FnOnce(&T) -> bool) -> Option<T> {
        let tenant = self.last_served_tenant.wrapping_add(1);
        let first = Ticket { tenant, deadline: Instant::from_origin(Duration::ZERO), sequence: 0 };
        let next = self.items.range(first..).next().or(self.items.first_key_value());
        let (&ticket, _) = next.filter(|(_, item)| is_ready(item))?;
        self.last_served_tenant = ticket.tenant;
        self.remove(ticket)
    }

    pub(super) fn remove(&mut self, ticket: Ticket) -> Option<T> {
        let item = self.items.remove(&ticket)?;
        match self.tenant_lengths.get_mut(&ticket.tenant) {
            Some(length) if *length > 1 => *length -= 1,
            _ => drop(self.tenant_lengths.remove(&ticket.tenant)),
        }
        Some(item)
    }
}
