//! Fingerprints of the recently committed requests, which show that a retry has no applied attempt.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

/// Bounds the stored history at 512 KiB. The owner's cached head has all of it.
const STORED_COUNT_MAX: usize = 128 << 10;

/// Bounds what a commit copies.
const BLOCK_LENGTH_MAX: usize = 1024;

/// Bounds the time by which a fingerprint outlasts its window.
const BLOCK_INTERVAL_MS: i64 = 10_000;

/// The low bytes of a request hash. A collision only makes a retry ambiguous.
type Fingerprint = [u8; 4];

/// Times are the logical times of commits: see `commit/receipt_clock.rs`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RequestHistory {
    /// In commit order.
    blocks: VecDeque<Block>,
    /// The latest time of a request that may be missing.
    incomplete_until_ms: Option<i64>,
}

/// What format version 4 adds about the calls of clients that count their retries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CallHistory {
    /// The requests that a retry has committed. Their first attempts may still arrive.
    #[serde(serialize_with = "serialize_stored_requests")]
    pub(crate) retries: RequestHistory,
    /// No later attempt has applied without its client's confirmation. `None` if that is unknown.
    pub(crate) unconfirmed_until_ms: Option<i64>,
}

fn serialize_stored_requests<S: Serializer>(
    history: &RequestHistory,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    history.select_stored_requests().serialize(serializer)
}

#[derive(Clone, Serialize, Deserialize)]
struct Block {
    latest_ms: i64,
    /// In ascending order.
    fingerprints: Arc<Vec<Fingerprint>>,
}

fn compute_fingerprint(request_hash: u64) -> Fingerprint {
    (request_hash as u32).to_le_bytes()
}

impl RequestHistory {
    pub(crate) fn add_request(&mut self, request_hash: u64, time_ms: i64) {
        let fingerprint = compute_fingerprint(request_hash);
        match self.blocks.back_mut() {
            Some(block)
                if block.fingerprints.len() < BLOCK_LENGTH_MAX
                    && block.latest_ms / BLOCK_INTERVAL_MS == time_ms / BLOCK_INTERVAL_MS =>
            {
                let index = block.fingerprints.partition_point(|other| *other < fingerprint);
                Arc::make_mut(&mut block.fingerprints).insert(index, fingerprint);
                block.latest_ms = block.latest_ms.max(time_ms);
            }
            _ => {
                let fingerprints = Arc::new(vec![fingerprint]);
                self.blocks.push_back(Block { latest_ms: time_ms, fingerprints });
            }
        }
    }

    /// Adds the requests of `other`, as of `time_ms`.
    pub(crate) fn add_history(&mut self, other: &Self, time_ms: i64) {
        let date_block = |block: &Block| Block { latest_ms: time_ms, ..block.clone() };
        self.blocks.extend(other.blocks.iter().map(date_block));
    }

    /// Records that requests up to `time_ms` may be missing.
    pub(crate) fn mark_incomplete(&mut self, time_ms: i64) {
        self.incomplete_until_ms = self.incomplete_until_ms.max(Some(time_ms));
    }

    pub(crate) fn shift_times(&mut self, shift_ms: i64) {
        let times_ms = self.blocks.iter_mut().map(|block| &mut block.latest_ms);
        times_ms.chain(&mut self.incomplete_until_ms).for_each(|time_ms| *time_ms += shift_ms);
    }

    pub(crate) fn is_complete_since(&self, time_ms: i64) -> bool {
        self.incomplete_until_ms < Some(time_ms)
    }

    pub(crate) fn contains_request(&self, request_hash: u64) -> bool {
        let fingerprint = compute_fingerprint(request_hash);
        self.blocks.iter().any(|block| block.fingerprints.binary_search(&fingerprint).is_ok())
    }

    /// Reports whether the history has the request, but only before `time_ms`.
    pub(crate) fn is_request_before(&self, request_hash: u64, time_ms: i64) -> bool {
        let fingerprint = compute_fingerprint(request_hash);
        let has_request = |block: &Block| block.fingerprints.binary_search(&fingerprint).is_ok();
        let is_earlier = |block: &&Block| block.latest_ms < time_ms;
        self.blocks.iter().take_while(is_earlier).any(has_request)
            && !self.blocks.iter().skip_while(is_earlier).any(has_request)
    }

    pub(crate) fn remove_requests_before(&mut self, time_ms: i64) {
        self.blocks.retain(|block| block.latest_ms >= time_ms);
        self.incomplete_until_ms.take_if(|until_ms| *until_ms < time_ms);
    }

    pub(crate) fn get_latest_time_ms(&self) -> Option<i64> {
        self.blocks.iter().map(|block| block.latest_ms).max().max(self.incomplete_until_ms)
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| size_of_val(&block.fingerprints[..]) as u64).sum()
    }

    /// Returns the newest requests, as far as a stored head has room for them.
    pub(super) fn select_stored_requests(&self) -> Self {
        let mut stored = self.clone();
        let mut count: usize = self.blocks.iter().map(|block| block.fingerprints.len()).sum();
        while count > STORED_COUNT_MAX
            && let Some(block) = stored.blocks.pop_front()
        {
            count -= block.fingerprints.len();
            stored.mark_incomplete(block.latest_ms);
        }
        stored
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_history_is_bounded_and_reports_what_it_omits() {
        let (mut history, request_count) = (RequestHistory::default(), STORED_COUNT_MAX + 5000);
        (0..request_count).for_each(|index| history.add_request(index as u64, index as i64));
        let stored = history.select_stored_requests();
        assert!(stored.count_bytes() <= 512 << 10);
        for index in 0..request_count {
            assert!(history.contains_request(index as u64));
            let is_covered = stored.is_complete_since(index as i64);
            assert_eq!(stored.contains_request(index as u64), is_covered, "{index}");
        }
    }
}
