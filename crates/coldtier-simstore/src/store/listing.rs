//! Paged listing with optional grouping by a delimiter.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::{Record, Store, StoreError};

pub(crate) struct ListRequest {
    /// Every listed path starts with this.
    pub(crate) prefix: String,
    /// Empty for no grouping.
    pub(crate) delimiter: String,
    /// The lowest path to consider.
    pub(crate) start: Vec<u8>,
    pub(crate) item_count_max: usize,
}

pub(crate) enum ListItem {
    Object { path: String, record: Record },
    CommonPrefix { path: String },
}

impl ListItem {
    /// Returns the lowest path that sorts after everything that this item stands for.
    pub(crate) fn get_successor(&self) -> Vec<u8> {
        match self {
            Self::Object { path, .. } => [path.as_bytes(), &[0]].concat(),
            // UTF-8 never contains this byte.
            Self::CommonPrefix { path } => [path.as_bytes(), &[0xff]].concat(),
        }
    }
}

impl Store {
    /// Returns one page, and whether more items follow.
    pub(crate) async fn list_objects(
        self: &Arc<Self>,
        request: ListRequest,
    ) -> Result<(Vec<ListItem>, bool), StoreError> {
        self.run_blocking(move |store| {
            let mut items = Vec::new();
            let mut start = Some(request.start.as_slice().max(request.prefix.as_bytes()).to_vec());
            while let Some(position) = start {
                start = store.scan_items(&request, &position, &mut items)?;
            }
            let is_truncated = items.len() > request.item_count_max;
            items.truncate(request.item_count_max);
            Ok((items, is_truncated))
        })
        .await
    }

    /// Appends items up to one more than the page holds. Stops after a common prefix and returns
    /// the position behind it, so that its members are skipped rather than read.
    fn scan_items(
        &self,
        request: &ListRequest,
        start: &[u8],
        items: &mut Vec<ListItem>,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let ListRequest { prefix, delimiter, item_count_max, .. } = request;
        let mut next_start = None;
        self.index.scan_records(start, |path, record| {
            let Some(suffix) = path.strip_prefix(prefix).filter(|_| items.len() <= *item_count_max)
            else {
                return ControlFlow::Break(());
            };
            let Some(offset) = suffix.find(delimiter).filter(|_| !delimiter.is_empty()) else {
                items.push(ListItem::Object { path: path.to_owned(), record });
                return ControlFlow::Continue(());
            };
            let item =
                ListItem::CommonPrefix { path: [prefix, &suffix[..offset], delimiter].concat() };
            next_start = Some(item.get_successor());
            items.push(item);
            ControlFlow::Break(())
        })?;
        Ok(next_start)
    }
}
