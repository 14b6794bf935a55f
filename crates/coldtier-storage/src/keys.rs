//! The layout of keys in the store.
//!
//! ```text
//! map/current                      the routing map
//! store/...                        bucket identity and the start-up probe
//! <slot>/<namespace>/head          the only mutable object of a namespace
//! <slot>/<namespace>/<name>        immutable objects
//! <slot>/!striped                  empty; precedes the first striped object of its slot
//! <slot>/!head-<hash>              the record that a namespace has had a head
//! <slot>/!branches-<hash>          the index of a namespace's branch references
//! <partition>m<index>/<key>        the members of the striped object <key>
//! x<shard>/<namespace>!<suffix>    markers for listing namespaces
//! x<shard>b<bucket>/...            markers whose shard is not in the bucket of their head
//! ```
//!
//! The store throttles by the first two characters of a key, and the first path component selects
//! the bucket, except for a member or a marker that names one. Namespace names contain neither `/` nor `!`.

use twox_hash::{XxHash3_64, XxHash3_128};

/// The number of routing slots.
pub const SLOT_COUNT: usize = 16_384;
/// The key of the routing map.
pub const MAP_KEY: &str = "map/current";
/// The object name of a namespace's head.
pub const HEAD_NAME: &str = "head";
/// The number of prefixes over which the listing markers are spread.
pub const MARKER_SHARD_COUNT: u16 = 16;
/// The number of stored objects, its members, over which a striped object is spread.
pub const MEMBER_COUNT: usize = 8;
/// The distance between the two-digit prefixes of consecutive members. A store divides keys into
/// ranges, so the members must span all 256 prefixes to lie in different ones.
const MEMBER_PREFIX_STRIDE: u8 = 31;

/// Sorts before every character of a namespace name, so markers list in namespace order.
const SEPARATOR: char = '!';

/// Returns the routing slot of `namespace`. The hash is part of the stored format.
pub fn compute_slot(namespace: &str) -> u16 {
    (XxHash3_64::oneshot(namespace.as_bytes()) % SLOT_COUNT as u64) as u16
}

/// Returns the prefix of all keys in `slot`, with its trailing slash. The low byte comes first, so
/// that consecutive slots lie in different throttle partitions.
pub fn get_slot_prefix(slot: u16) -> String {
    format!("{:04x}/", slot.swap_bytes())
}

/// Returns the key of the head of `namespace`.
pub fn get_head_key(namespace: &str) -> String {
    get_object_key(namespace, HEAD_NAME)
}

/// Returns the key of object `name` of `namespace`. An empty `name` gives the namespace's prefix.
pub fn get_object_key(namespace: &str, name: &str) -> String {
    let mut key = get_slot_prefix(compute_slot(namespace));
    // URL normalization would remove these two path components.
    if matches!(namespace, "." | "..") {
        key.push(SEPARATOR);
    }
    key.extend([namespace, "/", name]);
    key
}

/// Returns the namespace and name of a key from [`get_object_key`] or [`get_head_key`].
pub fn parse_object_key(key: &str) -> Option<(&str, &str)> {
    let (namespace, name) = key.split_once('/')?.1.split_once('/')?;
    let namespace = namespace.trim_start_matches(SEPARATOR);
    (get_object_key(namespace, name) == key).then_some((namespace, name))
}

/// Returns the stripe length of a striped object, whose name ends with `.s<stripe length>`. The
/// length must be a multiple of 4,096.
pub fn parse_stripe_length(key: &str) -> Option<u64> {
    key.rsplit_once('/')?.1.rsplit_once(".s")?.1.parse().ok()
}

/// Returns the digits in the name of the object `key` that seed its page checksums, if it has any.
pub fn parse_page_seed(key: &str) -> Option<&str> {
    let digits = key.rsplit_once('/')?.1.split_once("-5eed5eed5eed")?.1;
    digits.strip_prefix(['0', '1'])?.get(..8)
}

/// Reports whether the pages of the object `key` hold ciphertext.
pub fn is_encrypted_object(key: &str) -> bool {
    key.rsplit_once('/').is_some_and(|(_, name)| name.contains("-5eed5eed5eed1"))
}

/// Returns the key of the flag that the slot of `key` may have striped objects. It is never deleted.
pub fn get_striped_flag_key(key: &str) -> String {
    format!("{}/{SEPARATOR}striped", key.split_once('/').unwrap_or_default().0)
}

/// Returns the key of the record that `namespace` has had a head. It is never deleted.
pub fn get_head_record_key(namespace: &str) -> String {
    get_permanent_key(namespace, "head")
}

/// Returns the key of the index of the branch references of `namespace`. It is never deleted.
pub fn get_branch_index_key(namespace: &str) -> String {
    get_permanent_key(namespace, "branches")
}

