//! The state that all handles of one object share.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use coldtier_crypto::DataKey;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use twox_hash::{XxHash3_64, XxHash3_128};

use super::extent_map::ExtentMap;
use super::loader::Demand;
use super::memory::MemoryEntry;
use super::shared_read::PendingReads;
use crate::StorageError;
use crate::keys::{MEMBER_COUNT, is_encrypted_object, list_stored_keys, parse_stripe_length};
use crate::object::ranges::split_at_multiples;
use crate::object::stripes::{Extent, locate_range};

/// Two minutes of a node's queries if each is cold, in 5 to 12 MB.
const RECENT_OBJECT_COUNT: usize = 8192;

pub(super) struct Object {
    pub(super) key: String,
    /// `key`, or the keys of all members.
    pub(super) stored_keys: Vec<String>,
    pub(super) stripe_length: Option<u64>,
    pub(super) id: u128,
    /// `None` unless the object is encrypted. Only the memory tier holds its plaintext.
    pub(super) data_key: Option<OnceLock<DataKey>>,
    /// Zero until the upload ends, if this node uploads the object.
    length: AtomicU64,
    pub(super) extents: RwLock<ExtentMap<MemoryEntry>>,
    /// Acquired before `extents`, `demand` and the disk's index.
    pub(super) pending_reads: Mutex<PendingReads>,
    pub(super) demand: Mutex<Demand>,
    /// Its only recent use expects no other, so the hits of that query's later phases promote no block.
    pub(super) is_used_once: AtomicBool,
    generation: AtomicU64,
}

/// The right to add bytes of an object to the cache, until the object is invalidated.
#[derive(Clone)]
pub(super) struct FillToken {
    pub(super) object: Arc<Object>,
    generation: u64,
}

impl FillToken {
    pub(super) fn new(object: &Arc<Object>) -> Self {
        Self { object: object.clone(), generation: object.generation.load(Ordering::SeqCst) }
    }

    pub(super) fn is_valid(&self) -> bool {
        self.object.generation.load(Ordering::SeqCst) == self.generation
    }
}

impl Object {
    pub(super) fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    /// Returns `None` for an object in plaintext.
    pub(super) fn get_data_key(&self) -> Result<Option<DataKey>, StorageError> {
        let create_error = || StorageError::MissingDataKey { key: self.key.clone() };
        self.data_key.as_ref().map(|key| key.get().copied().ok_or_else(create_error)).transpose()
    }

    pub(super) fn set_length(&self, length: u64) {
        self.length.store(length, Ordering::Release);
    }

    /// Returns where the non-empty `range` is stored, in order.
    pub(super) fn locate_range(&self, range: Range<u64>) -> Vec<Extent> {
        locate_range(&self.key, self.get_length(), range)
    }

    /// Returns the parts of the non-empty `range` that are in the same stored object as its start.
    pub(super) fn list_member_ranges(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        split_at_multiples(range, self.stripe_length.unwrap_or(u64::MAX)).step_by(MEMBER_COUNT)
    }

    /// Revokes all fill tokens, forgets the demand and stops sharing reads in flight.
    pub(super) fn invalidate(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
        *self.pending_reads.lock() = PendingReads::default();
        *self.demand.lock() = Demand::default();
    }
}

/// The high bits of an object's id depend only on its key's directory, which is its namespace.
const DIRECTORY_HASH_BITS: u32 = 40;

pub(super) fn compute_object_id(key: &str) -> u128 {
    let directory = key.rsplit_once('/').unwrap_or_default().0;
    (u128::from(XxHash3_64::oneshot(directory.as_bytes())) << (u128::BITS - DIRECTORY_HASH_BITS))
        | (XxHash3_128::oneshot(key.as_bytes()) >> DIRECTORY_HASH_BITS)
}

pub(super) fn get_directory_hash(object_id: u128) -> u64 {
    (object_id >> (u128::BITS - DIRECTORY_HASH_BITS)) as u64
}

/// Finds the objects that have a handle or bytes in memory, or were opened recently.
#[derive(Default)]
pub(super) struct ObjectRegistry {
    objects: Mutex<FxHashMap<u128, Weak<Object>>>,
    /// Keeps the demand of an object after its bytes were evicted.
    recent_objects: Mutex<VecDeque<Arc<Object>>>,
}

impl ObjectRegistry {
    pub(super) fn open(&self, key: &str, length: u64) -> Arc<Object> {
        let id = compute_object_id(key);
        let mut objects = self.objects.lock();
        if let Some(object) = objects.get(&id).and_then(Weak::upgrade) {
            return object;
        }
        // Pruning a full table and doubling the remainder takes amortized constant time.
        if objects.len() == objects.capacity() {
            objects.retain(|_, object| object.strong_count() > 0);
            let live_count = objects.len();
            objects.reserve(live_count);
        }
        let object = Arc::new(Object {
            key: key.to_owned(),
            stored_keys: list_stored_keys(key, u64::MAX),
            stripe_length: parse_stripe_length(key),
            id,
            data_key: is_encrypted_object(key).then(OnceLock::new),
            length: length.into(),
            extents: RwLock::default(),
            pending_reads: Mutex::default(),
            demand: Mutex::default(),
            is_used_once: AtomicBool::new(false),
            generation: AtomicU64::new(0),
        });
        objects.insert(id, Arc::downgrade(&object));
        let mut recent_objects = self.recent_objects.lock();
        recent_objects.truncate(RECENT_OBJECT_COUNT - 1);
        recent_objects.push_front(object.clone());
        object
    }

    pub(super) fn find(&self, id: u128) -> Option<Arc<Object>> {
        self.objects.lock().get(&id)?.upgrade()
    }

    pub(super) fn list(&self) -> Vec<Arc<Object>> {
        self.objects.lock().values().filter_map(Weak::upgrade).collect()
    }
}
