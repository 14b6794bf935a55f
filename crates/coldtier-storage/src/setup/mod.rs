//! Builds the backend from the command line and the `AWS_*` environment variables.

mod deferred;
mod error;
mod verify;

use std::collections::HashSet;
use std::sync::Arc;

use coldtier_runtime::Runtime;
use url::Url;

pub use self::deferred::connect_store;
pub use self::error::SetupError;
pub use self::verify::{check_existing_store, read_store_id, verify_store};
use crate::backend::{Backend, S3Backend, S3Config, S3Credentials};

/// The buckets share these. An idle connection keeps a read buffer of up to 64 KiB.
const IDLE_CONNECTIONS_MAX: usize = 768;
const IDLE_CONNECTIONS_PER_BUCKET_MIN: usize = 32;

const DEFAULT_REGION: &str = "us-east-1";

/// The object-store options of a node. Use with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Object store, as `s3://BUCKET/PREFIX[?endpoint=URL]`. Repeat it to spread keys over buckets
    #[arg(long = "store", value_name = "URL", value_delimiter = ',', required = true)]
    pub stores: Vec<String>,
    /// Use the role of the instance or container instead of `AWS_ACCESS_KEY_ID`
    #[arg(long)]
    pub instance_credentials: bool,
    /// Unused connections that stay open to each bucket. The default covers a hybrid query's largest
    /// round; lower it for a store that limits its connections
    #[arg(long, value_name = "N", default_value_t = 20)]
    pub spare_connections: u8,
}

/// Where the buckets of a store are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreLocation {
    /// `BUCKET/PREFIX` of each one.
    pub buckets: Vec<String>,
    /// The normalized endpoint of each one, which is empty for AWS.
    pub endpoints: Vec<String>,
}

impl StoreLocation {
    fn new(configs: &[S3Config]) -> Self {
        let describe_bucket = |(endpoint, bucket, prefix): (Option<Url>, _, _)| {
            (format!("{bucket}/{prefix}"), endpoint.map(String::from).unwrap_or_default())
        };
        let (buckets, endpoints) = configs.iter().map(get_location).map(describe_bucket).unzip();
        Self { buckets, endpoints }
    }
}

impl StoreArgs {
    /// Builds the backend and checks it with [`connect_store`].
    pub async fn connect(&self, runtime: &Runtime) -> Result<Arc<dyn Backend>, SetupError> {
        connect_store(self.open_buckets()?, runtime).await
    }

    /// Builds the client of each bucket, without a request.
    pub fn open_buckets(&self) -> Result<Vec<Arc<dyn Backend>>, SetupError> {
        build_buckets(self.parse_configs(|name| std::env::var(name).ok())?)
    }

    /// Like [`Self::open_buckets`], but a variable with the prefix `BACKUP_` takes precedence. With
    /// `BACKUP_AWS_ACCESS_KEY_ID`, no part of the other credentials is used.
    pub fn open_backup_buckets(&self) -> Result<Vec<Arc<dyn Backend>>, SetupError> {
        build_buckets(self.parse_backup_configs()?)
    }

    /// Returns the location of [`Self::open_buckets`].
    pub fn parse_location(&self) -> Result<StoreLocation, SetupError> {
        Ok(StoreLocation::new(&self.parse_configs(|name| std::env::var(name).ok())?))
    }

    /// Returns the location of [`Self::open_backup_buckets`].
    pub fn parse_backup_location(&self) -> Result<StoreLocation, SetupError> {
        Ok(StoreLocation::new(&self.parse_backup_configs()?))
    }

    /// Builds a client of AWS KMS with the store's credentials, without a request.
    pub fn create_kms_client(
        &self,
        endpoint: Option<String>,
    ) -> Result<crate::KmsClient, tower::BoxError> {
        crate::KmsClient::new(&self.parse_configs(|name| std::env::var(name).ok())?[0], endpoint)
    }

    /// Fails if one of these buckets of a backup is one of `primary`.
    pub fn check_separate_backup(&self, primary: &Self) -> Result<(), SetupError> {
        let primary_configs = primary.parse_configs(|name| std::env::var(name).ok())?;
        let locations = HashSet::<_>::from_iter(primary_configs.iter().map(get_location));
        let mut configs = self.parse_backup_configs()?.into_iter().zip(&self.stores);
        match configs.find(|(config, _)| locations.contains(&get_location(config))) {
            Some((_, store)) => Err(SetupError::BackupInPrimaryStore { store: store.clone() }),
            None => Ok(()),
        }
    }

    fn parse_backup_configs(&self) -> Result<Vec<S3Config>, SetupError> {
        let get_own = |name: &str| std::env::var(format!("BACKUP_{name}")).ok();
        let has_key = get_own("AWS_ACCESS_KEY_ID").is_some();
        let get_variable = |name: &str| match name {
            "AWS_SECRET_ACCESS_KEY" | "AWS_SESSION_TOKEN" if has_key => get_own(name),
            _ => get_own(name).or_else(|| std::env::var(name).ok()),
        };
        let instance_credentials = self.instance_credentials && !has_key;
        let mut configs =
            Self { instance_credentials, ..self.clone() }.parse_configs(get_variable)?;
        for config in configs.iter_mut().filter(|_| instance_credentials) {
            config.credentials = S3Credentials::Instance { is_backup: true };
        }
        Ok(configs)
    }

