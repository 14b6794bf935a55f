//! An HTTP server with scripted responses, for S3 behavior that the simulated store lacks.

use axum::Router;
use http::{StatusCode, Uri};
use tokio::net::TcpListener;

/// Starts a server that answers by `respond`, and returns its endpoint.
pub(crate) async fn start_mock_server(respond: fn(&str) -> (StatusCode, String)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().fallback(async move |uri: Uri| respond(&uri.to_string()));
    tokio::spawn(axum::serve(listener, router).into_future());
    endpoint
}
