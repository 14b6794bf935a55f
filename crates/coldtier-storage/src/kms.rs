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
const REFUSALS: [&str; 8] = [
    "AccessDeniedException",
    "DisabledException",
    "IncorrectKeyException",
    "InvalidCiphertextException",
    "InvalidKeyUsageException",
    "KMSInvalidStateException",
    "NotFoundException",
    "ValidationException",
];

/// Wraps data keys by the actions `Encrypt` and `Decrypt`.
pub struct KmsClient {
    client: HttpClient,
    credentials: AwsCredentialProvider,
    /// Replaces the endpoint of each key's region.
    endpoint: Option<String>,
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
        Ok(Self { client, credentials: create_provider(config)?, endpoint })
    }

    /// Returns the region of `key_name`, if that is the ARN of a key. An alias could move to another
    /// key, which cannot decrypt. The region is safe as a label of a host name.
    pub fn parse_region(key_name: &str) -> Option<&str> {
        let ["arn", "aws" | "aws-cn" | "aws-us-gov", "kms", region, account, resource] =
            Vec::from_iter(key_name.split(':'))[..]
        else {
            return None;
        };
        let is_label = |text: &str| {
            (1..64).contains(&text.len())
                && text.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-')
        };
        // Other labels below `amazonaws.com` belong to customers, such as `kms.s3`.
        let is_region = region.split('-').count() >= 3
            && region.split('-').next()?.len() == 2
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
            if REFUSALS.contains(&error_type) {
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
        let suffix = if region.starts_with("cn-") { ".cn" } else { "" };
        let default_endpoint = format!("https://kms.{region}.amazonaws.com{suffix}/");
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
}