    fn parse_configs(
        &self,
        get_variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Vec<S3Config>, SetupError> {
        let get_variable = |name| get_variable(name).filter(|value| !value.is_empty());
        let require_key = |name| get_variable(name).ok_or(SetupError::MissingCredentials);
        let credentials = if self.instance_credentials {
            S3Credentials::Instance { is_backup: false }
        } else {
            S3Credentials::Static {
                access_key_id: require_key("AWS_ACCESS_KEY_ID")?,
                secret_access_key: require_key("AWS_SECRET_ACCESS_KEY")?,
                session_token: get_variable("AWS_SESSION_TOKEN"),
            }
        };
        let defaults = S3Config {
            bucket: String::new(),
            prefix: String::new(),
            endpoint: get_variable("AWS_ENDPOINT_URL"),
            region: get_variable("AWS_REGION").unwrap_or_else(|| DEFAULT_REGION.to_owned()),
            allow_http: get_variable("AWS_ALLOW_HTTP")
                .is_some_and(|value| value == "1" || value.eq_ignore_ascii_case("true")),
            credentials,
            max_idle_connections: (IDLE_CONNECTIONS_MAX / self.stores.len().max(1))
                .max(IDLE_CONNECTIONS_PER_BUCKET_MIN),
            spare_connection_count: self.spare_connections.into(),
        };
        let mut locations = HashSet::new();
        let parse = |store: &String| {
            let reject = |reason| SetupError::InvalidStore { store: store.clone(), reason };
            let config = parse_store(store, defaults.clone()).map_err(reject)?;
            // Its first occurrence would record a bucket count that no valid list has.
            match locations.insert(get_location(&config)) {
                true => Ok(config),
                false => Err(reject("it occurs twice".to_owned())),
            }
        };
        self.stores.iter().map(parse).collect()
    }
}

fn build_buckets(configs: Vec<S3Config>) -> Result<Vec<Arc<dyn Backend>>, SetupError> {
    let mut buckets: Vec<Arc<dyn Backend>> = Vec::new();
    for config in configs {
        let backend = S3Backend::new(&config).map_err(|error| SetupError::InvalidStore {
            store: format!("s3://{}/{}", config.bucket, config.prefix),
            reason: error.to_string(),
        })?;
        buckets.push(Arc::new(backend));
    }
    Ok(buckets)
}

/// Returns the normalized endpoint, the bucket and the prefix.
fn get_location(config: &S3Config) -> (Option<Url>, String, String) {
    let endpoint = config.endpoint.as_deref().and_then(|endpoint| Url::parse(endpoint).ok());
    (endpoint, config.bucket.clone(), config.prefix.clone())
}

/// Overrides the location in `config` with the parts of the URL `store`.
fn parse_store(store: &str, mut config: S3Config) -> Result<S3Config, String> {
    let url = Url::parse(store).ok().filter(|url| url.scheme() == "s3" && url.has_host());
    let url = url.ok_or("expected s3://BUCKET/PREFIX[?endpoint=URL]")?;
    config.bucket = url.authority().to_owned();
    config.prefix = url.path().trim_matches('/').to_owned();
    for (name, value) in url.query_pairs() {
        if name != "endpoint" {
            return Err(format!("unknown parameter {name}, expected endpoint"));
        }
        config.endpoint = Some(value.into_owned());
    }
    if let Some(endpoint) = &config.endpoint {
        match Url::parse(endpoint).as_ref().map(Url::scheme) {
            Ok("https") => {}
            Ok("http") if config.allow_http => {}
            Ok("http") => return Err(format!("endpoint {endpoint} needs AWS_ALLOW_HTTP=true")),
            _ => return Err(format!("endpoint {endpoint} is not an http or https URL")),
        }
    }
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    const VARIABLES: [(&str, &str); 4] = [
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
        ("AWS_ALLOW_HTTP", "true"),
    ];

    fn parse(store: &str, variables: &[(&str, &str)]) -> Result<S3Config, SetupError> {
        let args = StoreArgs {
            stores: store.split(',').map(str::to_owned).collect(),
            instance_credentials: false,
            spare_connections: 0,
        };
        let get_variable = |name: &str| {
            variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string())
        };
        args.parse_configs(get_variable).map(|mut configs| configs.remove(0))
    }

    #[test]
    fn store_endpoint_overrides_environment() {
        let config = parse("s3://data/a/b/?endpoint=http://127.0.0.1:2", &VARIABLES).unwrap();
        assert_eq!((config.bucket.as_str(), config.prefix.as_str()), ("data", "a/b"));
        assert_eq!(config.endpoint.unwrap(), "http://127.0.0.1:2");
        assert_eq!(parse("s3://data", &VARIABLES).unwrap().endpoint.unwrap(), VARIABLES[2].1);
    }

    #[test]
    fn rejects_missing_keys_and_invalid_urls() {
        assert_eq!(parse("s3://data", &VARIABLES[1..]).err(), Some(SetupError::MissingCredentials));
        assert!(parse("s3://data", &VARIABLES[..3]).is_err());
        assert!(parse("s3://data/a,s3://data/b", &VARIABLES).is_ok());
        assert!(parse("s3://data/a,s3://data/a/", &VARIABLES).is_err());
        for store in ["data", "gs://data", "s3:///a", "s3://data?x=1", "s3://data?endpoint=x"] {
            assert!(matches!(parse(store, &VARIABLES), Err(SetupError::InvalidStore { .. })));
        }
    }
}
