//! Routes the reads that open the sessions of a query of several namespaces.

use std::sync::Arc;

use async_trait::async_trait;
use axum::body::to_bytes;
use bytes::Bytes;
use coldtier_cluster::Incarnation;
use coldtier_engine::{Consistency, NamespaceName};
use coldtier_runtime::Ticket;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{HeaderMap, Request, header};

use super::read::FailedNodes;
use super::{NamespaceRequest, Routing};
use crate::api::{
    ApiError, ErrorKind, NamespaceOperation, REQUEST_ID_HEADER, Route, SESSION_PATH_SEGMENT,
    UnionOutcome, UnionQuery, UnionService,
};
use crate::rpc::OpenedSession;
use crate::union::{Coordinator, SessionRouter};

#[async_trait]
impl UnionService for Routing {
    async fn execute_union(
        self: Arc<Self>,
        query: &UnionQuery<'_>,
    ) -> Result<UnionOutcome, ApiError> {
        Coordinator { sessions: &self.sessions, router: &self, query }.execute_query().await
    }

    async fn open_session(
        &self,
        name: &NamespaceName,
        body: &[u8],
        consistency: Consistency,
        ticket: &Ticket,
    ) -> Result<Bytes, ApiError> {
        let request = postcard::from_bytes(body).map_err(report_invalid_body)?;
        let open = self.sessions.open_session(name, request, consistency, ticket);
        Ok(open.await?.encode_body())
    }
}

impl SessionRouter for Arc<Routing> {
    fn route_session(
        &self,
        name: &NamespaceName,
        body: Bytes,
        headers: &HeaderMap,
        ticket: Arc<Ticket>,
        failed_servers: &[Incarnation],
    ) -> BoxFuture<'static, Result<OpenedSession, ApiError>> {
        let request = Request::post(format!("/v2/namespaces/{name}/{SESSION_PATH_SEGMENT}"));
        let (mut parts, ()) = request.body(()).expect("a name is valid in a path").into_parts();
        for name in [header::AUTHORIZATION, REQUEST_ID_HEADER] {
            parts.headers.extend(headers.get(&name).map(|value| (name, value.clone())));
        }
        parts.extensions.insert(ticket);
        if !failed_servers.is_empty() {
            parts.extensions.insert(FailedNodes(failed_servers.to_vec()));
        }
        parts.extensions.insert(Route::Namespace(name.clone(), NamespaceOperation::OpenSession));
        let request =
            NamespaceRequest { parts, body, name: name.clone(), key_slot: name.compute_slot() };
        let routing = self.clone();
        async move {
            let (parts, body) = routing.route_read(request, None).await.into_parts();
            let body = to_bytes(body, usize::MAX).await.expect("a response is in memory");
            match parts.status.is_success() {
                true => OpenedSession::decode_body(&body).map_err(report_invalid_body),
                false => Err(ApiError::from_response(parts.status, &body)),
            }
        }
        .boxed()
    }
}

fn report_invalid_body(error: postcard::Error) -> ApiError {
    ApiError::new(ErrorKind::Internal, format!("cannot decode the body of a session: {error}"))
}
