//! Lists namespaces and their objects.

use crate::context::create_sweep_context;
use crate::{Engine, NamespaceName, NamespacePage, NamespaceSize, Result};

impl Engine {
    /// Returns up to `page_size` names that start with `prefix` and sort after `cursor`.
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        self.catalog.list_namespaces(prefix, cursor, page_size).await
    }

    /// Returns the keys of the objects, striped or not, that the store has under namespace `name`.
    pub async fn list_stored_keys(&self, name: &NamespaceName) -> Result<Vec<String>> {
        self.catalog.list_stored_keys(name).await
    }

    /// Returns [`crate::EngineConfig::version_floor`]. A head of a promoted store has a higher sequence.
    pub fn get_version_floor(&self) -> u64 {
        self.environment.config.version_floor
    }

    /// Returns the size of the stored head of namespace `name`, whatever this node has cached.
    pub async fn read_stored_size(&self, name: &NamespaceName) -> Result<NamespaceSize> {
        let context = create_sweep_context(&self.environment.runtime);
        Ok(NamespaceSize::from_head(&self.catalog.read_uncached_head(name, &context).await?.head))
    }
}
