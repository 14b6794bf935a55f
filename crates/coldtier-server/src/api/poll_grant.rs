//! Gives the poll of an SDK the API key of its write.
//!
//! An SDK polls with the key of its client, even if the call has another one. So its token ends with
//! the id of the write's key, and a tag of that key, the namespace and the rest of the token. The tag
//! permits only that poll, and only while the key is valid.

use std::sync::Arc;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use coldtier_engine::NamespaceName;
use http::HeaderValue;
use http::request::Parts;
use subtle::ConstantTimeEq;

use super::auth::{Grant, find_bearer_token};
use super::error::Result;
use super::{Api, NamespaceOperation, Route};

/// The input of a client's token starts with a digest instead, and that of a copy with other bytes.
const TAG_DOMAIN: [u8; 32] = [u8::MAX - 1; 32];

impl Api {
    /// Returns `location` with the tag of `grant`, or `None` if it is not that of a write's poll. The
    /// decoder of the token ignores the further bytes.
    pub(super) fn sign_poll_location(
        &self,
        location: &HeaderValue,
        grant: &Grant,
        name: &NamespaceName,
    ) -> Option<HeaderValue> {
        let (prefix, token) = location.to_str().ok()?.rsplit_once('/')?;
        let token = URL_SAFE_NO_PAD.decode(token).ok()?;
        let tag = self.compute_poll_tag(grant, name, &token).ok()?;
        let token = [&token[..], &grant.get_key_id().to_le_bytes(), &tag].concat();
        format!("{prefix}/{}", URL_SAFE_NO_PAD.encode(token)).try_into().ok()
    }

    /// Returns the grant of the write that `request` polls, if its token has a valid tag.
    pub(super) fn find_poll_grant(
        &self,
        route: &Route,
        request: &Parts,
    ) -> Result<Option<Arc<Grant>>> {
        // A program that merely fetches a logged URL must not confirm a write.
        let (Route::Namespace(name, NamespaceOperation::PollWrite), Some(_)) =
            (route, find_bearer_token(&request.headers))
        else {
            return Ok(None);
        };
        let text = request.uri.path().rsplit('/').next().unwrap_or_default();
        let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let Some((rest, tag)) = bytes.split_last_chunk::<32>() else { return Ok(None) };
        let Some((token, &key_id)) = rest.split_last_chunk() else { return Ok(None) };
        for grant in self.api_keys.list_grants(u32::from_le_bytes(key_id)) {
            if bool::from(self.compute_poll_tag(&grant, name, token)?.ct_eq(tag)) {
                return Ok(Some(grant));
            }
        }
        Ok(None)
    }

    fn compute_poll_tag(
        &self,
        grant: &Grant,
        name: &NamespaceName,
        token: &[u8],
    ) -> Result<[u8; 32]> {
        let name = name.as_str().as_bytes();
        self.node.sign_token(&[&TAG_DOMAIN, &grant.digest, name, b"/", token].concat())
    }
}
