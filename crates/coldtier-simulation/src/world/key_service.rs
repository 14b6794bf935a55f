//! The key service of encrypted runs, which is slow and fails while faults are injected.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};

use super::World;

/// The second for which a node repeats an error of the service, on the slowest clock, and one call.
pub(crate) const KEY_RECOVERY_DELAY: Duration = Duration::from_millis(1150);

const LATENCY_MS_MAX: f64 = 100.0;
/// The share of the failing calls that hang until the faults end.
const HANG_PROBABILITY: f64 = 0.1;

/// Without a world it has no latency and no fault.
pub(crate) struct SimulatedKeyService(pub(crate) Option<Arc<World>>);

impl fmt::Debug for SimulatedKeyService {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SimulatedKeyService")
    }
}

impl SimulatedKeyService {
    async fn inject_fault(&self) -> Result<(), KeyError> {
        let Some(world) = &self.0 else { return Ok(()) };
        let World { random, executor, scenario, .. } = &**world;
        let is_faulty = || world.has_key_faults.load(Ordering::Relaxed);
        let wait_for_response = || executor.sleep_for(random.sample_duration(1.0..=LATENCY_MS_MAX));
        wait_for_response().await;
        if !(is_faulty() && random.sample_bool(scenario.key_fault_probability)) {
            return Ok(());
        }
        world.count_event("key service faults");
        if !random.sample_bool(HANG_PROBABILITY) {
            return Err(KeyError::Unavailable("the fault is injected".into()));
        }
        while is_faulty() {
            wait_for_response().await;
        }
        Ok(())
    }
}

#[async_trait]
impl KeyService for SimulatedKeyService {
    async fn wrap_key(&self, _: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        self.inject_fault().await?;
        Ok(data_key.0.into())
    }

    async fn unwrap_key(&self, _: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        self.inject_fault().await?;
        Ok(DataKey(ciphertext.try_into().expect("`wrap_key` returns the key")))
    }
}
