//! A client of the admin API.

use std::time::Duration;

use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;

use super::types::ListAppend;
use super::{Counters, Fault, LogPage, LogQuery, Profile, Settings};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A failed admin request.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The store was unreachable or its response was malformed.
    #[error("admin request to the simulated store failed")]
    Transport(#[from] reqwest::Error),
    /// The store refused the request.
    #[error("the simulated store answered status {status}: {message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The response body.
        message: String,
    },
}

/// Reads the counters and request log of one store, and changes its settings and faults.
#[derive(Clone, Debug)]
pub struct AdminClient {
    http: reqwest::Client,
    endpoint: String,
}

impl AdminClient {
    /// Creates a client of the store at `endpoint`, such as `http://127.0.0.1:9000`.
    pub fn new(endpoint: &str) -> Result<Self, AdminError> {
        let http = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self { http, endpoint: endpoint.trim_end_matches('/').to_owned() })
    }

    /// Returns the counters.
    pub async fn get_counters(&self) -> Result<Counters, AdminError> {
        send_request(self.build_request(Method::GET, "counters")).await
    }

    /// Zeroes the counters, empties the log and returns the counters as they were.
    pub async fn reset_counters(&self) -> Result<Counters, AdminError> {
        send_request(self.build_request(Method::POST, "reset")).await
    }

    /// Returns the log entries that `query` selects.
    pub async fn get_log(&self, query: &LogQuery) -> Result<LogPage, AdminError> {
        send_request(self.build_request(Method::GET, "log").query(query)).await
    }

    /// Returns the current settings.
    pub async fn get_settings(&self) -> Result<Settings, AdminError> {
        send_request(self.build_request(Method::GET, "settings")).await
    }

    /// Replaces all settings.
    pub async fn set_settings(&self, settings: &Settings) -> Result<(), AdminError> {
        send_request(self.build_request(Method::PUT, "settings").json(settings)).await
    }

    /// Changes the profile and keeps the other settings.
    pub async fn set_profile(&self, profile: Profile) -> Result<(), AdminError> {
        self.set_settings(&Settings { profile, ..self.get_settings().await? }).await
    }

    /// Returns the faults, with their current `remaining_count`.
    pub async fn get_faults(&self) -> Result<Vec<Fault>, AdminError> {
        send_request(self.build_request(Method::GET, "faults")).await
    }

    /// Replaces all faults; an empty list ends fault injection.
    pub async fn set_faults(&self, faults: &[Fault]) -> Result<(), AdminError> {
        send_request(self.build_request(Method::PUT, "faults").json(faults)).await
    }

    /// Atomically appends `values` to the list `name`, which starts empty, and returns the list.
    pub async fn append_to_list(&self, name: &str, values: &[u64]) -> Result<Vec<u64>, AdminError> {
        let append = ListAppend { name: name.to_owned(), values: values.to_vec() };
        send_request(self.build_request(Method::POST, "lists").json(&append)).await
    }

    fn build_request(&self, method: Method, route: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/_admin/{route}", self.endpoint))
    }
}

async fn send_request<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, AdminError> {
    let response = request.send().await?;
    let status = response.status();
    if !status.is_success() {
        return Err(AdminError::Refused {
            status: status.as_u16(),
            message: response.text().await?,
        });
    }
    Ok(response.json().await?)
}
