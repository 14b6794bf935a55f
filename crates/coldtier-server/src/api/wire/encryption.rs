//! The field `encryption` of writes and of the metadata.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_crypto::TenantKey;
use serde::{Deserialize, Serialize};

use crate::api::error::{ApiError, Result};
use crate::key_service::is_key_name;

/// Bounds the name and the context together, which every head stores.
const KEY_BYTES_MAX: usize = 2048;
const CONTEXT_ENTRY_COUNT_MAX: usize = 32;

#[derive(Deserialize, Serialize)]
#[serde(tag = "mode", rename_all = "kebab-case", deny_unknown_fields)]
pub(super) enum Encryption {
    /// Requests no key. It never removes one.
    Default {},
    CustomerManaged {
        key_name: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        encryption_context: Option<BTreeMap<String, String>>,
    },
}

impl Encryption {
    pub(super) fn from_key(key: Option<&TenantKey>) -> Self {
        key.map_or(Self::Default {}, |key| Self::CustomerManaged {
            key_name: key.name.clone(),
            encryption_context: Some(key.context.clone()).filter(|context| !context.is_empty()),
        })
    }
}

/// Returns the key that `field` requests.
pub(super) fn parse_encryption(
    field: &str,
    encryption: Option<Encryption>,
) -> Result<Option<Arc<TenantKey>>> {
    let Some(Encryption::CustomerManaged { key_name: name, encryption_context }) = encryption
    else {
        return Ok(None);
    };
    let context = encryption_context.unwrap_or_default();
    let byte_count =
        name.len() + context.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
    let is_reserved = |key: &&String| key.starts_with("aws:") || key.starts_with("tpuf:");
    let message = if !is_key_name(&name) {
        format!(
            "Malformed Cloud KMS crypto key: {name:.256}; expected arn:aws:kms:REGION:ACCOUNT:key/ID or file:NAME"
        )
    } else if byte_count > KEY_BYTES_MAX || context.len() > CONTEXT_ENTRY_COUNT_MAX {
        format!(
            "key_name and encryption_context have {byte_count} bytes and {} entries, expected at most \
             {KEY_BYTES_MAX} and {CONTEXT_ENTRY_COUNT_MAX}",
            context.len()
        )
    } else if let Some(key) = context.keys().find(is_reserved) {
        format!("the key {key:?} of encryption_context has a reserved prefix")
    } else {
        return Ok(Some(Arc::new(TenantKey { name, context })));
    };
    Err(ApiError::reject_value(message).add_context(field))
}
