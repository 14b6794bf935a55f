//! The options of encrypted namespaces, and the service that selects a key's source by its name.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_engine::EngineConfig;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{KmsClient, StoreArgs};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

const KEY_LIFETIME_MIN: Duration = Duration::from_secs(1);
/// Precedes the name of a key in the key file.
const FILE_KEY_PREFIX: &str = "file:";

/// With a second one, a read of the key file that hangs delays no later read.
const CONCURRENT_READ_COUNT_MAX: usize = 2;

/// The options of encrypted namespaces. Use with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
pub struct EncryptionArgs {
    /// JSON object from names to 32-byte keys in base64, which namespaces use as `file:NAME`. It is
    /// read at each use.
    #[arg(long, value_name = "FILE")]
    pub encryption_key_file: Option<PathBuf>,
    /// Let namespaces use keys in AWS KMS, with the credentials of the store.
    #[arg(long)]
    pub aws_kms: bool,
    /// URL of AWS KMS [default: that of each key's region].
    #[arg(long, value_name = "URL", requires = "aws_kms")]
    pub aws_kms_endpoint: Option<String>,
    /// Time within which a revoked encryption key stops working. A namespace in use outlasts an
    /// outage of the key service for at least half of it.
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    pub encryption_key_lifetime: Duration,
}

impl EncryptionArgs {
    /// Fails if an option or the key file is invalid.
    pub(crate) fn configure_engine(
        &self,
        store: &StoreArgs,
        runtime: &Runtime,
        config: &mut EngineConfig,
    ) -> Result<(), String> {
        if self.encryption_key_lifetime < KEY_LIFETIME_MIN {
            return Err(format!("--encryption-key-lifetime must be at least {KEY_LIFETIME_MIN:?}"));
        }
        self.encryption_key_file.as_deref().map(read_key_file).transpose()?;
        let file = self.encryption_key_file.clone().map(KeyFile::new);
        let kms = self.aws_kms.then(|| store.create_kms_client(self.aws_kms_endpoint.clone()));
        let kms = kms.transpose().map_err(|error| format!("cannot use --aws-kms: {error}"))?;
        config.key_service = Some(Arc::new(KeyRouter { runtime: runtime.clone(), file, kms }));
        config.key_lifetime = self.encryption_key_lifetime;
        Ok(())
    }
}

/// Reports whether `name` has the form of a key in the key file or in AWS KMS.
pub(crate) fn is_key_name(name: &str) -> bool {
    name.starts_with(FILE_KEY_PREFIX) || KmsClient::parse_region(name).is_some()
}

type KeyFileContents = Result<BTreeMap<String, DataKey>, String>;

/// No error quotes the file's contents.
fn read_key_file(path: &Path) -> KeyFileContents {
    let create_error =
        |cause: String| format!("cannot use --encryption-key-file {}: {cause}", path.display());
    let bytes = std::fs::read(path).map_err(|error| create_error(error.to_string()))?;
    let keys: BTreeMap<String, String> = serde_json::from_slice(&bytes).map_err(|error| {
        create_error(format!("expected a JSON object of strings at line {}", error.line()))
    })?;
    let decode_key = |(name, text): (String, String)| match BASE64_STANDARD
        .decode(text)
        .ok()
        .and_then(|bytes| bytes.try_into().ok())
    {
        Some(bytes) => Ok((name, DataKey(bytes))),
        None => Err(create_error(format!("key {name:?} is not 32 bytes in base64"))),
    };
    keys.into_iter().map(decode_key).collect()
}

/// Callers share a read that starts after their calls, so each sees the current keys, and the memory
/// of a large file does not grow with their number.
struct KeyFile {
    path: PathBuf,
    /// The read that has not started.
    next_read: Mutex<Weak<OnceCell<KeyFileContents>>>,
    readers: Arc<Semaphore>,
}

impl KeyFile {
    fn new(path: PathBuf) -> Self {
        let readers = Semaphore::new(CONCURRENT_READ_COUNT_MAX).into();
        Self { path, next_read: Mutex::default(), readers }
    }

