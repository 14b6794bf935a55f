use std::collections::BTreeSet;
use std::sync::Arc;

use coldtier_bench::corpus::{
    Corpus, DirectorySource, QueryKind, Source, SyntheticSource, export_source,
};
use coldtier_bench::model::Ranking;
use coldtier_bench::oracle::{compute_cosine_distance, tokenize_code};
use coldtier_bench::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use coldtier_bench::random::Random;
use coldtier_bench::statistics::compute_mean;
use coldtier_storage::keys::compute_slot;
use indicatif::ProgressBar;

use crate::{open_corpus, parse_arguments};

fn count_distinct_tokens(text: &str) -> f64 {
    BTreeSet::from_iter(tokenize_code(text)).len() as f64
}

#[test]
fn row_depends_only_on_seed_index_and_revision() {
    let documents = SyntheticSource::new(1, 500).generate_documents(0..500);
    assert_eq!(SyntheticSource::new(1, 500).generate_document(321, 0), documents[321]);
    assert_ne!(SyntheticSource::new(2, 500).generate_document(321, 0).text, documents[321].text);
    let revised = SyntheticSource::new(1, 500).generate_document(321, 7);
    assert_eq!(revised.path, documents[321].path);
    assert_ne!((revised.id, revised.text), (documents[321].id, documents[321].text.clone()));
}

/// A change to the generator makes stored corpora and published figures obsolete.
#[test]
fn generator_output_is_stable() {
    let document = SyntheticSource::new(1, 50_000).generate_document(12_345, 0);
    let text_hash = twox_hash::XxHash3_64::oneshot(document.text.as_bytes());
    let fingerprint = format!("{} {text_hash:x} {:.3?}", document.path, &document.vector[..3]);
    assert_eq!(
        fingerprint,
        "niwor/raking/bepi/kigind/notir/pomo122.ts b9535ffaf00c8fd5 [0.010, 0.004, 0.029]"
    );
}

#[test]
fn file_rows_are_exactly_the_rows_with_its_path() {
    for row_count in [1, 19, 21, 5000] {
        let source = SyntheticSource::new(3, row_count);
        let documents = source.generate_documents(0..row_count);
        let (mut paths, mut start) = (BTreeSet::new(), 0);
        for file in documents.chunk_by(|a, b| a.path == b.path) {
            let rows = start..start + file.len();
            assert!(rows.len() <= 20 && paths.insert(&file[0].path));
            assert!(rows.clone().all(|row_index| source.get_file_rows(row_index) == rows));
            start = rows.end;
        }
    }
}

#[test]
fn text_has_the_statistics_of_real_code() {
    let source = SyntheticSource::new(4, 50_000);
    let texts: Vec<_> =
        (0..2000).map(|index| source.generate_document(index * 25, 0).text).collect();
    let prose = (0..500).map(|seed| source.generate_query(QueryKind::Prose, seed).text);
    assert!((compute_mean(texts.iter().map(|text| text.len() as f64)) - 512.0).abs() < 5.0);
    assert!(
        (compute_mean(texts.iter().map(|text| count_distinct_tokens(text))) - 43.0).abs() < 1.5
    );
    assert!((compute_mean(prose.map(|text| count_distinct_tokens(&text))) - 9.0).abs() < 0.5);
}

#[test]
fn corpus_shapes_have_their_totals() {
    let scaled = open_corpus("--corpus scaled");
    let count_sizes = |range: std::ops::Range<u32>| {
        scaled.get_row_counts().iter().filter(|size| range.contains(size)).count()
    };
    assert_eq!(scaled.count_shard_rows(), 200_000_000);
    assert_eq!(count_sizes(1..u32::MAX), 2_000_000);
    assert_eq!((count_sizes(30_000..80_000), count_sizes(1_000_000..u32::MAX)), (800, 10));
    assert_eq!(open_corpus("--corpus production").count_shard_rows(), 10_000_000);
}

#[test]
fn shards_partition_the_corpus() {
    let open_shard = |index| open_corpus(&format!("--namespaces 10 --shard {index}/3"));
    let mut indexes: Vec<_> = (0..3).flat_map(|i| open_shard(i).get_shard_namespaces()).collect();
    indexes.sort_unstable();
    assert_eq!(indexes, Vec::from_iter(0..10));
}

#[test]
fn invalid_corpus_options_are_refused() {
    for options in ["--shard 3/3", "--rows 0", "--scale 0.1", "--corpus scaled --rows 10"] {
        let corpus = parse_arguments(options).map(|arguments| Corpus::open(&arguments, 1));
        assert!(!matches!(corpus, Ok(Ok(_))), "{options}");
    }
}

