//! The keys of encrypted namespaces that this node has unwrapped.
//!
//! The key service must confirm a key once in each lifetime, or its requests fail. That bounds the time
//! until a revocation takes effect. A key in use is confirmed in the background from half of it on.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{EngineConfig, EngineError, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The mean delays before the further attempts of a call whose service has not decided.
const ATTEMPT_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(300)];
/// On a promoted backup, a call that has lasted this long also goes to the key's local replica.
const REPLICA_DELAY: Duration = Duration::from_millis(500);
/// After a failure, the requests for a key get its error for this long, and make no call.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const PRUNED_LENGTH_MIN: usize = 1024;

/// The key of a namespace as its head stores it. Its branches and copies have the same one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    pub(crate) tenant_key: Arc<TenantKey>,
    ciphertext: Vec<u8>,
}

/// A key that has been unwrapped. It outlives a revocation, so that a head in memory can still be stored.
#[derive(Clone)]
pub(crate) struct NamespaceKey {
    pub(crate) entry: Arc<KeyEntry>,
    pub(crate) data_key: DataKey,
}

/// What this node knows of one [`WrappedKey`].
pub(crate) struct KeyEntry {
    pub(crate) wrapped: WrappedKey,
    state: Mutex<KeyState>,
    /// Held during a call.
    call_lock: Arc<tokio::sync::Mutex<()>>,
}

struct KeyState {
    /// The key, and the start of the call that last returned it.
    key: Result<(DataKey, Instant), KeyError>,
    next_call_at: Instant,
}

impl KeyEntry {
    /// Returns the key as of the latest [`KeyRing::confirm_key`].
    pub(crate) fn get_data_key(&self) -> Result<DataKey, KeyError> {
        self.state.lock().key.clone().map(|(key, _)| key)
    }

    /// Returns the time since the latest call for the key was due.
    pub(crate) fn get_idle_time(&self, now: Instant) -> Duration {
        now - self.state.lock().next_call_at.min(now)
    }
}

/// Calls the key service, and caches its answers.
pub(crate) struct KeyRing {
    runtime: Runtime,
    service: Option<Arc<dyn KeyService>>,
    lifetime: Duration,
    /// Whether the store is a promoted backup, whose keys may be in a lost region.
    is_promoted: bool,
    entries: Mutex<EntryTable>,
}

#[derive(Default)]
struct EntryTable {
    entries: BTreeMap<WrappedKey, Arc<KeyEntry>>,
    /// The length after the last removal of unused entries.
    pruned_length: usize,
}

