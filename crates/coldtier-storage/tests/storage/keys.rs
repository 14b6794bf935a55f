use std::collections::BTreeMap;

use coldtier_storage::keys::*;

#[test]
fn keys_round_trip_and_stay_inside_their_prefix() {
    for namespace in [".", "..", "...", "a", "head", "a.b-c_D"] {
        let key = get_object_key(namespace, "7-abc");
        assert_eq!(parse_object_key(&key), Some((namespace, "7-abc")));
        assert!(key.starts_with(&get_slot_prefix(compute_slot(namespace))));
        assert!(key.split('/').all(|component| !matches!(component, "" | "." | "..")));
        let marker = get_marker_key(namespace, "1");
        assert_eq!(parse_marker_key(&marker), Some((namespace, "1")));
        assert!(get_marker_prefixes(1).iter().any(|prefix| marker.starts_with(prefix)));
        assert_eq!((parse_object_key(&marker), parse_marker_key(&key)), (None, None));
    }
    assert_eq!(parse_object_key(MAP_KEY), None);
}

#[test]
fn slots_spread_evenly_over_partitions() {
    let mut slot_counts = BTreeMap::new();
    for slot in 0..SLOT_COUNT as u16 {
        *slot_counts.entry(get_slot_prefix(slot)[..2].to_owned()).or_insert(0) += 1;
    }
    assert_eq!(slot_counts.into_values().collect::<Vec<_>>(), [64; 256]);
}

#[test]
fn key_format_is_stable() {
    assert_eq!(get_head_key("a"), "1f0e/a/head");
}
