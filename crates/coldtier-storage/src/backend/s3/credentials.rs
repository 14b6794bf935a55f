//! The keys that sign requests.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::{CredentialProvider, StaticCredentialProvider};
use tokio::sync::watch;

use super::S3Config;
use crate::BackendError;

/// The library fetches new keys only in the last 5 minutes of the old ones, which leaves time for
/// at least 15 attempts. It is also the timeout of an attempt.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// The source of the keys that sign requests.
#[derive(Clone)]
pub enum S3Credentials {
    /// Fixed keys.
    Static {
        /// The access key id.
        access_key_id: String,
        /// The secret access key.
        secret_access_key: String,
        /// The token of temporary keys.
        session_token: Option<String>,
    },
    /// The role of the web identity, container or instance. Contacts the metadata service.
    Instance {
        /// Whether the variables with the prefix `BACKUP_` take precedence.
        is_backup: bool,
    },
}

pub(crate) fn create_provider(config: &S3Config) -> object_store::Result<AwsCredentialProvider> {
    match config.credentials.clone() {
        S3Credentials::Static { access_key_id, secret_access_key, session_token } => {
            Ok(Arc::new(StaticCredentialProvider::new(AwsCredential {
                key_id: access_key_id,
                secret_key: secret_access_key,
                token: session_token,
            })))
        }
        S3Credentials::Instance { is_backup } => {
            let variables = std::env::vars_os().filter_map(|(name, value)| {
                Some((name.into_string().ok()?, value.into_string().ok()?))
            });
            let variables = select_variables(variables.collect(), is_backup);
            let source = create_role_provider(&config.region, &config.bucket, variables)?;
            Ok(Arc::new(BackgroundProvider::start(source)))
        }
    }
}

/// Returns `variables`, followed for a backup by its own ones without their prefix.
fn select_variables(
    variables: Vec<(String, String)>,
    is_backup: bool,
) -> impl Iterator<Item = (String, String)> {
    let own = variables.clone().into_iter().filter(move |_| is_backup);
    let own = own.filter_map(|(name, value)| Some((name.strip_prefix("BACKUP_")?.into(), value)));
    variables.into_iter().chain(own)
}

/// Returns the provider that the environment `variables` select, without a request. Unlike
/// `AmazonS3Builder::from_env`, it ignores static keys, which the library prefers to any role.
fn create_role_provider(
    region: &str,
    bucket: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> object_store::Result<AwsCredentialProvider> {
    use AmazonS3ConfigKey::{AccessKeyId, SecretAccessKey, Token};
    // A separate client, so that the metadata service's statuses are not taken for the store's.
    let mut builder = AmazonS3Builder::new();
    for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
        match name.to_ascii_lowercase().parse() {
            Ok(AccessKeyId | SecretAccessKey | Token) | Err(_) => {}
            Ok(key) => builder = builder.with_config(key, value),
        }
    }
    Ok(builder.with_region(region).with_bucket_name(bucket).build()?.credentials().clone())
}

/// Holds the latest keys of a provider that a background task polls. The library's own providers
/// refresh inside a request, block all other requests meanwhile, and fail while the old keys are
/// still valid.
#[derive(Debug)]
struct BackgroundProvider(watch::Receiver<Option<Result<Arc<AwsCredential>, BackendError>>>);

impl BackgroundProvider {
    fn start(source: AwsCredentialProvider) -> Self {
        let (sender, receiver) = watch::channel(None);
        tokio::spawn(async move {
            while !sender.is_closed() {
                let result = fetch_keys(&source).await;
                if result.is_ok() || !matches!(*sender.borrow(), Some(Ok(_))) {
                    sender.send_replace(Some(result));
                }
                tokio::time::sleep(REFRESH_INTERVAL).await;
            }
        });
        Self(receiver)
    }
}

