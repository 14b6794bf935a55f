//! The bounded set of namespaces in memory.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use coldtier_runtime::Runtime;
use parking_lot::Mutex;

use super::Namespace;
use crate::NamespaceName;

/// Bounds the work of one call when most namespaces are pinned.
const EVICTION_STEPS_MAX: usize = 256;

/// A CLOCK cache of namespaces that never evicts one with an outside reference.
pub(crate) struct Registry {
    runtime: Runtime,
    capacity_bytes: AtomicU64,
    total_bytes: Arc<AtomicU64>,
    entries: Mutex<Entries>,
    /// Whether the latest first read of a head found none, which predicts the next one.
    pub(crate) was_last_head_absent: AtomicBool,
}

#[derive(Default)]
struct Entries {
    by_name: HashMap<NamespaceName, Arc<Namespace>>,
    eviction_order: VecDeque<NamespaceName>,
}

impl Registry {
    pub(crate) fn new(capacity_bytes: u64, runtime: &Runtime) -> Self {
        Self {
            runtime: runtime.clone(),
            capacity_bytes: capacity_bytes.into(),
            total_bytes: Arc::default(),
            entries: Mutex::default(),
            was_last_head_absent: AtomicBool::new(false),
        }
    }

    /// Returns the one in-memory instance of namespace `name`.
    pub(crate) fn open_namespace(&self, name: &NamespaceName) -> Arc<Namespace> {
        let mut entries = self.entries.lock();
        let namespace = if let Some(namespace) = entries.by_name.get(name) {
            namespace.was_accessed.store(true, Ordering::Relaxed);
            namespace.clone()
        } else {
            let namespace =
                Arc::new(Namespace::new(name.clone(), self.total_bytes.clone(), &self.runtime));
            entries.by_name.insert(name.clone(), namespace.clone());
            entries.eviction_order.push_back(name.clone());
            namespace
        };
        self.evict_namespaces(&mut entries);
        namespace
    }

    /// Returns namespace `name` if it is in memory, without marking it as accessed.
    pub(crate) fn find_namespace(&self, name: &NamespaceName) -> Option<Arc<Namespace>> {
        self.entries.lock().by_name.get(name).cloned()
    }

    pub(crate) fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
        self.evict_namespaces(&mut self.entries.lock());
    }

    fn evict_namespaces(&self, entries: &mut Entries) {
        let capacity_bytes = self.capacity_bytes.load(Ordering::Relaxed);
        for _ in 0..EVICTION_STEPS_MAX {
            if self.total_bytes.load(Ordering::Relaxed) <= capacity_bytes {
                break;
            }
            entries
                .visit_oldest(|namespace| !namespace.was_accessed.swap(false, Ordering::Relaxed));
        }
    }

    /// Returns all namespaces, without marking them as accessed.
    pub(crate) fn list_namespaces(&self) -> Vec<Arc<Namespace>> {
        let entries = self.entries.lock();
        entries.eviction_order.iter().map(|name| entries.by_name[name].clone()).collect()
    }

    /// Evicts every namespace, or invalidates its head if it is pinned.
    pub(crate) fn clear(&self) {
        let mut entries = self.entries.lock();
        for _ in 0..entries.eviction_order.len() {
            entries.visit_oldest(|namespace| {
                namespace.invalidate_head();
                true
            });
        }
    }

    /// Evicts the namespaces that `is_victim` selects, unless they are pinned.
    pub(crate) fn evict_selected(&self, is_victim: impl Fn(&Namespace) -> bool) {
        let mut entries = self.entries.lock();
        for _ in 0..entries.eviction_order.len() {
            entries.visit_oldest(&is_victim);
        }
    }

    /// Returns the number of namespaces and their memory in bytes.
    pub(crate) fn get_usage(&self) -> (u64, u64) {
        (self.entries.lock().by_name.len() as u64, self.total_bytes.load(Ordering::Relaxed))
    }
}

impl Entries {
    /// Evicts the oldest namespace if `is_victim` agrees and it is not pinned, or else requeues it.
    fn visit_oldest(&mut self, is_victim: impl FnOnce(&Namespace) -> bool) {
        let Some(name) = self.eviction_order.pop_front() else { return };
        let namespace = &self.by_name[&name];
        if is_victim(namespace) && Arc::strong_count(namespace) == 1 {
            self.by_name.remove(&name);
        } else {
            self.eviction_order.push_back(name);
        }
    }
}