#[test]
fn exported_directory_reads_back_and_a_truncated_one_is_refused() {
    let (directory, source) = (tempfile::tempdir().unwrap(), SyntheticSource::new(5, 300));
    export_source(&source, directory.path(), &ProgressBar::hidden()).unwrap();
    let mut documents = DirectorySource::open(directory.path()).unwrap().generate_documents(0..300);
    documents.sort_by_key(|document| document.id);
    assert_eq!(documents, source.generate_documents(0..300));

    let file = std::fs::File::options().write(true).open(directory.path().join("vectors.npy"));
    file.unwrap().set_len(1000).unwrap();
    let error = DirectorySource::open(directory.path()).err().unwrap();
    assert!(format!("{error:#}").contains("vectors.npy: shape (300, 768)"), "{error:#}");
}

#[test]
fn filters_have_their_selectivity_and_opposing_ones_are_far() {
    let source = Arc::new(SyntheticSource::new(6, 20_000));
    let (documents, catalog) = (source.generate_documents(0..20_000), PathCatalog::new(source));
    let arguments: QueryArgs = parse_arguments("").unwrap();
    let measure_distance = |search, expected_share: f64| {
        compute_mean((0..10).map(|seed| {
            let class = QueryClass { search, kind: QueryKind::Code };
            let query = arguments.generate_query(class, &catalog, &mut Random::new(seed, 0));
            let Ranking::Vector(vector) = query.ranking else { panic!() };
            let filter = query.filter.unwrap();
            let matches: Vec<_> = documents.iter().filter(|d| filter.matches_document(d)).collect();
            let ratio = matches.len() as f64 / documents.len() as f64 / expected_share;
            assert!((0.8..=1.25).contains(&ratio), "{search}: ratio {ratio}");
            compute_mean(matches.iter().map(|row| compute_cosine_distance(&vector, &row.vector)))
        }))
    };
    measure_distance(Search::FilteredHundredthPercent, 0.0001);
    measure_distance(Search::Filtered50Percent, 0.5);
    measure_distance(Search::Filtered99Percent, 0.99);
    let random_distance = measure_distance(Search::Filtered1Percent, 0.01);
    let opposing_distance = measure_distance(Search::Opposing1Percent, 0.01);
    assert!(opposing_distance > random_distance, "{opposing_distance} vs {random_distance}");
}

#[test]
fn skewed_fleet_has_sigma_2_4_and_sizes_up_to_10_million_rows() {
    let corpus = open_corpus("--corpus skewed-fleet --namespaces 200000");
    assert_eq!(corpus.get_row_counts().iter().max(), Some(&10_000_000));
    let sizes = corpus.get_row_counts().iter().copied().map(f64::from);
    assert!((compute_mean(sizes.clone()) - 50_000.0).abs() < 5000.0);
    let log_mean = compute_mean(sizes.clone().map(f64::ln));
    let sigma = compute_mean(sizes.map(|size| (size.ln() - log_mean).powi(2))).sqrt();
    assert!((sigma - 2.4).abs() < 0.05, "sigma is {sigma}");
}

#[test]
fn first_namespace_of_a_fleet_has_no_copies_with_first_rows() {
    for shape in ["fleet", "skewed-fleet"] {
        let corpus = open_corpus(&format!("--corpus {shape} --first-rows 20000000"));
        assert_eq!(corpus.get_row_counts()[0], 20_000_000);
        assert!(!corpus.is_copy(0) && corpus.is_copy(1));
        assert!((1..corpus.get_row_counts().len()).all(|index| corpus.get_source_index(index) > 0));
    }
}

#[test]
fn fleet_corpus_repeats_log_normal_sources() {
    let corpus = open_corpus("--corpus fleet");
    let sizes = corpus.get_row_counts().iter().copied().map(f64::from);
    assert_eq!(sizes.len(), 3 * 2667);
    assert!((compute_mean(sizes.clone()) - 50_000.0).abs() < 100.0);
    let log_mean = compute_mean(sizes.clone().map(f64::ln));
    let sigma = compute_mean(sizes.map(|size| (size.ln() - log_mean).powi(2))).sqrt();
    assert!((sigma - 1.0).abs() < 0.02, "sigma is {sigma}");
    let generate_row = |index| corpus.get_source(index).generate_document(0, 0);
    assert_eq!(generate_row(5), generate_row(5 + corpus.get_source_count()));
    assert_ne!(generate_row(5), generate_row(6));
}

#[test]
fn single_owner_gives_distinct_names_in_one_slot() {
    let corpus = open_corpus("--namespaces 3 --single-owner");
    let names = BTreeSet::from_iter((0..3).map(|index| corpus.get_name(index)));
    let slots = BTreeSet::from_iter(names.iter().map(|name| compute_slot(name)));
    assert_eq!((names.len(), slots.len()), (3, 1));
}

#[test]
fn first_rows_changes_one_size_and_the_names() {
    let corpus = open_corpus("--namespaces 3 --rows 10 --first-rows 500");
    assert_eq!(corpus.get_row_counts(), [500, 10, 10]);
    assert_ne!(corpus.get_name(0), open_corpus("--namespaces 3 --rows 10").get_name(0));
}
