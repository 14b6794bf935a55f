//! Request limits per partition.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::admin::REFERENCE_NODE_COUNT;
use crate::{Operation, Profile, Settings};

const READS_PER_SECOND: f64 = 5500.0;
const WRITES_PER_SECOND: f64 = 3500.0;
/// The partitions of `throttled`, in all shards together.
const THROTTLED_PARTITION_COUNT: u32 = 16;
const WINDOW: Duration = Duration::from_secs(1);

impl Settings {
    /// Returns the first two characters of `key` below the root. With `throttled`, returns one
    /// character, and with `partition_count` an index.
    pub(super) fn get_partition<'a>(&self, key: &'a str) -> Cow<'a, str> {
        let key = key.strip_prefix(&self.partition_root).unwrap_or(key);
        let get_prefix =
            |length| &key[..key.char_indices().nth(length).map_or(key.len(), |(offset, _)| offset)];
        let hash_byte = u32::from_str_radix(get_prefix(2), 16).ok();
        match (self.partition_count, self.profile, hash_byte) {
            (Some(count), ..) => (hash_byte.unwrap_or(0) % count).to_string().into(),
            (None, Profile::Throttled, Some(hash_byte)) => {
                format!("{:x}", hash_byte * self.count_throttled_partitions() / 256).into()
            }
            (None, Profile::Throttled, None) => get_prefix(1).into(),
            (None, ..) => get_prefix(2).into(),
        }
    }

    /// Returns this shard's partitions. They cannot span shards, so the count is rounded up.
    fn count_throttled_partitions(&self) -> u32 {
        THROTTLED_PARTITION_COUNT.div_ceil(self.shard_count.get())
    }

    fn get_limit(&self, partition: &str, operation: Operation) -> usize {
        let mut limit = if operation.is_read() { READS_PER_SECOND } else { WRITES_PER_SECOND };
        let is_throttled = self.profile == Profile::Throttled;
        if is_throttled {
            limit *= f64::from(self.node_count.get()) / f64::from(REFERENCE_NODE_COUNT.get());
        }
        // Only hashed keys spread over the shards.
        if (is_throttled || self.partition_count.is_some())
            && partition.starts_with(|character: char| character.is_ascii_hexdigit())
        {
            limit /= f64::from(self.shard_count.get());
            if self.partition_count.is_none() {
                limit *= f64::from(THROTTLED_PARTITION_COUNT)
                    / f64::from(self.count_throttled_partitions());
            }
        }
        (limit.round() as usize).max(1)
    }
}

/// A sliding window. A token bucket would admit up to twice the limit in the first second, which
/// is the second that matters after a cache loss.
#[derive(Default)]
pub(super) struct Throttle {
    admission_times: FxHashMap<(String, bool), VecDeque<Instant>>,
}

impl Throttle {
    /// Returns whether the request is within its partition's limit. Refused requests do not count.
    pub(super) fn admit_request(
        &mut self,
        settings: &Settings,
        partition: &str,
        operation: Operation,
        now: Instant,
    ) -> bool {
        let times =
            self.admission_times.entry((partition.to_owned(), operation.is_read())).or_default();
        while times.pop_front_if(|time| now - *time >= WINDOW).is_some() {}
        let is_admitted = times.len() < settings.get_limit(partition, operation);
        if is_admitted {
            times.push_back(now);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 10,000 requests to each of 256 hashed prefixes within one second.
    fn count_admissions(settings: &Settings, operation: Operation) -> usize {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        let keys: Vec<_> = (0..256).map(|prefix| format!("root/{prefix:02x}00/head")).collect();
        (keys.iter().cycle().take(256 * 10_000))
            .filter(|key| {
                throttle.admit_request(settings, &settings.get_partition(key), operation, now)
            })
            .count()
    }

    #[test]
    fn limits_depend_on_root_profile_node_count_and_shard_count() {
        let mut settings = Settings::default();
        assert_eq!(count_admissions(&settings, Operation::Get), 5500);
        settings.partition_root = "root/".to_owned();
        assert_eq!(count_admissions(&settings, Operation::Get), 256 * 5500);
        settings.profile = Profile::Throttled;
        assert_eq!(count_admissions(&settings, Operation::Get), 88_000);
        assert_eq!(count_admissions(&settings, Operation::Put), 56_000);
        settings.node_count = 30.try_into().unwrap();
        settings.shard_count = 2.try_into().unwrap();
        assert_eq!(count_admissions(&settings, Operation::Get), 4400);
        settings.profile = Profile::S3;
        for partition_count in [1, 3] {
            settings.partition_count = partition_count.try_into().ok();
            assert_eq!(count_admissions(&settings, Operation::Get) as u32, partition_count * 2750);
        }
    }

    #[test]
    fn shards_divide_the_throttled_partitions_without_raising_a_limit() {
        let mut settings = Settings { profile: Profile::Throttled, ..Settings::default() };
        settings.partition_root = "root/".to_owned();
        for (shard_count, partition_limit) in
            [(1, 5500), (4, 5500), (5, 4400), (16, 5500), (80, 1100)]
        {
            settings.shard_count = shard_count.try_into().unwrap();
            assert_eq!(settings.get_limit("0", Operation::Get), partition_limit);
            assert_eq!(count_admissions(&settings, Operation::Get) as u32 * shard_count, 88_000);
        }
    }

    #[test]
    fn window_slides_and_separates_reads_from_writes() {
        let (settings, mut throttle, start) =
            (Settings::default(), Throttle::default(), Instant::now());
        let mut admit_at = |operation, milliseconds| {
            let now = start + Duration::from_millis(milliseconds);
            throttle.admit_request(&settings, "ab", operation, now)
        };
        assert!((0..3500).all(|_| admit_at(Operation::Put, 500)));
        assert!(!admit_at(Operation::Delete, 1499));
        assert!(admit_at(Operation::Get, 1499));
        assert!(admit_at(Operation::Put, 1500));
    }
}
