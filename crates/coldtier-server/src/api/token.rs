//! Short-lived tokens, which may only query some namespaces, and only the rows that match a filter.
//!
//! A token is `ctt.`, its claims as JSON, `.` and a tag, both in URL-safe base64. The tag is an
//! HMAC-SHA256 of the claims and the issuing key's digest, with the cluster's secret. So every node
//! verifies it without state, and removing the key revokes it. See `journal/tenant-control.md`.

use std::sync::Arc;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use coldtier_engine::NamespaceName;
use coldtier_index::model::Filter;
use coldtier_index::model::bind::check_token_filter;
use http::HeaderMap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use subtle::ConstantTimeEq;

use super::auth::{Grant, Permission, TokenScope, find_bearer_token};
use super::error::{ApiError, ErrorKind, Result};
use super::wire::{parse_json, parse_token_filter};
use super::{Api, NamespaceOperation, Route};

const TOKEN_PREFIX: &str = "ctt.";

/// Proxies limit a header line to 8 KiB by default.
const TOKEN_BYTES_MAX: usize = 8000;

const DEFAULT_LIFETIME_SECONDS: u32 = 900;
const LIFETIME_SECONDS_MAX: u32 = 86_400;

/// The body of `POST /v1/tokens`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    namespaces: Vec<String>,
    /// Null is kept, so that a program's missing filter is an error and not a token for all rows.
    #[serde(default, deserialize_with = "super::wire::deserialize_present")]
    filters: Option<Box<RawValue>>,
    expires_in_seconds: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Claims {
    /// The first bytes of the issuing key's digest.
    key: u32,
    expires_at_ms: i64,
    namespaces: Vec<String>,
    filters: Option<Box<RawValue>>,
}

impl Claims {
    fn parse_filter(&self) -> Result<Option<Filter>> {
        self.filters.as_deref().map(parse_token_filter).transpose()
    }
}

/// Refuses what a token may not call. `parameters` is the URL's query. The permitted routes reveal no
/// row except through `execute_query` in `handlers/query.rs`, and any new route is refused.
pub(super) fn check_token_route(route: &Route, parameters: Option<&str>) -> Result<()> {
    use NamespaceOperation::{GetSchema, OpenSession, Query, WarmCache};
    let is_permitted = matches!(
        route,
        Route::QueryNamespaces | Route::Namespace(_, Query | OpenSession | GetSchema | WarmCache)
    );
    // In an earlier snapshot, a row can match a filter that now excludes it.
    let mut parameters = parameters.into_iter().flat_map(|text| text.split_terminator('&'));
    if is_permitted && parameters.all(|parameter| parameter.starts_with("stainless_overload=")) {
        return Ok(());
    }
    let message =
        "a token permits only queries of the current snapshot, schema and hint_cache_warm";
    Err(ApiError::new(ErrorKind::Forbidden, message))
}

impl Api {
    /// Returns what the API key or the token in `headers` may do.
    pub(super) fn authenticate_request(&self, headers: &HeaderMap) -> Result<Arc<Grant>> {
        match find_bearer_token(headers).and_then(|text| text.strip_prefix(TOKEN_PREFIX)) {
            Some(token) => self.verify_token(token).map(Arc::new),
            None => self.api_keys.authenticate_request(headers),
        }
    }

    /// Returns a token for `body` within the permissions of `grant`, and the time of its expiry.
    pub(super) async fn issue_token(&self, grant: &Grant, body: &[u8]) -> Result<(String, i64)> {
        let reject_size = |size| {
            ApiError::reject_value(format_args!(
                "the token needs over {size} bytes, expected at most {TOKEN_BYTES_MAX}; filter by a \
                 group attribute instead of a list"
            ))
        };
        if body.len() > 8 * TOKEN_BYTES_MAX {
            return Err(reject_size(TOKEN_BYTES_MAX));
        }
        let TokenRequest { namespaces, filters, expires_in_seconds } = parse_json(body)?;
        let lifetime = expires_in_seconds.unwrap_or(DEFAULT_LIFETIME_SECONDS);
        if !(1..=LIFETIME_SECONDS_MAX).contains(&lifetime) {
            let message = format_args!(
                "expires_in_seconds is {lifetime}, expected 1 to {LIFETIME_SECONDS_MAX}"
            );
            return Err(ApiError::reject_value(message));
        }
        if namespaces.is_empty() {
            return Err(ApiError::reject_value(
                "namespaces is empty, expected names or prefixes with *",
            ));
        }
        for pattern in namespaces.iter().filter(|pattern| *pattern != "*") {
            let name = NamespaceName::parse(pattern.strip_suffix('*').unwrap_or(pattern))?;
            grant.check_permission(Permission::Read, Some(&name))?;
        }
        let expires_at_ms = self.runtime.get_unix_time_ms() + i64::from(lifetime) * 1000;
        let claims = Claims { key: grant.get_key_id(), expires_at_ms, namespaces, filters };
        let payload =
            URL_SAFE_NO_PAD.encode(serde_json::to_vec(&claims).map_err(ApiError::reject_value)?);
        let tag = URL_SAFE_NO_PAD.encode(self.compute_tag(grant, &payload)?);
        let token = format!("{TOKEN_PREFIX}{payload}.{tag}");
        if token.len() > TOKEN_BYTES_MAX {
            return Err(reject_size(token.len() - 1));
        }
        if let Some(filter) = claims.parse_filter()? {
            let check = self.engine.run_parser(false, move |p| check_token_filter(&filter, p));
            check.await.map_err(|error| ApiError::reject_value(error).add_context("filters"))?;
        }
        Ok((token, expires_at_ms))
    }

    fn verify_token(&self, token: &str) -> Result<Grant> {
        let reject = |message| ApiError::new(ErrorKind::Unauthenticated, message);
        let decode_token = || {
            let (payload, tag) =
                token.split_once('.').filter(|_| token.len() <= TOKEN_BYTES_MAX)?;
            let claims: Claims =
                serde_json::from_slice(&URL_SAFE_NO_PAD.decode(payload).ok()?).ok()?;
            Some((payload, claims, URL_SAFE_NO_PAD.decode(tag).ok()?))
        };
        let (payload, claims, tag) =
            decode_token().ok_or_else(|| reject("the token is malformed"))?;
        for grant in self.api_keys.list_grants(claims.key) {
            if bool::from(self.compute_tag(&grant, payload)?.ct_eq(&tag)) {
                if claims.expires_at_ms <= self.runtime.get_unix_time_ms() {
                    return Err(reject("the token has expired"));
                }
                let scope =
                    TokenScope { filter: claims.parse_filter()?, namespaces: claims.namespaces };
                return Ok(grant.restrict_to_token(scope));
            }
        }
        Err(reject("the token is not valid, or its API key was removed"))
    }

    fn compute_tag(&self, grant: &Grant, payload: &str) -> Result<[u8; 32]> {
        self.node.sign_token(&[&grant.digest, payload.as_bytes()].concat())
    }
}
