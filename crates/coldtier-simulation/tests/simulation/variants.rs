//! The quick sets of seeds with encryption and with pages of restore points.

use std::collections::BTreeMap;
use std::ops::Range;

use coldtier_simulation::{Report, run_encrypted_seed, run_paged_seed, run_workload};

/// Checks `seeds` of the `workload` that `option` selects, and that each of `events` occurs over 10 times.
fn check_seeds(workload: fn(u64) -> Report, option: &str, seeds: Range<u64>, events: &[&str]) {
    let mut event_counts = BTreeMap::<_, u64>::new();
    run_workload(workload, seeds, 2, |Report { seed, violation, event_counts: counts, .. }| {
        assert_eq!(violation, None, "cargo run -p coldtier-simulation -- {option} --seed {seed}");
        counts
            .into_iter()
            .for_each(|(name, count)| *event_counts.entry(name).or_default() += count);
        true
    });
    for name in events {
        assert!(event_counts.get(name) > Some(&10), "{name}: {event_counts:?}");
    }
}

#[test]
fn encrypted_seeds_keep_every_guarantee() {
    let events = ["acknowledged writes", "answered reads", "key service faults", "copied heads"];
    check_seeds(run_encrypted_seed, "--encrypted", 0..40, &events);
}

#[test]
fn paged_seeds_keep_every_guarantee() {
    let events = ["acknowledged writes", "final reads of paged restore points"];
    check_seeds(run_paged_seed, "--paged", 0..6, &events);
}

/// Keys and nonces do not follow from the seed.
#[test]
fn encrypted_seed_replays_exactly() {
    for seed in 1000..1004 {
        assert_eq!(run_encrypted_seed(seed), run_encrypted_seed(seed));
    }
}
