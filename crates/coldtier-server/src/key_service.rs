//! The options of encrypted namespaces, and the service that selects a key's source by its name.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_engine::EngineConfig;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{KmsClient, StoreArgs};

const KEY_LIFETIME_MIN: Duration = Duration::from_secs(1);
/// Precedes the name of a key in the key file.
const FILE_KEY_PREFIX: &str = "file:";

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
        let file = self.encryption_key_file.clone();
        file.as_deref().map(read_key_file).transpose()?;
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

/// No error quotes the file's contents.
fn read_key_file(path: &Path) -> Result<BTreeMap<String, DataKey>, String> {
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

struct KeyRouter {
    runtime: Runtime,
    file: Option<PathBuf>,
    kms: Option<KmsClient>,
}

impl std::fmt::Debug for KeyRouter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("KeyRouter").field(&self.file).field(&self.kms).finish()
    }
}

impl KeyRouter {
    fn get_kms(&self) -> Result<&KmsClient, KeyError> {
        self.kms.as_ref().ok_or_else(|| KeyError::Refused("the node runs without --aws-kms".into()))
    }

    /// Returns `None` unless `key` belongs to the key file.
    async fn read_file_key(&self, key: &TenantKey) -> Result<Option<DataKey>, KeyError> {
        let Some(name) = key.name.strip_prefix(FILE_KEY_PREFIX) else { return Ok(None) };
        let Some(path) = self.file.clone() else {
            return Err(KeyError::Refused("the node runs without --encryption-key-file".into()));
        };
        let keys = self.runtime.run_blocking(BlockingClass::Disk, move || read_key_file(&path));
        let keys = keys.await.map_err(|error| {
            // The cause may name another tenant's key, so clients do not receive it.
            tracing::warn!(error, "cannot read the encryption keys");
            KeyError::Unavailable("the key file is unreadable; the log has the cause".into())
        })?;
        let create_error = || KeyError::Refused(format!("the key file has no key {name:?}"));
        keys.get(name).copied().map(Some).ok_or_else(create_error)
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
}
