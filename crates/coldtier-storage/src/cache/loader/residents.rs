//! The objects that the loader keeps cached. The disk tier does not overwrite their ranges.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

use crate::cache::object::Object;
use crate::object::ranges::{overlaps_any, sum_lengths};

/// An object displaces only those of under half its priority, so that equals do not alternate.
const DISPLACEMENT_FACTOR: f64 = 2.0;
/// Bounds the time of one displacement to about a millisecond.
const RESIDENT_COUNT_MAX: u64 = 16_384;
/// Below this count, 5 minutes after a single use, uploads may overwrite a resident.
const RETAINED_USE_COUNT_MIN: f64 = 0.1;

#[derive(Default)]
pub(in crate::cache) struct ResidentSet {
    /// Acquired before any object's `demand`, and after the disk's index.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    residents: BTreeMap<u128, Resident>,
    used_bytes: u64,
}

struct Resident {
    object: Arc<Object>,
    byte_count: u64,
}

impl ResidentSet {
    pub(super) fn contains_object(&self, object_id: u128) -> bool {
        self.state.lock().residents.contains_key(&object_id)
    }

    /// Adds `object` if it fits `capacity` or displaces enough others. Returns whether it is resident.
    pub(super) fn try_insert_object(
        &self,
        object: &Arc<Object>,
        capacity: u64,
        now: Instant,
    ) -> bool {
        let mut state = self.state.lock();
        let (length, priority) = {
            let demand = object.demand.lock();
            (sum_lengths(&demand.ranges), demand.compute_priority(now))
        };
        let byte_count = length.max(capacity / RESIDENT_COUNT_MAX);
        state.remove_object(object.id);
        let excess_bytes = (state.used_bytes + byte_count).saturating_sub(capacity);
        if !state.evict_residents(excess_bytes, priority / DISPLACEMENT_FACTOR, now) {
            return false;
        }
        state.used_bytes += byte_count;
        state.residents.insert(object.id, Resident { object: object.clone(), byte_count });
        true
    }

    pub(in crate::cache) fn remove_object(&self, object_id: u128) {
        self.state.lock().remove_object(object_id);
    }

    /// Returns whether `range` of an object must not be overwritten.
    pub(in crate::cache) fn is_retained(
        &self,
        object_id: u128,
        range: &Range<u64>,
        now: Instant,
    ) -> bool {
        self.state.lock().residents.get(&object_id).is_some_and(|resident| {
            let demand = resident.object.demand.lock();
            demand.count_uses(now) >= RETAINED_USE_COUNT_MIN
                && demand.ranges.chunks(1).any(|loaded| overlaps_any(loaded, range))
        })
    }
}

impl State {
    fn remove_object(&mut self, object_id: u128) {
        self.used_bytes -= self.residents.remove(&object_id).map_or(0, |old| old.byte_count);
    }

    /// Frees `byte_count` bytes, lowest priority first, unless that takes one above `max_priority`.
    fn evict_residents(&mut self, byte_count: u64, max_priority: f64, now: Instant) -> bool {
        if byte_count == 0 {
            return true;
        }
        let describe = |(&id, resident): (&u128, &Resident)| {
            (resident.object.demand.lock().compute_priority(now), id, resident.byte_count)
        };
        let mut victims = Vec::from_iter(self.residents.iter().map(describe));
        victims.retain(|&(priority, ..)| priority < max_priority);
        victims.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut freed_bytes = 0;
        let last_index = victims.iter().position(|&(.., victim_bytes)| {
            freed_bytes += victim_bytes;
            freed_bytes >= byte_count
        });
        let Some(last_index) = last_index else { return false };
        victims[..=last_index].iter().for_each(|&(_, id, _)| self.remove_object(id));
        true
    }
}
