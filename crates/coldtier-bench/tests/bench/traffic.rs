use std::collections::BTreeSet;

use coldtier_bench::random::Random;
use coldtier_bench::traffic::Popularity;

use crate::open_corpus;

#[test]
fn scaled_traffic_covers_the_active_share_and_visits_other_namespaces_once() {
    let corpus = open_corpus("--corpus scaled --scale 0.05");
    let (mut popularity, mut random) = (Popularity::new(&corpus, 1.0), Random::new(0, 0));
    let events: Vec<_> =
        (0..100_000).map(|_| popularity.sample_namespace(&mut random).unwrap()).collect();
    let active_namespaces = popularity.get_active_namespaces();
    assert_eq!(active_namespaces.len(), 2000);

    let large_count =
        events.iter().filter(|&&index| corpus.get_row_counts()[index] > 10_000).count();
    assert!((29_000..31_000).contains(&large_count), "{large_count}");
    let untouched = events.iter().filter(|index| active_namespaces.binary_search(index).is_err());
    assert!((900..1100).contains(&untouched.clone().count()));
    assert_eq!(BTreeSet::from_iter(untouched.clone()).len(), untouched.count());
}

#[test]
fn shard_shares_add_up_and_each_shard_uses_only_its_namespaces() {
    let measure_share = |shard_index| {
        let corpus = open_corpus(&format!("--corpus scaled --scale 0.01 --shard {shard_index}/4"));
        let (mut popularity, mut random) = (Popularity::new(&corpus, 1.0), Random::new(0, 0));
        assert!(
            (0..1000).all(|_| popularity.sample_namespace(&mut random).unwrap() % 4 == shard_index)
        );
        popularity.get_shard_share()
    };
    assert!(((0..4).map(measure_share).sum::<f64>() - 1.0).abs() < 1e-9);
}

#[test]
fn zipf_exponent_sets_the_share_of_first_events() {
    let corpus = open_corpus("--corpus fleet");
    let count_distinct = |exponent| {
        let (mut popularity, mut random) = (Popularity::new(&corpus, exponent), Random::new(0, 0));
        BTreeSet::from_iter((0..12_000).map(|_| popularity.sample_namespace(&mut random))).len()
    };
    // The expected counts are the sums of 1 - exp(-12,000 * share) over 8,001 namespaces.
    assert!((2850..3050).contains(&count_distinct(1.0)), "{}", count_distinct(1.0));
    assert!((6100..6330).contains(&count_distinct(0.0)), "{}", count_distinct(0.0));
}
