use std::fmt;
use std::sync::Arc;

use coldtier_storage::keys;
use serde::{Deserialize, Serialize};

const NAME_LENGTH_MAX: usize = 128;

/// The text that is no valid [`NamespaceName`].
#[derive(Clone, Debug, thiserror::Error)]
#[error("namespace name {0:?} must have 1 to {NAME_LENGTH_MAX} characters from A-Z a-z 0-9 - _ .")]
pub struct InvalidNamespaceName(String);

/// A valid namespace name: 1 to 128 characters from `A-Z a-z 0-9 - _ .`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NamespaceName(Arc<str>);

impl NamespaceName {
    /// Validates `name`.
    pub fn parse(name: &str) -> Result<Self, InvalidNamespaceName> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if (1..=NAME_LENGTH_MAX).contains(&name.len()) && name.bytes().all(is_allowed) {
            return Ok(Self(name.into()));
        }
        Err(InvalidNamespaceName(name.into()))
    }

    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the key under which the namespace shares a node's resources with others.
    pub fn compute_tenant(&self) -> u64 {
        twox_hash::XxHash3_64::oneshot(self.0.as_bytes())
    }

    /// Returns the slot that determines the namespace's key prefix and owner.
    pub fn compute_slot(&self) -> u16 {
        keys::compute_slot(&self.0)
    }
}

impl TryFrom<String> for NamespaceName {
    type Error = InvalidNamespaceName;

    fn try_from(name: String) -> Result<Self, InvalidNamespaceName> {
        Self::parse(&name)
    }
}

impl fmt::Display for NamespaceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
