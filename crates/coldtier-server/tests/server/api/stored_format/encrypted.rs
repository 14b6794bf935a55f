//! An encrypted namespace: a sealed head with a tail, and an object of ciphertext.

use async_trait::async_trait;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_storage::keys::is_encrypted_object;
use serde_json::{Value, json};

use crate::api::client::TestNode;

const PATH: &str = "/v2/namespaces/encrypted";
const ROW_COUNT: u64 = 1500;
const TENANT_KEY: DataKey = DataKey([7; 32]);

#[derive(Debug)]
pub(super) struct FixedKeyService;

#[async_trait]
impl KeyService for FixedKeyService {
    async fn wrap_key(&self, _: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        Ok(TENANT_KEY.seal_message(data_key.0.into(), &[]))
    }

    async fn unwrap_key(&self, _: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        Ok(DataKey(TENANT_KEY.open_message(ciphertext, &[]).unwrap().try_into().unwrap()))
    }
}

fn create_encryption() -> Value {
    json!({"mode": "customer-managed", "key_name": "file:a", "encryption_context": {"team": "b"}})
}

fn create_row(id: u64) -> Value {
    json!({"id": id, "size": id * 3})
}

pub(super) async fn write_contents(node: &TestNode) {
    for ids in [0..ROW_COUNT - 1, ROW_COUNT - 1..ROW_COUNT] {
        let rows = Value::from_iter(ids.map(create_row));
        let write = json!({"encryption": create_encryption(), "upsert_rows": rows});
        node.post(PATH, write).await.expect_json();
    }
}

pub(super) async fn check_contents(node: &TestNode) {
    assert!(node.get_objects().list_keys().iter().any(|key| is_encrypted_object(key)));
    let metadata = node.get("/v1/namespaces/encrypted/metadata").await.expect_json();
    assert_eq!(metadata["encryption"], create_encryption());
    node.post(PATH, json!({"upsert_rows": [create_row(ROW_COUNT)]})).await.expect_json();
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2000, "include_attributes": true});
    let response = node.post(&format!("{PATH}/query"), query).await.expect_json();
    assert_eq!(response["rows"], Value::from_iter((0..=ROW_COUNT).map(create_row)));
}