async fn fetch_keys(source: &AwsCredentialProvider) -> Result<Arc<AwsCredential>, BackendError> {
    let cause = match tokio::time::timeout(REFRESH_INTERVAL, source.get_credential()).await {
        Ok(Ok(keys)) => return Ok(keys),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no answer within {REFRESH_INTERVAL:?}"),
    };
    // The cause may name the role, so clients do not receive it.
    tracing::warn!(error = cause, "cannot refresh the storage credentials");
    Err(BackendError::NotSent("cannot get instance credentials; the log has the cause".into()))
}

#[async_trait]
impl CredentialProvider for BackgroundProvider {
    type Credential = AwsCredential;

    /// Waits only for the first attempt of the background task.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let wrap_error = |source| object_store::Error::Generic { store: "S3", source };
        let mut receiver = self.0.clone();
        loop {
            if let Some(result) = receiver.borrow_and_update().clone() {
                return result.map_err(|error| wrap_error(error.into()));
            }
            receiver.changed().await.map_err(|error| wrap_error(error.into()))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::super::transport::convert_error;
    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Behavior {
        ReturnKey(&'static str),
        Fail,
        Hang,
    }

    #[derive(Debug)]
    struct MockProvider(Mutex<Behavior>);

    #[async_trait]
    impl CredentialProvider for MockProvider {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let behavior = *self.0.lock();
            match behavior {
                Behavior::ReturnKey(id) => Ok(Arc::new(AwsCredential {
                    key_id: id.into(),
                    secret_key: String::new(),
                    token: None,
                })),
                Behavior::Fail => {
                    Err(object_store::Error::Generic { store: "S3", source: "status 500".into() })
                }
                Behavior::Hang => std::future::pending().await,
            }
        }
    }

    /// It only describes each provider. Asking one for its keys would send a request.
    #[test]
    fn role_is_used_although_static_keys_are_set() {
        let static_keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
        for (role_variables, expected) in [
            (&[][..], "InstanceCredentialProvider"),
            (&["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"], "WebIdentityProvider"),
            (&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"], "TaskCredentialProvider"),
        ] {
            for key_count in (0..=static_keys.len()).rev() {
                let names = static_keys[..key_count].iter().chain(role_variables);
                let variables = names.map(|name| (name.to_string(), "value".to_owned()));
                let provider = create_role_provider("us-east-1", "bucket", variables).unwrap();
                let description = format!("{provider:?}");
                assert!(description.contains(expected), "{description} is no {expected}");
            }
        }
    }

    /// It only describes each provider.
    #[test]
    fn backup_has_a_role_of_its_own() {
        let variables = [
            ("BACKUP_AWS_ROLE_ARN", "backup-role"),
            ("AWS_ROLE_ARN", "store-role"),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", "token"),
        ];
        for (is_backup, expected) in [(false, "store-role"), (true, "backup-role")] {
            let variables = variables.map(|(name, value)| (name.into(), value.into()));
            let variables = select_variables(variables.into(), is_backup);
            let provider = create_role_provider("us-east-1", "bucket", variables).unwrap();
            assert!(format!("{provider:?}").contains(expected), "{provider:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_use_the_last_keys_while_the_source_fails_or_hangs() {
        let source = Arc::new(MockProvider(Mutex::new(Behavior::Fail)));
        let provider = BackgroundProvider::start(source.clone());
        let error = convert_error(provider.get_credential().await.unwrap_err());
        let expected = "cannot get instance credentials; the log has the cause";
        assert!(matches!(&error, BackendError::NotSent(cause) if cause == expected), "{error}");
        for (behavior, expected_id) in [
            (Behavior::ReturnKey("first"), "first"),
            (Behavior::Fail, "first"),
            (Behavior::Hang, "first"),
            (Behavior::ReturnKey("second"), "second"),
        ] {
            *source.0.lock() = behavior;
            sleep(REFRESH_INTERVAL * 5 / 2).await;
            let keys = provider.get_credential().now_or_never().unwrap().unwrap();
            assert_eq!(keys.key_id, expected_id);
        }
    }
}
