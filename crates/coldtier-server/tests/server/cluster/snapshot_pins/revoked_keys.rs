//! A pin that its successor cannot decrypt delays the copy of no other pin.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_storage::keys::compute_slot;
use http::StatusCode;
use serde_json::json;
use tokio::time::sleep;

use super::send_operation;
use crate::cluster::harness::{TestCluster, format_address};

#[derive(Debug)]
struct RevocableKeys {
    is_revoked: bool,
}

#[async_trait]
impl KeyService for RevocableKeys {
    async fn wrap_key(&self, _: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        Ok(data_key.0.into())
    }

    async fn unwrap_key(&self, _: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        match self.is_revoked {
            true => Err(KeyError::Refused("it is disabled".into())),
            false => Ok(DataKey(ciphertext.try_into().unwrap())),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pin_is_copied_while_the_copies_of_another_fail() {
    let mut cluster = TestCluster::start_configured(3, |config| {
        // The owner still has a cached answer.
        let is_revoked = config.cluster.name != format_address(0);
        config.engine.key_service = Some(Arc::new(RevocableKeys { is_revoked }));
    })
    .await;
    let plain = cluster.find_namespace(0);
    let mut names = (0..).map(|index| format!("encrypted-{index}"));
    let encrypted = names.find(|name| compute_slot(name) == compute_slot(&plain)).unwrap();
    let encryption = json!({"mode": "customer-managed", "key_name": "file:tenant"});
    let write = json!({"upsert_rows": [{"id": 1, "value": 1}], "encryption": encryption});
    cluster.create_client(0, &encrypted).send_write(write).await.unwrap();
    assert_eq!(send_operation(&cluster, 0, &encrypted, "pin_snapshot").await.0, StatusCode::OK);
    sleep(Duration::from_secs(34)).await;

    let client = cluster.create_client(0, &plain);
    client.write_value(1).await.unwrap();
    assert_eq!(send_operation(&cluster, 0, &plain, "pin_snapshot").await.0, StatusCode::OK);
    client.write_value(2).await.unwrap();
    cluster.run_for(Duration::from_millis(100)).await;
    cluster.kill_node(0);
    let (_, body) = send_operation(&cluster, 1, &plain, "query_snapshot?snapshot_version=1").await;
    assert_eq!(body["rows"][0]["value"], 1, "{body}");
}
