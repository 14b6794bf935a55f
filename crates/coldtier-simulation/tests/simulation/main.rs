//! The quick set of seeds, and the determinism of a run.

mod lifecycle;
mod variants;

use std::collections::BTreeMap;

use coldtier_simulation::{run_seed, run_seeds};

#[test]
fn quick_seeds_keep_every_guarantee() {
    let mut event_counts = BTreeMap::<_, u64>::new();
    run_seeds(0..400, 2, |report| {
        let seed = report.seed;
        assert_eq!(report.violation, None, "cargo run -p coldtier-simulation -- --seed {seed}");
        for (name, count) in report.event_counts {
            *event_counts.entry(name).or_default() += count;
        }
        true
    });
    // The load alone fails 1 probe in 600. A slowdown by the outage of a bucket would fail more.
    assert!(event_counts.get("probes without other writers") <= Some(&1), "{event_counts:?}");
    // A run without traffic or faults would pass too.
    for name in ["acknowledged writes", "answered reads", "object deletions", "map swaps"] {
        assert!(event_counts[name] > 1000, "{event_counts:?}");
    }
    for name in [
        "abandoned writes",
        "stuck writes",
        "unknown outcomes",
        "crashes",
        "pauses",
        "partitions",
        "drains",
        "clock steps",
        "late deliveries",
        "repeated challenges",
        "repeated polls",
        "restores",
        "reads of restore points",
        "copied heads",
        "backup deletions",
        "promotions",
        "epoch skips",
        "bucket incidents",
        "mirror swaps",
        "slow nodes",
        "zone losses",
        "slot exchanges",
        "maps with slow members",
        "maps with busy slots",
        "scattered queries",
        "described units",
        "delegated writes",
        "retried tasks",
        "head swaps with several stripes",
        "head swaps with checkpoint pages",
        "head swaps with a deletion object",
    ] {
        assert!(event_counts[name] > 50, "{event_counts:?}");
    }
    for name in [
        "restored branches",
        "restores from the backup",
        "copied heads of branches",
        "stability checks",
        "format upgrades",
        "reads during rebuilds",
        "hedged tasks",
    ] {
        assert!(event_counts[name] > 10, "{event_counts:?}");
    }
}

#[test]
fn regression_seeds_keep_every_guarantee() {
    for (seed, fault) in [
        (44_164, "a late proof replaces the incarnation that a member signs with"),
        (49_707, "another node's refusal answers an attempt that has applied"),
        (94_784, "a delayed challenge makes the newer write look older"),
        (97_562, "branches make collection outlast its timeout"),
    ] {
        assert_eq!(run_seed(seed).violation, None, "seed {seed}: {fault}");
    }
}

#[test]
fn seed_replays_exactly_on_another_thread() {
    let mut reports = Vec::new();
    run_seeds(1000..1030, 1, |report| {
        reports.push(report);
        true
    });
    assert!(reports.windows(2).all(|pair| pair[0].digest != pair[1].digest));
    for report in reports.into_iter().rev() {
        assert_eq!(run_seed(report.seed), report);
    }
}
