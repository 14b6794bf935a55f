//! What this node has learned by reading back the copies of each stored object.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::ETag;

/// About 5 MB of records.
const SOURCE_COUNT_MAX: usize = 16_384;

/// Bounds the time for which bytes that change under the same ETag are copied unnoticed.
const PROOF_LIFETIME: Duration = Duration::from_hours(1);

/// An observation after a copy, which shows that its destination has valid pages.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Proof {
    /// The destination has this ETag, like an earlier one that was read back.
    DestinationETag(ETag),
    /// The source still has this ETag, as before an earlier copy that was read back. It serves
    /// stores that give equal contents different ETags, such as S3 with SSE-KMS.
    SourceETag(ETag),
}

/// The state of one source.
#[derive(Default)]
pub(super) struct SourceRecord {
    /// Held while a copy is read back, so that concurrent copies use its result.
    pub(super) verification_lock: tokio::sync::Mutex<()>,
    /// The proof and its expiry.
    proof: Mutex<Option<(Proof, Instant)>>,
}

/// The records of the sources that were first copied most recently, by stored key.
#[derive(Default)]
pub(super) struct VerifiedSources {
    records: FxHashMap<Arc<str>, Arc<SourceRecord>>,
    /// From the oldest record to the newest.
    keys: VecDeque<Arc<str>>,
}

impl SourceRecord {
    pub(super) fn get_proof(&self, now: Instant) -> Option<Proof> {
        self.proof.lock().clone().filter(|(_, expiry)| now < *expiry).map(|(proof, _)| proof)
    }

    pub(super) fn set_proof(&self, proof: Option<Proof>, now: Instant) {
        *self.proof.lock() = proof.map(|proof| (proof, now + PROOF_LIFETIME));
    }
}

impl VerifiedSources {
    pub(super) fn has_proof(&self, key: &str, now: Instant) -> bool {
        self.records.get(key).is_some_and(|record| record.get_proof(now).is_some())
    }

    pub(super) fn open_record(&mut self, key: &str) -> Arc<SourceRecord> {
        if let Some(record) = self.records.get(key) {
            return record.clone();
        }
        if self.keys.len() == SOURCE_COUNT_MAX
            && let Some(oldest_key) = self.keys.pop_front()
        {
            self.records.remove(&oldest_key);
        }
        let key = Arc::<str>::from(key);
        self.keys.push_back(key.clone());
        self.records.entry(key).or_default().clone()
    }
}