    async fn read_key(&self, runtime: &Runtime, name: &str) -> Result<Option<DataKey>, String> {
        let read = {
            let mut next_read = self.next_read.lock();
            let read = next_read.upgrade().unwrap_or_default();
            *next_read = Arc::downgrade(&read);
            read
        };
        let read_contents = async || {
            let (permit, path) = (self.readers.clone().acquire_owned().await, self.path.clone());
            *self.next_read.lock() = Weak::new();
            let read_file = move || {
                let _permit = permit;
                read_key_file(&path)
            };
            runtime.run_blocking(BlockingClass::Disk, read_file).await
        };
        Ok(read.get_or_init(read_contents).await.as_ref()?.get(name).copied())
    }
}

struct KeyRouter {
    runtime: Runtime,
    file: Option<KeyFile>,
    kms: Option<KmsClient>,
}

impl std::fmt::Debug for KeyRouter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let path = self.file.as_ref().map(|file| &file.path);
        formatter.debug_tuple("KeyRouter").field(&path).field(&self.kms).finish()
    }
}

impl KeyRouter {
    fn get_kms(&self) -> Result<&KmsClient, KeyError> {
        self.kms.as_ref().ok_or_else(|| KeyError::Refused("the node runs without --aws-kms".into()))
    }

    /// Returns `None` unless `key` belongs to the key file.
    async fn read_file_key(&self, key: &TenantKey) -> Result<Option<DataKey>, KeyError> {
        let Some(name) = key.name.strip_prefix(FILE_KEY_PREFIX) else { return Ok(None) };
        let Some(file) = &self.file else {
            return Err(KeyError::Refused("the node runs without --encryption-key-file".into()));
        };
        let file_key = file.read_key(&self.runtime, name).await.map_err(|error| {
            // The cause may name another tenant's key, so clients do not receive it.
            tracing::warn!(error, "cannot read the encryption keys");
            KeyError::Unavailable("the key file is unreadable; the log has the cause".into())
        })?;
        let create_error = || KeyError::Refused(format!("the key file has no key {name:?}"));
        file_key.map(Some).ok_or_else(create_error)
    }
}

fn encode_context(key: &TenantKey) -> Vec<u8> {
    postcard::to_stdvec(&key.context).expect("a Vec accepts any context")
}

#[async_trait]
impl KeyService for KeyRouter {
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        match self.read_file_key(key).await? {
            Some(file_key) => Ok(file_key.seal_message(data_key.0.into(), &encode_context(key))),
            None => self.get_kms()?.wrap_key(key, data_key).await,
        }
    }

    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        let Some(file_key) = self.read_file_key(key).await? else {
            return self.get_kms()?.unwrap_key(key, ciphertext).await;
        };
        let bytes = file_key.open_message(ciphertext, &encode_context(key));
        bytes.and_then(|bytes| bytes.try_into().ok()).map(DataKey).ok_or_else(|| {
            KeyError::Refused(format!("the key file has another value for {:?}", key.name))
        })
    }

    fn get_local_replica(&self, key: &TenantKey) -> Option<TenantKey> {
        self.kms.as_ref()?.get_local_replica(key)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use coldtier_runtime::VirtualPlatform;
    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiting_callers_share_one_read_and_a_later_caller_has_its_own() {
        let (directory, runtime) =
            (tempfile::tempdir().unwrap(), Runtime::new(VirtualPlatform::new(0)));
        let file = KeyFile::new(directory.path().join("keys.json"));
        let contents = serde_json::json!({"a": BASE64_STANDARD.encode([1; 32])});
        std::fs::write(&file.path, contents.to_string()).unwrap();
        let permits = file.readers.acquire_many(CONCURRENT_READ_COUNT_MAX as u32).await;
        let (mut first, mut second) =
            (pin!(file.read_key(&runtime, "a")), pin!(file.read_key(&runtime, "a")));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        drop(permits);
        assert!(first.await.unwrap().is_some());
        std::fs::write(&file.path, "{}").unwrap();
        assert!(file.read_key(&runtime, "a").await.unwrap().is_none());
        assert!(second.await.unwrap().is_some());
    }
}
