//! The interface of the services that hold tenants' keys.

use std::collections::BTreeMap;
use std::fmt;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::DataKey;

/// Names a key that never leaves its [`KeyService`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantKey {
    /// The request's `key_name`.
    pub name: String,
    /// The request's `encryption_context`, which each use of the key must repeat.
    pub context: BTreeMap<String, String>,
}

/// The failure of a call to a [`KeyService`]. Clients receive the text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The key is disabled, deleted or not permitted.
    #[error("the encryption key cannot be used: {0}")]
    Refused(String),
    /// The service has not decided.
    #[error("the encryption key is unavailable: {0}")]
    Unavailable(String),
}

/// Encrypts data keys under tenants' keys.
#[async_trait]
pub trait KeyService: fmt::Debug + Send + Sync {
    /// Returns the ciphertext of `data_key`.
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError>;

    /// Reverses [`Self::wrap_key`].
    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError>;

    /// Returns the key in this node's region that, if it exists, has the same material as `key`.
    fn get_local_replica(&self, _key: &TenantKey) -> Option<TenantKey> {
        None
    }
}
