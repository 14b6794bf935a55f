//! A bounded map whose entries expire when they are not used.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::instant::Instant;
use crate::runtime::Runtime;

/// Removes an entry within twice `lifetime` after its last use. While it is empty it has no timer.
/// An eviction scans all entries, so the capacity should admit at most a few thousand.
pub struct ExpiringMap<K, V> {
    runtime: Runtime,
    lifetime: Duration,
    capacity: u64,
    state: Arc<Mutex<State<K, V>>>,
}

struct State<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    total_size: u64,
    has_timer: bool,
}

struct Entry<V> {
    value: V,
    size: u64,
    used_at: Instant,
}

impl<K: Ord, V> State<K, V> {
    fn remove_value(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(key)?;
        self.total_size -= entry.size;
        Some(entry.value)
    }

    fn retain_entries(&mut self, is_retained: impl Fn(&K, &Entry<V>) -> bool) {
        self.entries.retain(|key, entry| is_retained(key, entry));
        self.total_size = self.entries.values().map(|entry| entry.size).sum();
    }
}

impl<K: Ord + Clone + Send + 'static, V: Send + 'static> ExpiringMap<K, V> {
    /// Creates a map whose entries' sizes add up to at most `capacity`, unless it has only one.
    pub fn new(runtime: &Runtime, lifetime: Duration, capacity: u64) -> Self {
        let state = State { entries: BTreeMap::new(), total_size: 0, has_timer: false };
        Self { runtime: runtime.clone(), lifetime, capacity, state: Arc::new(state.into()) }
    }

    /// Calls `visit` with the value of `key`, and counts that as a use.
    pub fn visit_value<T>(&self, key: &K, visit: impl FnOnce(&mut V) -> T) -> Option<T> {
        let mut state = self.state.lock();
        let entry = state.entries.get_mut(key)?;
        entry.used_at = self.runtime.now();
        Some(visit(&mut entry.value))
    }

    /// Like [`Self::visit_value`], and first inserts the result of `create_value` if `key` has none.
    pub fn visit_or_insert<T>(
        &self,
        key: &K,
        size: u64,
        create_value: impl FnOnce() -> V,
        visit: impl FnOnce(&mut V) -> T,
    ) -> T {
        let mut state = self.state.lock();
        if !state.entries.contains_key(key) {
            self.add_entry(&mut state, key.clone(), create_value(), size);
        }
        let entry = state.entries.get_mut(key).expect("the entry was just inserted");
        entry.used_at = self.runtime.now();
        visit(&mut entry.value)
    }

    /// Adds or replaces the value of `key`, and evicts the least recently used ones for it.
    pub fn insert_value(&self, key: K, value: V, size: u64) {
        let mut state = self.state.lock();
        state.remove_value(&key);
        self.add_entry(&mut state, key, value, size);
    }

    /// Removes and returns the value of `key`.
    pub fn remove_value(&self, key: &K) -> Option<V> {
        self.state.lock().remove_value(key)
    }

    /// Removes the entries that `is_retained` rejects.
    pub fn retain_values(&self, is_retained: impl Fn(&K, &V) -> bool) {
        self.state.lock().retain_entries(|key, entry| is_retained(key, &entry.value));
    }

    /// Returns the result of `select` for each entry that has one. That is no use of them.
    pub fn collect_values<T>(&self, select: impl Fn(&V) -> Option<T>) -> Vec<T> {
        self.state.lock().entries.values().filter_map(|entry| select(&entry.value)).collect()
    }

    fn add_entry(&self, state: &mut State<K, V>, key: K, value: V, size: u64) {
        while state.total_size + size > self.capacity
            && let Some((oldest, _)) = state.entries.iter().min_by_key(|(_, entry)| entry.used_at)
        {
            state.remove_value(&oldest.clone());
        }
        state.total_size += size;
        state.entries.insert(key, Entry { value, size, used_at: self.runtime.now() });
        if !std::mem::replace(&mut state.has_timer, true) {
            let state = Arc::downgrade(&self.state);
            self.runtime.spawn(expire_entries(self.runtime.clone(), state, self.lifetime));
        }
    }
}

async fn expire_entries<K: Ord, V>(
    runtime: Runtime,
    state: Weak<Mutex<State<K, V>>>,
    lifetime: Duration,
) {
    loop {
        runtime.sleep(lifetime).await;
        let Some(state) = state.upgrade() else { return };
        let (mut state, now) = (state.lock(), runtime.now());
        state.retain_entries(|_, entry| now < entry.used_at + lifetime);
        state.has_timer = !state.entries.is_empty();
        if !state.has_timer {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VirtualPlatform;

    #[tokio::test(start_paused = true)]
    async fn unused_entries_are_evicted_first_and_expire() {
        let (runtime, second) = (Runtime::new(VirtualPlatform::new(0)), Duration::from_secs(1));
        let map = ExpiringMap::new(&runtime, 10 * second, 2);
        for key in [1, 2, 3] {
            map.visit_value(&1, |_| ());
            map.insert_value(key, key, 1);
            runtime.sleep(second).await;
        }
        assert_eq!(map.collect_values(|&value| Some(value)), [1, 3]);
        for _ in 0..20 {
            map.visit_value(&3, |_| ());
            runtime.sleep(second).await;
        }
        assert_eq!(map.collect_values(|&value| Some(value)), [3]);
        runtime.sleep(20 * second).await;
        assert_eq!(map.remove_value(&3), None);
    }
}