impl KeyRing {
    pub(crate) fn new(config: &EngineConfig, runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            service: config.key_service.clone(),
            lifetime: config.key_lifetime,
            is_promoted: config.version_floor > 0,
            entries: Mutex::default(),
        })
    }

    /// Returns a new key under `tenant_key`, which the service has also proved to unwrap.
    pub(crate) async fn create_key(&self, tenant_key: &Arc<TenantKey>) -> Result<NamespaceKey> {
        let create = async {
            let data_key = &DataKey::generate();
            let call = |key: Arc<TenantKey>| async move {
                self.get_service()?.wrap_key(&key, data_key).await
            };
            let ciphertext = self.run_call(tenant_key, call).await?;
            let entry = self.open_entry(&WrappedKey { tenant_key: tenant_key.clone(), ciphertext });
            self.unwrap_key(&entry).await;
            // The head is encrypted by the key that every later reader will get.
            entry.get_data_key().map(|data_key| NamespaceKey { entry, data_key })
        };
        create.await.map_err(|error| match error {
            KeyError::Refused(_) => EngineError::InvalidRequest(error.to_string()),
            KeyError::Unavailable(_) => error.into(),
        })
    }

    pub(crate) fn open_entry(&self, wrapped: &WrappedKey) -> Arc<KeyEntry> {
        let EntryTable { entries, pruned_length } = &mut *self.entries.lock();
        if entries.len() >= PRUNED_LENGTH_MIN.max(2 * *pruned_length) {
            entries.retain(|_, entry| Arc::strong_count(entry) > 1);
            *pruned_length = entries.len();
        }
        let create_entry = || {
            let key = Err(KeyError::Unavailable("it has not been requested".into()));
            let state = KeyState { key, next_call_at: Instant::default() }.into();
            Arc::new(KeyEntry { wrapped: wrapped.clone(), state, call_lock: Arc::default() })
        };
        entries.entry(wrapped.clone()).or_insert_with(create_entry).clone()
    }

    /// Forgets the keys that no head has. Returns whether one remains.
    pub(crate) fn remove_unused_entries(&self) -> bool {
        let entries = &mut self.entries.lock().entries;
        entries.retain(|_, entry| Arc::strong_count(entry) > 1);
        !entries.is_empty()
    }

    /// Reports whether the service has confirmed the key within its lifetime, and starts a due renewal.
    pub(crate) fn is_confirmed(self: &Arc<Self>, entry: &Arc<KeyEntry>) -> bool {
        let now = self.runtime.now();
        let KeyState { key: Ok((_, confirmed_at)), next_call_at } = *entry.state.lock() else {
            return false;
        };
        if now >= next_call_at
            && let Ok(guard) = entry.call_lock.clone().try_lock_owned()
        {
            let (key_ring, entry) = (self.clone(), entry.clone());
            self.runtime.spawn(async move {
                key_ring.unwrap_key(&entry).await;
                drop(guard);
            });
        }
        now < confirmed_at + self.lifetime
    }

    /// Returns the key if the service has confirmed it within the lifetime before this call.
    pub(crate) async fn confirm_key(
        self: &Arc<Self>,
        entry: &Arc<KeyEntry>,
    ) -> Result<DataKey, KeyError> {
        let started_at = self.runtime.now();
        if !self.is_confirmed(entry) {
            let _guard = entry.call_lock.lock().await;
            let needs_call = match &*entry.state.lock() {
                KeyState { key: Ok((_, time)), .. } => *time + self.lifetime <= started_at,
                KeyState { next_call_at, .. } => *next_call_at <= started_at,
            };
            if needs_call {
                self.unwrap_key(entry).await;
            }
        }
        entry.get_data_key()
    }

    /// Makes one call. An outage of the service leaves the key in use until its lifetime ends.
    async fn unwrap_key(&self, entry: &KeyEntry) {
        let (sent_at, WrappedKey { tenant_key, ciphertext }) = (self.runtime.now(), &entry.wrapped);
        let call = |key: Arc<TenantKey>| async move {
            self.get_service()?.unwrap_key(&key, ciphertext).await
        };
        let result = self.run_call(tenant_key, call).await;
        let (now, state) = (self.runtime.now(), &mut *entry.state.lock());
        state.next_call_at =
            if result.is_ok() { sent_at + self.lifetime / 2 } else { now + RETRY_DELAY };
        let is_valid = state.key.as_ref().is_ok_and(|&(_, time)| now < time + self.lifetime);
        if !(is_valid && matches!(result, Err(KeyError::Unavailable(_)))) {
            state.key = result.map(|key| (key, sent_at));
        }
    }

    /// Runs `call` with `key`. Unless its service decides in time, a local replica of it may answer.
    async fn run_call<T, F: Future<Output = Result<T, KeyError>>>(
        &self,
        key: &Arc<TenantKey>,
        call: impl Fn(Arc<TenantKey>) -> F,
    ) -> Result<T, KeyError> {
        let mut original = pin!(self.retry_call(key.clone(), &call));
        let Some(replica) = self.get_service()?.get_local_replica(key).filter(|_| self.is_promoted)
        else {
            return original.await;
        };
        let mut replica = pin!(async {
            self.runtime.sleep(REPLICA_DELAY).await;
            self.retry_call(replica.into(), &call).await
        });
        tokio::select! {
            biased;
            result = &mut original => match result {
                Err(error @ KeyError::Unavailable(_)) => replica.await.map_err(|_| error),
                result => result,
            },
            result = &mut replica => match result {
                Ok(output) => Ok(output),
                // The replica may not exist.
                Err(_) => original.await,
            },
        }
    }

    async fn retry_call<T, F: Future<Output = Result<T, KeyError>>>(
        &self,
        key: Arc<TenantKey>,
        call: impl Fn(Arc<TenantKey>) -> F,
    ) -> Result<T, KeyError> {
        let attempts = async {
            for delay in ATTEMPT_DELAYS {
                match call(key.clone()).await {
                    Err(KeyError::Unavailable(_)) => {}
                    result => return result,
                }
                self.runtime.sleep(self.runtime.add_jitter(delay)).await;
            }
            call(key).await
        };
        let result = self.runtime.run_until(self.runtime.now() + CALL_TIMEOUT, attempts).await;
        result.map_err(|_| {
            KeyError::Unavailable(format!("its service has not answered in {CALL_TIMEOUT:?}"))
        })?
    }

    fn get_service(&self) -> Result<&dyn KeyService, KeyError> {
        self.service
            .as_deref()
            .ok_or_else(|| KeyError::Refused("the node has no key service".into()))
    }
}
