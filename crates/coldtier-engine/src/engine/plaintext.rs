//! Drops the decrypted heads and blocks of revoked and of idle namespaces.
//!
//! A node learns of a revocation only from a request, and a worker never does. So what has had no use
//! for a long time leaves the memory too. The disk cache has only ciphertext, and keeps that.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldtier_crypto::KeyError;

use crate::Engine;
use crate::environment::Environment;
use crate::head::HeadSegment;

/// An hour by default.
const IDLE_LIFETIME_COUNT: u32 = 12;

impl Engine {
    /// Starts the task, which ends after the engine is dropped.
    pub(super) fn start_plaintext_eviction(self: &Arc<Self>) {
        let Environment { config, runtime, .. } = &self.environment;
        if config.key_service.is_none() {
            return;
        }
        let (engine, clock, lifetime) =
            (Arc::downgrade(self), runtime.clone(), config.key_lifetime);
        runtime.spawn(async move {
            loop {
                clock.sleep(lifetime / 2).await;
                let Some(engine) = engine.upgrade() else { return };
                engine.evict_plaintext();
            }
        });
    }

    fn evict_plaintext(&self) {
        let Environment { config, runtime, registry, key_ring, block_cache, .. } =
            &self.environment;
        let (idle_time, now) = (config.key_lifetime * IDLE_LIFETIME_COUNT, runtime.now());
        block_cache.evict_idle_plaintext(idle_time);
        if !key_ring.remove_unused_entries() {
            return;
        }
        let mut names = BTreeSet::new();
        for namespace in registry.list_namespaces() {
            let (name, head) = (&namespace.name, &namespace.get_cached_head().stored.head);
            let is_revoked = matches!(head.check_key(), Err(KeyError::Refused(_)));
            if is_revoked {
                let objects = head.get_segments().iter().filter_map(HeadSegment::get_object);
                objects.for_each(|object| block_cache.evict_object(&object.get_key(name)));
            }
            if head
                .get_key()
                .is_some_and(|key| is_revoked || key.entry.get_idle_time(now) >= idle_time)
            {
                self.query_service.remove_shadow_values(Some(name));
                names.insert(name.clone());
            }
        }
        if !names.is_empty() {
            registry.evict_selected(|namespace| names.contains(&namespace.name));
        }
    }
}
