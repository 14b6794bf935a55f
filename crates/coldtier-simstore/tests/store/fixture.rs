use std::time::Duration;

use bytes::Bytes;
use coldtier_simstore::{AdminClient, Profile, SimulatedStore};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

pub(crate) struct Fixture {
    pub(crate) store: SimulatedStore,
    pub(crate) client: AmazonS3,
    pub(crate) admin: AdminClient,
    pub(crate) directory: TempDir,
}

impl Fixture {
    pub(crate) async fn start_store() -> Self {
        Self::open_directory(TempDir::new().unwrap()).await
    }

    pub(crate) async fn restart_store(self) -> Self {
        self.store.stop().await;
        Self::open_directory(self.directory).await
    }

    async fn open_directory(directory: TempDir) -> Self {
        let store = SimulatedStore::start_local(directory.path(), Profile::Instant).await.unwrap();
        let client = build_client(&store, "bucket", "client");
        Self { client, admin: store.create_admin_client().unwrap(), store, directory }
    }

    /// Returns the ETag.
    pub(crate) async fn put_bytes(&self, key: &str, bytes: impl Into<Bytes>) -> String {
        self.client.put(&key.into(), bytes.into().into()).await.unwrap().e_tag.unwrap()
    }

    pub(crate) async fn get_bytes(&self, key: &str) -> object_store::Result<Bytes> {
        self.client.get(&key.into()).await?.bytes().await
    }

    /// Replaces the object if it has `etag`, or creates it if that is `None`.
    pub(crate) async fn swap_bytes(
        &self,
        key: &str,
        bytes: impl Into<Bytes>,
        etag: Option<&str>,
    ) -> object_store::Result<String> {
        let mode = etag.map_or(PutMode::Create, |etag| {
            PutMode::Update(UpdateVersion { e_tag: Some(etag.to_owned()), version: None })
        });
        let result = self.client.put_opts(&key.into(), bytes.into().into(), mode.into()).await?;
        Ok(result.e_tag.unwrap())
    }

    pub(crate) fn build_request(
        &self,
        method: http::Method,
        path: &str,
    ) -> reqwest::RequestBuilder {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        http.request(method, format!("{}/{path}", self.store.get_endpoint()))
    }

    pub(crate) fn count_blob_files(&self) -> usize {
        let directories = std::fs::read_dir(self.directory.path().join("blobs")).unwrap();
        directories.map(|entry| entry.unwrap().path().read_dir().unwrap().count()).sum()
    }
}

pub(crate) fn build_client(store: &SimulatedStore, bucket: &str, access_key_id: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(store.get_endpoint())
        .with_allow_http(true)
        .with_bucket_name(bucket)
        .with_access_key_id(access_key_id)
        .with_secret_access_key("secret")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()
        .unwrap()
}

pub(crate) fn generate_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub(crate) async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition).await.unwrap();
}
