//! The quick set of seeds of the life cycle workload.

use std::collections::BTreeMap;
use std::ops::Range;

use coldtier_simulation::{run_lifecycle_seed, run_workload};

/// Returns the number of events of each kind.
fn check_seeds(seeds: Range<u64>) -> BTreeMap<&'static str, u64> {
    let (mut event_counts, mut failure) = (BTreeMap::new(), None);
    run_workload(run_lifecycle_seed, seeds, 2, |report| {
        for (name, count) in report.event_counts {
            *event_counts.entry(name).or_default() += count;
        }
        failure = failure.take().or(report.violation.map(|violation| (report.seed, violation)));
        failure.is_none()
    });
    if let Some((seed, violation)) = failure {
        panic!("cargo run -p coldtier-simulation -- --lifecycle --seed {seed}: {violation}");
    }
    event_counts
}

#[test]
fn lifecycle_seeds_keep_every_guarantee() {
    let event_counts = check_seeds(0..80);
    for name in [
        "branches",
        "restores",
        "restored branches",
        "undone deletions",
        "key rotations",
        "purges",
        "object deletions",
        "rollbacks",
        "remedies of rollbacks",
        "corrupt heads",
        "restored heads",
        "promotions",
        "crashes",
        "deploys",
    ] {
        assert!(event_counts[name] > 5, "{event_counts:?}");
    }
    assert!(event_counts["repairs"] > 0, "{event_counts:?}");
}

#[test]
fn lifecycle_seed_replays_exactly() {
    for seed in 1000..1006 {
        assert_eq!(run_lifecycle_seed(seed), run_lifecycle_seed(seed));
    }
}
