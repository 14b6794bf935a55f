//! Tells a lost head from one that never existed, by the listing markers of its name.
//!
//! The marker of incarnation 0 is stored empty before the first swap, which may never happen. It is
//! *confirmed*, by a body, once a head exists. The marker of any later incarnation implies a head.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use coldtier_storage::{GetOutcome, RequestContext, SwapOutcome, keys};

use crate::head::ObjectName;
use crate::maintenance::sweep::LIST_PAGE_SIZE;
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result};

pub(crate) const FIRST_MARKER: ObjectName = ObjectName::Marker(0);
const CONFIRMED_BODY: Bytes = Bytes::from_static(b"1");

impl Engine {
    /// Reports whether the markers prove that namespace `name` has had a head.
    pub(crate) async fn is_head_expected(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<bool> {
        let (prefix, first_key) =
            (keys::get_marker_key(name.as_str(), ""), FIRST_MARKER.get_key(name));
        let markers = self.storage.list(&prefix, None, LIST_PAGE_SIZE, context).await?;
        Ok(markers.iter().any(|marker| marker.length > 0 || marker.key != first_key))
    }

    /// Confirms the first marker for the commit that creates namespace `name`, whose head exists.
    pub(crate) async fn confirm_new_marker(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<()> {
        let result = self.storage.put(&FIRST_MARKER.get_key(name), CONFIRMED_BODY, context).await;
        result.map_err(|error| EngineError::UnknownOutcome(error.to_string()))
    }

    /// Confirms the first marker of `name`, whose head exists, unless the marker is deleted.
    pub(crate) async fn confirm_existing_marker(&self, name: &NamespaceName) -> Result<()> {
        let (key, context) = (FIRST_MARKER.get_key(name), self.create_sweep_context());
        if let GetOutcome::Found { bytes, etag } = self.storage.get(&key, None, &context).await?
            && bytes.is_empty()
            && let SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) =
                self.storage.swap(&key, CONFIRMED_BODY, Some(&etag), &context).await
        {
            return Err(error.into());
        }
        Ok(())
    }

    /// Confirms, once and in the background, a marker that a failed node or release 0.2 left empty.
    /// No commit waits for that, since the marker may be in another bucket.
    pub(crate) fn start_marker_check(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if namespace.is_marker_checked.swap(true, Ordering::Relaxed) {
            return;
        }
        let (engine, namespace) = (self.clone(), namespace.clone());
        self.runtime.spawn(async move {
            if let Err(error) = engine.confirm_existing_marker(&namespace.name).await {
                tracing::debug!(namespace = %namespace.name, %error, "cannot confirm the marker");
                namespace.is_marker_checked.store(false, Ordering::Relaxed);
            }
        });
    }
}
