//! The server side of the admin API. Its requests are not delayed, counted or failed.

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderValue, Response, StatusCode, header};
use http_body_util::{BodyExt, Full};
use serde::Serialize;

use super::Service;
use crate::admin::{Counters, Fault, ListAppend};
use crate::simulation::ResponseBody;

/// A JSON document, or a status and a message.
type AdminResult = Result<Vec<u8>, (StatusCode, String)>;

impl Service {
    pub(crate) async fn handle_admin_request(
        self: std::sync::Arc<Self>,
        head: Parts,
        body: Bytes,
    ) -> std::io::Result<Response<ResponseBody>> {
        // Serializing a full log takes long enough to delay the timers of a worker thread.
        let result = tokio::task::spawn_blocking(move || self.execute_route(&head, &body)).await?;
        let (status, content_type, content) = match result {
            Ok(document) => (StatusCode::OK, "application/json", document),
            Err((status, message)) => (status, "text/plain", message.into_bytes()),
        };
        let body = Full::from(content).map_err(|never| match never {});
        let mut response = Response::new(body.boxed_unsync());
        *response.status_mut() = status;
        response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
        Ok(response)
    }

    fn execute_route(&self, head: &Parts, body: &[u8]) -> AdminResult {
        match (head.method.as_str(), head.uri.path()) {
            ("GET", "/_admin/counters") => self.encode_counters(self.accounting.get_counters()),
            ("POST", "/_admin/reset") => self.encode_counters(self.accounting.reset_counters()),
            ("GET", "/_admin/log") => {
                let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
                encode_json(&self.accounting.get_log(&query.map_err(build_client_error)?))
            }
            ("GET", "/_admin/settings") => encode_json(&self.simulation.lock().settings),
            ("PUT", "/_admin/settings") => {
                let settings = serde_json::from_slice(body).map_err(build_client_error)?;
                self.simulation.lock().settings = settings;
                encode_json(&())
            }
            ("GET", "/_admin/faults") => encode_json(&self.simulation.lock().faults),
            ("PUT", "/_admin/faults") => {
                let faults: Vec<Fault> =
                    serde_json::from_slice(body).map_err(build_client_error)?;
                faults.iter().try_for_each(Fault::validate_values).map_err(build_client_error)?;
                self.simulation.lock().faults = faults;
                encode_json(&())
            }
            ("POST", "/_admin/lists") => {
                let ListAppend { name, values } =
                    serde_json::from_slice(body).map_err(build_client_error)?;
                let mut lists = self.lists.lock();
                let list = lists.entry(name).or_default();
                list.extend(values);
                encode_json(list)
            }
            (method, path) => Err((StatusCode::NOT_FOUND, format!("no route {method} {path}"))),
        }
    }

    fn encode_counters(&self, counters: Counters) -> AdminResult {
        let (object_count, stored_bytes) = self.store.get_totals().map_err(build_server_error)?;
        encode_json(&Counters { object_count, stored_bytes, ..counters })
    }
}

fn encode_json(value: &impl Serialize) -> AdminResult {
    serde_json::to_vec(value).map_err(build_server_error)
}

fn build_client_error(error: impl ToString) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, error.to_string())
}

fn build_server_error(error: impl ToString) -> (StatusCode, String) {
    (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}
