//! Confirms a write as the SDKs do: a node answers 202, and commits once its `Location` is fetched.

use std::time::Duration;

use bytes::Bytes;
use reqwest::header::LOCATION;
use reqwest::{Method, RequestBuilder, StatusCode};

use super::{Client, RequestError, read_response};

/// Unlike the SDKs' preference, this gets the result without an envelope.
const PREFERENCE: &str = "respond-async, return=representation";

enum Reply {
    /// The route that confirms the write.
    Accepted(String),
    Finished(Bytes),
}

impl Client {
    /// Sends `request` to its node `node_index`, and follows each 202. With a retry count, a failed
    /// confirmation is repeated on random nodes.
    pub(super) async fn send_and_confirm(
        &self,
        mut node_index: usize,
        request: RequestBuilder,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let mut reply = self.receive_reply(node_index, request, timeout).await?;
        let mut retry_count = 0;
        loop {
            let route = match &reply {
                Reply::Accepted(route) => route,
                Reply::Finished(body) => return Ok(body.clone()),
            };
            let request = self.build_request(node_index, Method::GET, route, Bytes::new());
            match self.receive_reply(node_index, request, timeout).await {
                Ok(next_reply) => (reply, retry_count) = (next_reply, 0),
                Err(error) => {
                    let delay = self.retry_count.and(error.get_sdk_retry_delay(retry_count, 0.0));
                    tokio::time::sleep(delay.ok_or_else(|| error.into_confirmation_error())?).await;
                    (node_index, retry_count) = (self.choose_node(), retry_count + 1);
                }
            }
        }
    }

    async fn receive_reply(
        &self,
        node_index: usize,
        request: RequestBuilder,
        timeout: Duration,
    ) -> Result<Reply, RequestError> {
        let _permit = self.reserve_connection(node_index)?;
        let response = request.header("prefer", PREFERENCE).timeout(timeout).send().await?;
        let location = response.headers().get(LOCATION).and_then(|value| value.to_str().ok());
        let location = location.filter(|_| response.status() == StatusCode::ACCEPTED);
        let url = location.and_then(|location| response.url().join(location).ok());
        let body = read_response(response).await?;
        let route =
            url.as_ref().and_then(|url| url.as_str().strip_prefix(&self.node_urls[node_index]));
        Ok(route.map_or(Reply::Finished(body), |route| Reply::Accepted(route.to_owned())))
    }
}
