//! API keys: the key file and authorization.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldtier_engine::NamespaceName;
use coldtier_index::model::Filter;
use coldtier_runtime::Runtime;
use http::{HeaderMap, header};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use super::error::{ApiError, ErrorKind, Result};
use crate::reload::load_periodically;

/// The command-line arguments for API keys.
#[derive(Clone, Debug, clap::Args)]
pub struct ApiKeyArgs {
    /// JSON file of hashed API keys, reloaded every 2 s. Required unless listening on loopback.
    #[arg(long, value_name = "FILE")]
    pub api_keys_file: Option<PathBuf>,
}

/// The reason why a node has no usable API keys.
#[derive(Debug, thiserror::Error)]
pub enum ApiKeyError {
    /// The node would be reachable from other hosts without authentication.
    #[error("listening on {0}, which is not a loopback address, requires --api-keys-file")]
    FileRequired(IpAddr),
    /// The key file is unreadable or invalid.
    #[error("cannot load API keys from {path}: {reason}")]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
}

impl ApiKeyArgs {
    /// Returns the keys of a node that listens on `listen_address`.
    pub fn load_keys(
        &self,
        listen_address: IpAddr,
        runtime: &Runtime,
    ) -> Result<ApiKeys, ApiKeyError> {
        let Some(path) = &self.api_keys_file else {
            return match listen_address.is_loopback() {
                true => Ok(ApiKeys::allow_all()),
                false => Err(ApiKeyError::FileRequired(listen_address)),
            };
        };
        let path = path.clone();
        let keys = load_periodically(runtime, "API keys", move || read_key_file(&path))?;
        Ok(ApiKeys(KeySource::File(keys)))
    }
}

/// The API keys that a node accepts. The default is [`ApiKeys::allow_all`].
#[derive(Clone)]
pub struct ApiKeys(KeySource);

#[derive(Clone)]
enum KeySource {
    AllowAll(Arc<Grant>),
    File(Arc<RwLock<Vec<Arc<Grant>>>>),
}

impl Default for ApiKeys {
    fn default() -> Self {
        Self::allow_all()
    }
}

impl ApiKeys {
    /// Permits every request, with or without a key.
    pub fn allow_all() -> Self {
        let permissions = vec![Permission::Read, Permission::Write, Permission::Admin];
        let grant = Grant::new("anonymous".to_owned(), vec![String::new()], permissions);
        Self(KeySource::AllowAll(Arc::new(grant)))
    }

    /// Returns what the bearer token in `headers` may do.
    pub(super) fn authenticate_request(&self, headers: &HeaderMap) -> Result<Arc<Grant>> {
        let keys = match &self.0 {
            KeySource::AllowAll(grant) => return Ok(grant.clone()),
            KeySource::File(keys) => keys,
        };
        let reject = |message| ApiError::new(ErrorKind::Unauthenticated, message);
        let token = find_bearer_token(headers)
            .ok_or_else(|| reject("expected the header \"Authorization: Bearer <API key>\""))?;
        let digest = Sha256::digest(token);
        // The search compares digest prefixes, which reveal nothing about a key, and the
        // comparison that accepts the key takes constant time.
        let keys = keys.read();
        let start = keys.partition_point(|key| key.digest[..4] < digest[..4]);
        let mut candidates = keys[start..].iter().take_while(|key| key.digest[..4] == digest[..4]);
        let key = candidates.find(|key| key.digest.ct_eq(&digest[..]).into());
        key.cloned().ok_or_else(|| reject("the API key is not valid"))
    }

    /// Fails unless `grant` may make encryption key `name` that of a namespace.
    pub(super) fn check_encryption_key(&self, grant: &Grant, name: &str) -> Result<()> {
        let KeySource::File(keys) = &self.0 else { return Ok(()) };
        let is_shared = || {
            grant.namespace_prefixes == [""]
                || grant.is_below_key_name(name)
                || !keys.read().iter().any(|key| key.owns_encryption_key(name))
        };
        if grant.owns_encryption_key(name) || grant.encryption_keys.is_none() && is_shared() {
            return Ok(());
        }
        let message = format!("the API key's encryption_keys lack {name:?}");
        Err(ApiError::new(ErrorKind::Forbidden, message))
    }

