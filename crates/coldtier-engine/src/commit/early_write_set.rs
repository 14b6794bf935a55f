//! Computes the write set of a write that is queued behind builds, so that disjoint writes need not
//! wait for its preparation.

use std::sync::Arc;

use coldtier_index::model::bind::evolve_schema;
use coldtier_index::model::{PatternPermit, WriteRequest};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestClass;

use super::Committer;
use crate::context::create_context;
use crate::ordering::bind_rows;
use crate::{NamespaceName, Result, WriteOptions};

impl Committer {
    /// Implements [`crate::Engine::compute_write_set_on_demand`].
    pub(crate) async fn compute_write_set_on_demand(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
        parse: impl FnOnce() -> Option<WriteRequest> + Send + 'static,
    ) -> Result<()> {
        let Some(position) = options.position.clone() else { return Ok(()) };
        position.wait_for_write_set_request().await;
        let base_schema = {
            let namespace = self.registry.open_namespace(name);
            let context = create_context(name, RequestClass::Foreground, options.deadline);
            self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
            let (stored, _head_memory) = self.load_head_for_commit(&namespace, &context).await?;
            stored.head.check_key()?;
            stored.head.contents.as_ref().map(|contents| contents.schema.clone())
        };
        let parse_guard = self.write_order.early_parse_lock.clone().lock_owned().await;
        if !position.is_write_set_unknown() {
            return Ok(());
        }
        let version = self.format.get_write_version();
        let compute = move || {
            let (_parse_guard, base_schema) = (parse_guard, base_schema.as_deref());
            let permit = &PatternPermit::assume_pool_thread();
            if let Some(mut request) = parse().map(Arc::new)
                && let Ok(schema) = evolve_schema(base_schema, &request, version)
                && let Ok((_, write_set)) =
                    bind_rows(&mut request, base_schema, &schema, permit, |_, _| Ok(()))
            {
                position.initialize_write_set(write_set);
            }
        };
        self.runtime.run_blocking(BlockingClass::BulkDisk, compute).await;
        Ok(())
    }
}
