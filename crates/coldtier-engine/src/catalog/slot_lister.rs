//! Lists the keys of many slots with few requests.

use std::collections::{BTreeMap, VecDeque};

use coldtier_storage::{ObjectEntry, RequestContext, Storage, keys};

use super::objects::{LIST_PAGE_SIZE, parse_namespace_name};
use crate::{NamespaceName, Result};

/// The slots whose keys start with the same two digits form a group.
pub const SLOT_GROUP_COUNT: u16 = 256;

/// Returns the slots of `group`, in the order of their keys.
pub(crate) fn list_group_slots(group: u16) -> impl Iterator<Item = u16> {
    (group..keys::SLOT_COUNT as u16).step_by(SLOT_GROUP_COUNT.into())
}

/// Lists slots of one group, in the order of their keys. A page continues into the following slots of
/// its bucket, so a group with few keys takes one request for each bucket.
pub(crate) struct SlotLister<'a> {
    storage: &'a Storage,
    buckets: BTreeMap<usize, BucketListing>,
}

#[derive(Default)]
struct BucketListing {
    /// The listed entries after the previous slot.
    entries: VecDeque<ObjectEntry>,
    /// Whether `entries` reaches the end of the group.
    is_exhausted: bool,
}

/// The listed keys of one slot.
#[derive(Default)]
pub(crate) struct SlotListing {
    pub(crate) namespaces: BTreeMap<NamespaceName, NamespaceListing>,
    /// The keys outside any namespace.
    pub(crate) other_keys: Vec<String>,
}

/// The listed keys of one namespace.
#[derive(Default)]
pub(crate) struct NamespaceListing {
    pub(crate) head: Option<ObjectEntry>,
    /// The keys of its other objects.
    pub(crate) keys: Vec<String>,
}

impl<'a> SlotLister<'a> {
    pub(crate) fn new(storage: &'a Storage) -> Self {
        Self { storage, buckets: BTreeMap::new() }
    }

    /// Lists `slot`, without striped objects.
    pub(crate) async fn list_slot(
        &mut self,
        slot: u16,
        create_context: impl Fn() -> RequestContext,
    ) -> Result<SlotListing> {
        let prefix = keys::get_slot_prefix(slot);
        let BucketListing { entries, is_exhausted } =
            self.buckets.entry(self.storage.select_bucket(&prefix)).or_default();
        while entries.pop_front_if(|entry| entry.key < prefix).is_some() {}
        while !*is_exhausted && entries.back().is_none_or(|entry| entry.key.starts_with(&prefix)) {
            let start_after = entries.back().map_or(&prefix, |entry| &entry.key);
            let context = create_context();
            let page = self
                .storage
                .list_objects(&prefix[..2], Some(start_after), LIST_PAGE_SIZE, &context)
                .await?;
            *is_exhausted = page.len() < LIST_PAGE_SIZE;
            entries.extend(page);
        }
        let mut listing = SlotListing::default();
        while let Some(entry) = entries.pop_front_if(|entry| entry.key.starts_with(&prefix)) {
            let Some(name) = parse_namespace_name(&entry.key) else {
                listing.other_keys.push(entry.key);
                continue;
            };
            let is_head = entry.key == keys::get_head_key(name.as_str());
            let namespace = listing.namespaces.entry(name).or_default();
            match is_head {
                true => namespace.head = Some(entry),
                false => namespace.keys.push(entry.key),
            }
        }
        Ok(listing)
    }

    /// Like [`Self::list_slot`], with the striped objects.
    pub(crate) async fn list_whole_slot(
        &mut self,
        slot: u16,
        create_context: impl Fn() -> RequestContext,
    ) -> Result<SlotListing> {
        let mut listing = self.list_slot(slot, &create_context).await?;
        let prefix = keys::get_slot_prefix(slot);
        if listing.other_keys.contains(&keys::get_striped_flag_key(&prefix)) {
            for key in self.storage.list_striped_keys(&prefix, &create_context()).await? {
                let Some(name) = parse_namespace_name(&key) else { continue };
                listing.namespaces.entry(name).or_default().keys.push(key);
            }
        }
        Ok(listing)
    }
}