/// Returns the key of the second record of the branches of `namespace`. It is never deleted.
pub fn get_holder_list_key(namespace: &str) -> String {
    get_permanent_key(namespace, "holders")
}

/// Returns the prefix of [`get_holder_list_key`] for the namespaces of `slot`.
pub fn get_holder_list_prefix(slot: u16) -> String {
    format!("{}{SEPARATOR}holders-", get_slot_prefix(slot))
}

/// Returns a key in the slot of `namespace`, but outside its prefix.
fn get_permanent_key(namespace: &str, kind: &str) -> String {
    let (prefix, hash) =
        (get_slot_prefix(compute_slot(namespace)), XxHash3_128::oneshot(namespace.as_bytes()));
    format!("{prefix}{SEPARATOR}{kind}-{hash:032x}")
}

/// Reports whether `key` is from [`get_head_record_key`], [`get_branch_index_key`] or
/// [`get_holder_list_key`].
pub fn is_permanent_key(key: &str) -> bool {
    key.contains("/!head-") || key.contains("/!branches-") || key.contains("/!holders-")
}

/// Returns the key of member `index` of the striped object `key`, or the prefix of such keys if `key`
/// is a prefix. The members of an object differ in their first character.
pub fn get_member_key(key: &str, index: usize) -> String {
    let partition = key.get(..2).and_then(|digits| u8::from_str_radix(digits, 16).ok());
    let partition = partition.unwrap_or(0).wrapping_add(index as u8 * MEMBER_PREFIX_STRIDE);
    format!("{partition:02x}m{index}/{key}")
}

/// Returns the arguments of [`get_member_key`].
pub fn parse_member_key(member_key: &str) -> Option<(&str, usize)> {
    let (component, key) = member_key.split_once('/')?;
    Some((key, component.get(2..)?.strip_prefix('m')?.parse().ok()?))
}

/// Returns the keys that the store has for the object `key` of `length` bytes.
pub fn list_stored_keys(key: &str, length: u64) -> Vec<String> {
    let Some(stripe_length) = parse_stripe_length(key) else { return vec![key.to_owned()] };
    let member_count = length.div_ceil(stripe_length).min(MEMBER_COUNT as u64) as usize;
    (0..member_count).map(|index| get_member_key(key, index)).collect()
}

/// Returns the key of a listing marker of `namespace`. An empty `suffix` gives the prefix of all
/// its markers.
pub fn get_marker_key(namespace: &str, suffix: &str) -> String {
    let prefix = get_marker_prefix(compute_slot(namespace) % MARKER_SHARD_COUNT);
    format!("{prefix}{namespace}{SEPARATOR}{suffix}")
}

/// Like [`get_marker_key`], but in the bucket `bucket_index` of `bucket_count`.
pub fn get_home_marker_key(
    namespace: &str,
    bucket_index: usize,
    bucket_count: usize,
    suffix: &str,
) -> String {
    let shard = usize::from(compute_slot(namespace)) % count_home_shards(bucket_count);
    format!("{}{namespace}{SEPARATOR}{suffix}", get_home_marker_prefix(shard, bucket_index))
}

/// Returns the shards of one bucket. All buckets together have at least [`MARKER_SHARD_COUNT`].
fn count_home_shards(bucket_count: usize) -> usize {
    usize::from(MARKER_SHARD_COUNT).div_ceil(bucket_count)
}

fn get_home_marker_prefix(shard: usize, bucket_index: usize) -> String {
    format!("x{shard:x}b{bucket_index}/")
}

/// Returns the bucket index of a key or prefix from [`get_home_marker_key`].
pub fn parse_marker_bucket(key: &str) -> Option<usize> {
    key.strip_prefix('x')?.split_once('/')?.0.get(1..)?.strip_prefix('b')?.parse().ok()
}

/// Returns each prefix of the markers in a store of `bucket_count` buckets, with its trailing slash.
pub fn get_marker_prefixes(bucket_count: usize) -> Vec<String> {
    let mut prefixes = Vec::from_iter((0..MARKER_SHARD_COUNT).map(get_marker_prefix));
    for bucket_index in (0..bucket_count).filter(|_| bucket_count > 1) {
        let shards = 0..count_home_shards(bucket_count);
        prefixes.extend(shards.map(|shard| get_home_marker_prefix(shard, bucket_index)));
    }
    prefixes
}

/// Returns the namespace and suffix of a key from [`get_marker_key`] or [`get_home_marker_key`].
pub fn parse_marker_key(key: &str) -> Option<(&str, &str)> {
    let (namespace, suffix) = key.split_once('/')?.1.split_once(SEPARATOR)?;
    (get_marker_key(namespace, suffix) == key || parse_marker_bucket(key).is_some())
        .then_some((namespace, suffix))
}

/// Returns the prefix of all markers in `shard`, with its trailing slash.
pub fn get_marker_prefix(shard: u16) -> String {
    format!("x{shard:x}/")
}
