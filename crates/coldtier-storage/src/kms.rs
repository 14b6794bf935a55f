//! The client of AWS KMS, which has the credentials of the store.

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use http::StatusCode;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use serde_json::{Value, json};
use tower::BoxError;

use crate::S3Config;
use crate::backend::create_provider;

/// The errors by which KMS says that the key may not be used. Any other may be temporary.
const REFUSALS: [&str; 7] = [
    "AccessDeniedException",
    "DisabledException",
    "IncorrectKeyException",
    "InvalidCiphertextException",
    "InvalidKeyUsageException",
    "NotFoundException",
    "ValidationException",
];

/// The name of each partition, the prefix of its regions, and the domain of its endpoints.
const PARTITIONS: [(&str, &str, &str); 8] = [
    ("aws", "", "amazonaws.com"),
    ("aws-cn", "cn-", "amazonaws.com.cn"),
    ("aws-eusc", "eusc-", "amazonaws.eu"),
    ("aws-iso", "us-iso-", "c2s.ic.gov"),
    ("aws-iso-b", "us-isob-", "sc2s.sgov.gov"),
    ("aws-iso-e", "eu-isoe-", "cloud.adc-e.uk"),
    ("aws-iso-f", "us-isof-", "csp.hci.ic.gov"),
    ("aws-us-gov", "us-gov-", "amazonaws.com"),
];

/// Reports whether an error of KMS says that the key may not be used. `KMSInvalidStateException` also
/// stands for any failure of a custom key store, so it must name a state, as in "is pending deletion".
fn is_refusal(error_type: &str, response: &Value) -> bool {
    let message = response["message"].as_str().or(response["Message"].as_str());
    REFUSALS.contains(&error_type)
        || error_type == "KMSInvalidStateException"
            && message.is_some_and(|message| message.contains(" is pending "))
}

fn format_endpoint(region: &str) -> String {
    let partition = PARTITIONS.iter().rfind(|(_, prefix, _)| region.starts_with(prefix));
    format!("https://kms.{region}.{}/", partition.unwrap_or(&PARTITIONS[0]).2)
}

/// Returns the ARN of the replica in `region`, if `key_name` is that of a multi-Region key in another.
fn format_replica_name(key_name: &str, region: &str) -> Option<String> {
    let key_region = KmsClient::parse_region(key_name).filter(|&other| other != region)?;
    let name = key_name.replacen(&format!(":{key_region}:"), &format!(":{region}:"), 1);
    (name.contains(":key/mrk-") && KmsClient::parse_region(&name).is_some()).then_some(name)
}

/// Wraps data keys by the actions `Encrypt` and `Decrypt`.
pub struct KmsClient {
    client: HttpClient,
    credentials: AwsCredentialProvider,
    /// Replaces the endpoint of each key's region.
    endpoint: Option<String>,
    /// The region of the store.
    region: String,
}

impl std::fmt::Debug for KmsClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("KmsClient")
            .field("endpoint", &self.endpoint)
            .finish_non_exhaustive()
    }
}

impl KmsClient {
    pub(crate) fn new(config: &S3Config, endpoint: Option<String>) -> Result<Self, BoxError> {
        if let Some(endpoint) = &endpoint {
            let url = url::Url::parse(endpoint)?;
            if !(url.scheme() == "https" || url.scheme() == "http" && config.allow_http) {
                return Err("expected an https URL, or an http URL with AWS_ALLOW_HTTP=true".into());
            }
        }
        let options = ClientOptions::new().with_allow_http(config.allow_http);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(Self {
            client,
            credentials: create_provider(config)?,
            endpoint,
            region: config.region.clone(),
        })
    }

    /// Returns the region of `key_name`, if that is the ARN of a key. An alias could move to another
    /// key, which cannot decrypt. The region is safe as a label of a host name.
    pub fn parse_region(key_name: &str) -> Option<&str> {
        let ["arn", partition, "kms", region, account, resource] =
            Vec::from_iter(key_name.split(':'))[..]
        else {
            return None;
        };
        PARTITIONS.iter().find(|(name, ..)| *name == partition)?;
        let is_label = |text: &str| {
            (1..64).contains(&text.len())
                && text.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-')
        };
        // Other labels below `amazonaws.com` belong to customers, such as `kms.s3`.
        let is_region = region.split('-').count() >= 3
            && (region.split('-').next()?.len() == 2 || region.starts_with("eusc-"))
            && region.split('-').next() != Some("s3")
            && region.ends_with(|character: char| character.is_ascii_digit());
        (is_region && [region, account, resource.strip_prefix("key/")?].into_iter().all(is_label))
            .then_some(region)
    }

