//! A limit on a count that API keys share.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// A key may hold as many of `CAPACITY` permits as stay free, so it leaves half of them to the others.
#[derive(Default)]
pub(super) struct KeyLimit<const CAPACITY: usize>(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    total_count: usize,
    counts_by_key: BTreeMap<u64, usize>,
}

/// One unit of a [`KeyLimit`], until it is dropped.
pub(super) struct KeyPermit {
    usage: Arc<Mutex<Usage>>,
    api_key: u64,
}

impl<const CAPACITY: usize> KeyLimit<CAPACITY> {
    /// Returns `None` if `api_key` holds its whole share.
    pub(super) fn acquire_permit(&self, api_key: u64) -> Option<KeyPermit> {
        let mut usage = self.0.lock();
        let own_count = usage.counts_by_key.get(&api_key).copied().unwrap_or(0);
        (usage.total_count + own_count < CAPACITY).then(|| self.issue_permit(&mut usage, api_key))
    }

    /// Returns a permit even beyond the share, for a request that has passed the limit on arrival.
    pub(super) fn force_permit(&self, api_key: u64) -> KeyPermit {
        self.issue_permit(&mut self.0.lock(), api_key)
    }

    fn issue_permit(&self, usage: &mut Usage, api_key: u64) -> KeyPermit {
        usage.total_count += 1;
        *usage.counts_by_key.entry(api_key).or_default() += 1;
        KeyPermit { usage: self.0.clone(), api_key }
    }
}

impl Drop for KeyPermit {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_count -= 1;
        if let Some(count @ 2..) = usage.counts_by_key.remove(&self.api_key) {
            usage.counts_by_key.insert(self.api_key, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn each_key_leaves_permits_for_the_next() {
        let limit = KeyLimit::<16>::default();
        let acquire_all = |api_key| Vec::from_iter(from_fn(|| limit.acquire_permit(api_key)));
        let permits = [1, 2, 3].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [8, 4, 2]);
        drop(permits);
        assert_eq!(acquire_all(3).len(), 8);
    }
}
