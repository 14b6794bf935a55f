//! The layout of keys in the store.
//!
//! ```text
//! map/current                      the routing map
//! store/...                        bucket identity and the start-up probe
//! <slot>/<namespace>/head          the only mutable object of a namespace
//! <slot>/<namespace>/<name>        immutable objects
//! x<shard>/<namespace>!<suffix>    empty markers for listing namespaces
//! ```
//!
//! The store throttles by the first two characters of a key, and the first path component selects
//! the bucket. Namespace names contain neither `/` nor `!`.

use xxhash_rust::xxh3::xxh3_64;

/// The number of routing slots.
pub const SLOT_COUNT: usize = 16_384;
/// The key of the routing map.
pub const MAP_KEY: &str = "map/current";
/// The object name of a namespace's head.
pub const HEAD_NAME: &str = "head";
/// The number of prefixes over which the listing markers are spread.
pub const MARKER_SHARD_COUNT: u16 = 16;

/// Sorts before every character of a namespace name, so markers list in namespace order.
const SEPARATOR: char = '!';

/// Returns the routing slot of `namespace`. The hash is part of the stored format.
pub fn compute_slot(namespace: &str) -> u16 {
    (xxh3_64(namespace.as_bytes()) % SLOT_COUNT as u64) as u16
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

/// Returns the key of a listing marker of `namespace`. An empty `suffix` gives the prefix of all
/// its markers.
pub fn get_marker_key(namespace: &str, suffix: &str) -> String {
    let prefix = get_marker_prefix(compute_slot(namespace) % MARKER_SHARD_COUNT);
    format!("{prefix}{namespace}{SEPARATOR}{suffix}")
}

/// Returns the prefix of each marker shard, with its trailing slash.
pub fn get_marker_prefixes() -> Vec<String> {
    (0..MARKER_SHARD_COUNT).map(get_marker_prefix).collect()
}

/// Returns the namespace and suffix of a key from [`get_marker_key`].
pub fn parse_marker_key(key: &str) -> Option<(&str, &str)> {
    let (namespace, suffix) = key.split_once('/')?.1.split_once(SEPARATOR)?;
    (get_marker_key(namespace, suffix) == key).then_some((namespace, suffix))
}

/// Returns the prefix of all markers in `shard`, with its trailing slash.
pub fn get_marker_prefix(shard: u16) -> String {
    format!("x{shard:x}/")
}