    /// Returns the keys whose [`Grant::get_key_id`] is `key_id`.
    pub(super) fn list_grants(&self, key_id: u32) -> Vec<Arc<Grant>> {
        let keys = match &self.0 {
            KeySource::AllowAll(grant) => return vec![grant.clone()],
            KeySource::File(keys) => keys.read(),
        };
        let start = keys.partition_point(|key| key.get_key_id() < key_id);
        keys[start..].iter().take_while(|key| key.get_key_id() == key_id).cloned().collect()
    }
}

pub(super) fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let token = token.trim();
    (scheme.eq_ignore_ascii_case("bearer") && !token.is_empty()).then_some(token)
}

/// A class of operations. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Permission {
    Read,
    Write,
    /// Lets a purge remove restore points and backed-up data.
    Purge,
    Admin,
}

/// The restrictions that a token adds to those of its API key.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct TokenScope {
    /// Names, and prefixes that end with `*`.
    pub(super) namespaces: Vec<String>,
    pub(super) filter: Option<Filter>,
}

impl TokenScope {
    fn has_namespace(&self, name: &str) -> bool {
        self.namespaces.iter().any(|pattern| matches_name(pattern, name))
    }
}

/// `pattern` is a name, or a prefix that ends with `*`.
fn matches_name(pattern: &str, name: &str) -> bool {
    pattern.strip_suffix('*').map_or(name == pattern, |prefix| name.starts_with(prefix))
}

/// What one API key, or one of its tokens, may do.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Grant {
    pub(super) key_name: String,
    pub(super) digest: [u8; 32],
    pub(super) token: Option<TokenScope>,
    pub(super) max_stored_bytes: Option<u64>,
    pub(super) requests_per_second: Option<NonZeroU32>,
    pub(super) requests_per_second_per_node: Option<NonZeroU32>,
    /// Sorted; none starts with another.
    namespace_prefixes: Vec<String>,
    permissions: Vec<Permission>,
    /// Patterns of [`matches_name`] for the only encryption keys that it may name.
    encryption_keys: Option<Vec<String>>,
}