    /// Sends `action` with the field `input`, and returns the response's field `output_name`.
    async fn execute_action(
        &self,
        action: &str,
        key: &TenantKey,
        (input_name, input): (&str, &[u8]),
        output_name: &str,
    ) -> Result<Vec<u8>, KeyError> {
        let name = &key.name;
        let region = Self::parse_region(name)
            .ok_or_else(|| KeyError::Refused(format!("{name:?} is not the ARN of a KMS key")))?;
        let input = BASE64_STANDARD.encode(input);
        let body = json!({"KeyId": name, "EncryptionContext": key.context, input_name: input});
        let (status, response) =
            self.send_request(action, region, &body).await.map_err(|error| {
                // The cause may name internal hosts, so clients do not receive it.
                tracing::warn!(key_name = name, %error, "cannot reach AWS KMS");
                KeyError::Unavailable("AWS KMS is unreachable; the log has the cause".into())
            })?;
        let output = response[output_name].as_str().filter(|_| status.is_success());
        output.and_then(|output| BASE64_STANDARD.decode(output).ok()).ok_or_else(|| {
            let error_type = response["__type"].as_str().and_then(|text| text.rsplit('#').next());
            let error_type = error_type.unwrap_or("an unknown body");
            let cause = format!(
                "AWS KMS has answered {action} for {name:?} with {status} and {error_type:.64}"
            );
            if is_refusal(error_type, &response) {
                KeyError::Refused(cause)
            } else {
                KeyError::Unavailable(cause)
            }
        })
    }

    async fn send_request(
        &self,
        action: &str,
        region: &str,
        body: &Value,
    ) -> Result<(StatusCode, Value), BoxError> {
        let default_endpoint = format_endpoint(region);
        let mut request = http::Request::post(self.endpoint.as_ref().unwrap_or(&default_endpoint))
            .header(http::header::CONTENT_TYPE, "application/x-amz-json-1.1")
            .header("x-amz-target", format!("TrentService.{action}"))
            .body(body.to_string().into())?;
        let credential = self.credentials.get_credential().await?;
        AwsAuthorizer::new(&credential, "kms", region).try_authorize(&mut request, None)?;
        let (parts, body) = self.client.execute(request).await?.into_parts();
        Ok((parts.status, serde_json::from_slice(&body.bytes().await?).unwrap_or_default()))
    }
}

#[async_trait]
impl KeyService for KmsClient {
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        self.execute_action("Encrypt", key, ("Plaintext", &data_key.0), "CiphertextBlob").await
    }

    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        let bytes =
            self.execute_action("Decrypt", key, ("CiphertextBlob", ciphertext), "Plaintext");
        let create_error = |_| KeyError::Unavailable("AWS KMS has returned no 32-byte key".into());
        bytes.await?.try_into().map(DataKey).map_err(create_error)
    }

    fn get_local_replica(&self, key: &TenantKey) -> Option<TenantKey> {
        let name = format_replica_name(&key.name, &self.region)?;
        Some(TenantKey { name, context: key.context.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn region_of_a_key_cannot_select_another_host() {
        let parse_region = |region: &str| {
            KmsClient::parse_region(&format!("arn:aws:kms:{region}:1:key/mrk-1")).is_some()
        };
        assert!(["us-east-1", "us-gov-west-1", "cn-north-1"].into_iter().all(parse_region));
        let invalid = ["", "s3", "s3-us-west-2", "us-east-1.example.com/-1", "us-east-1@a-1"];
        assert!(!invalid.into_iter().any(parse_region));
        assert_eq!(KmsClient::parse_region("arn:aws:kms:us-east-1:1:alias/a"), None);
    }

    #[test]
    fn key_of_each_partition_has_its_endpoint() {
        for (partition, region, expected) in [
            ("aws", "eu-west-1", "https://kms.eu-west-1.amazonaws.com/"),
            ("aws-cn", "cn-north-1", "https://kms.cn-north-1.amazonaws.com.cn/"),
            ("aws-eusc", "eusc-de-east-1", "https://kms.eusc-de-east-1.amazonaws.eu/"),
            ("aws-iso", "us-iso-east-1", "https://kms.us-iso-east-1.c2s.ic.gov/"),
            ("aws-iso-b", "us-isob-east-1", "https://kms.us-isob-east-1.sc2s.sgov.gov/"),
        ] {
            let name = format!("arn:{partition}:kms:{region}:1:key/a");
            assert_eq!(KmsClient::parse_region(&name).map(format_endpoint).unwrap(), expected);
        }
    }

    #[test]
    fn invalid_state_is_a_refusal_only_if_it_names_a_state() {
        for (message, expected) in [
            ("arn:aws:kms:us-east-1:1:key/a is pending deletion.", true),
            ("arn:aws:kms:us-east-1:1:key/a is pending import.", true),
            ("timeout of the external key store proxy", false),
        ] {
            let response = json!({"message": message});
            assert_eq!(is_refusal("KMSInvalidStateException", &response), expected);
        }
    }

    #[test]
    fn only_a_multi_region_key_of_another_region_has_a_replica() {
        let format_name =
            |id, region| format_replica_name(&format!("arn:aws:kms:us-east-1:1:key/{id}"), region);
        let expected = "arn:aws:kms:us-west-2:1:key/mrk-1";
        assert_eq!(format_name("mrk-1", "us-west-2").unwrap(), expected);
        for (id, region) in [("1", "us-west-2"), ("mrk-1", "us-east-1"), ("mrk-1", "auto")] {
            assert_eq!(format_name(id, region), None);
        }
    }
}