impl Grant {
    fn new(key_name: String, mut prefixes: Vec<String>, permissions: Vec<Permission>) -> Self {
        prefixes.sort();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(shorter.as_str()));
        Self { key_name, namespace_prefixes: prefixes, permissions, ..Self::default() }
    }

    /// Returns the grant of a token of this key.
    pub(super) fn restrict_to_token(&self, scope: TokenScope) -> Self {
        let permissions = self.permissions.iter().copied().filter(|&p| p == Permission::Read);
        Self { token: Some(scope), permissions: permissions.collect(), ..self.clone() }
    }

    /// Returns the first bytes of the digest, which sort like it.
    pub(super) fn get_key_id(&self) -> u32 {
        u32::from_be_bytes([self.digest[0], self.digest[1], self.digest[2], self.digest[3]])
    }

    /// Returns the filter of the only rows that the client may see.
    pub(super) fn get_row_filter(&self) -> Option<&Filter> {
        self.token.as_ref()?.filter.as_ref()
    }

    pub(super) fn get_prefixes(&self) -> &[String] {
        &self.namespace_prefixes
    }

    /// Without `encryption_keys`, the prefix `acme-` owns `file:acme` and `file:acme-*`.
    fn owns_encryption_key(&self, name: &str) -> bool {
        if let Some(patterns) = &self.encryption_keys {
            return patterns.iter().any(|pattern| matches_name(pattern, name));
        }
        let Some(name) = name.strip_prefix("file:") else { return false };
        let mut prefixes = self.namespace_prefixes.iter().filter(|prefix| !prefix.is_empty());
        prefixes.any(|prefix| {
            name.starts_with(prefix) || name == prefix.trim_end_matches(['-', '_', '.'])
        })
    }

    /// Reports whether a prefix extends the key `name`, as `acme-web-` does `file:acme`.
    fn is_below_key_name(&self, name: &str) -> bool {
        let Some(name) = name.strip_prefix("file:") else { return false };
        let mut suffixes =
            self.namespace_prefixes.iter().filter_map(|prefix| prefix.strip_prefix(name));
        suffixes.any(|suffix| suffix.starts_with(['-', '_', '.']))
    }

    /// The result does not depend on whether `namespace` exists.
    pub(super) fn check_permission(
        &self,
        permission: Permission,
        namespace: Option<&NamespaceName>,
    ) -> Result<()> {
        let is_in_scope = namespace.is_none_or(|name| {
            self.namespace_prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
                && self.token.as_ref().is_none_or(|token| token.has_namespace(name.as_str()))
        });
        if is_in_scope && self.permissions.contains(&permission) {
            return Ok(());
        }
        let permission = format!("{permission:?}").to_lowercase();
        let scope = namespace.map(|name| format!(" for namespace '{name}'")).unwrap_or_default();
        let subject = if self.token.is_some() { "token" } else { "API key" };
        let message = format!("the {subject} lacks the {permission} permission{scope}");
        Err(ApiError::new(ErrorKind::Forbidden, message))
    }

    /// Returns sorted, disjoint prefixes of the permitted names that start with `requested`.
    pub(super) fn intersect_prefix<'a>(&'a self, requested: &'a str) -> Vec<&'a str> {
        let intersections = self.namespace_prefixes.iter().filter_map(|permitted| {
            if requested.starts_with(permitted) {
                return Some(requested);
            }
            permitted.starts_with(requested).then_some(permitted.as_str())
        });
        intersections.collect()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    keys: Vec<KeyEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyEntry {
    name: String,
    sha256: String,
    max_stored_bytes: Option<u64>,
    requests_per_second: Option<NonZeroU32>,
    requests_per_second_per_node: Option<NonZeroU32>,
    namespace_prefixes: Vec<String>,
    permissions: Vec<Permission>,
    encryption_keys: Option<Vec<String>>,
}

/// Returns the keys in ascending order of digest.
fn read_key_file(path: &Path) -> Result<Vec<Arc<Grant>>, ApiKeyError> {
    let reject = |reason| ApiKeyError::InvalidFile { path: path.to_owned(), reason };
    let text = std::fs::read_to_string(path).map_err(|error| reject(error.to_string()))?;
    // The parser's own message may quote a key that was pasted into the file by mistake.
    let file: KeyFile =
        serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| {
            reject(format!(
                "line {}, column {}: expected {{\"keys\": [{{\"name\", \"sha256\", \
             \"namespace_prefixes\", \"permissions\", \"encryption_keys\"?, \"max_stored_bytes\"?, \
             \"requests_per_second\"?, \"requests_per_second_per_node\"?}}]}}",
                error.line(),
                error.column()
            ))
        })?;
    let mut keys = Vec::new();
    for entry in file.keys {
        let (mut digest, name) = ([0; 32], entry.name);
        hex::decode_to_slice(entry.sha256, &mut digest)
            .map_err(|_| reject(format!("sha256 of key {name:?} is not 64 hexadecimal digits")))?;
        keys.push(Arc::new(Grant {
            digest,
            encryption_keys: entry.encryption_keys,
            max_stored_bytes: entry.max_stored_bytes,
            requests_per_second: entry.requests_per_second,
            requests_per_second_per_node: entry.requests_per_second_per_node,
            ..Grant::new(name, entry.namespace_prefixes, entry.permissions)
        }));
    }
    keys.sort_by_key(|key| key.digest);
    if let Some([first, second]) = keys.array_windows().find(|[a, b]| a.digest == b.digest) {
        let (first, second) = (&first.key_name, &second.key_name);
        return Err(reject(format!("keys {first:?} and {second:?} have the same sha256")));
    }
    Ok(keys)
}
