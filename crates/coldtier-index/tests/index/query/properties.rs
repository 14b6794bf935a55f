//! Random requests on random segment layouts and deletions.

use coldtier_index::model::*;
use coldtier_index::query::{Condition, find_matches};
use rand::Rng;

use super::fixture::{Namespace, create_bm25, create_query, create_request, create_schema};
use super::fixture::{create_reader, create_text_query};
use super::generator::Generator;
use super::reference::{Reference, assert_results_match};

const SEED_COUNT: u64 = 40;

fn generate_documents(seed: u64) -> (Generator, Vec<Document>) {
    let id_type = [ScalarType::Uint, ScalarType::String, ScalarType::Uuid][seed as usize % 3];
    let mut generator = Generator::new(seed, create_schema(id_type), 30, 8);
    let count = [0, 1, 20, 150, 600][seed as usize % 5];
    let documents = (0..count).map(|number| generator.generate_document(number)).collect();
    (generator, documents)
}

#[test]
fn results_equal_a_linear_scan_in_every_layout() {
    for seed in 0..SEED_COUNT {
        let (mut generator, documents) = generate_documents(seed);
        let namespace = generator.generate_layout(&documents);
        let mut compacted = Namespace::new(generator.schema.clone());
        compacted.add_segment(&documents, &[], false);
        let reference = Reference { schema: &namespace.snapshot.schema, documents: &documents };
        for _ in 0..100 {
            let request = generator.generate_request();
            let actual = namespace.run_request(&request).0.unwrap();
            // This comparison has no tolerance: scores have the same bits in both layouts.
            assert_eq!(actual, compacted.run_request(&request).0.unwrap(), "{seed}: {request:?}");
            let expected = reference.execute_request(&request);
            assert_results_match(actual, expected, &format!("seed {seed}: {request:?}"));
        }
    }
}

#[test]
fn write_filters_and_conditions_equal_a_linear_scan() {
    for seed in 0..SEED_COUNT {
        let (mut generator, documents) = generate_documents(seed);
        let namespace = generator.generate_layout(&documents);
        let snapshot = &namespace.snapshot;
        let reference = Reference { schema: &snapshot.schema, documents: &documents };
        for _ in 0..50 {
            let filter = &generator.generate_filter(3);
            let expected = reference.evaluate_filter(filter);
            for (document, &expected) in documents.iter().zip(&expected).take(20) {
                let actual = Condition::compile(
                    &snapshot.schema,
                    filter,
                    &PatternPermit::assume_pool_thread(),
                )
                .and_then(|condition| condition.matches_document(&create_reader(), document, None));
                assert_eq!(actual, Ok(expected), "seed {seed}: {filter:?} on {document:?}");
            }
            let (mut actual_ids, _) = namespace.run_plan(|reader| async move {
                let matches = find_matches(snapshot, &reader, filter).await.unwrap();
                let mut ids = Vec::new();
                for (live, ordinals) in snapshot.segments.iter().zip(matches) {
                    let ordinals: Vec<_> = ordinals.iter().collect();
                    ids.extend(live.segment.read_ids(&reader, &ordinals).await.unwrap());
                }
                ids
            });
            let matches = documents.iter().zip(expected).filter(|(_, is_match)| *is_match);
            let mut expected_ids: Vec<_> = matches.map(|(row, _)| row.id.clone()).collect();
            actual_ids.sort();
            expected_ids.sort();
            assert_eq!(actual_ids, expected_ids, "seed {seed}: {filter:?}");
        }
    }
}

/// Scans bound a row as if it had the mean length, which these rows and parameters are far from.
#[test]
fn pruned_search_equals_exhaustive_scoring_for_extreme_lengths_and_weights() {
    for (k1, b) in [(1.2, 0.75), (0.0, 1.0), (3.0, 1.0), (1e6, 1.0), (0.01, 0.0)] {
        let mut generator = Generator::new(1, create_schema(ScalarType::Uint), 200, 12);
        generator.schema.attributes.retain(|name, _| name != "vector");
        let options =
            generator.schema.attributes.get_mut("text").unwrap().full_text.as_mut().unwrap();
        (options.k1, options.b) = (k1, b);
        let ids = ["text", "titles"].map(|name| generator.schema.attributes[name].id);
        let documents = Vec::from_iter((0..4000).map(|number| {
            let length = [1, 2, 10, 40, 300][number as usize % 5];
            let text = Value::String(generator.generate_text(length..=length));
            let titles = Value::Array(vec![Value::String(generator.generate_text(1..=9))]);
            Document { id: Id::Uint(number), attributes: vec![(ids[0], text), (ids[1], titles)] }
        }));
        let mut namespace = Namespace::new(generator.schema.clone());
        namespace.add_segment(&documents[100..], &documents[..100], true);
        for weight in [0.0, 1e-9, 0.5, 3.0, 1e9].repeat(6) {
            let titles =
                Score::Bm25("titles".into(), create_text_query(&generator.generate_text(1..=3)));
            let text = create_bm25(&generator.generate_text(1..=20));
            let score = Score::Sum(vec![text, Score::Product(weight, Box::new(titles))]);
            let zero = Score::Attribute("size".into());
            let rankings = [score.clone(), Score::Sum(vec![score, zero])].map(Ranking::Score);
            let queries = rankings.map(|ranking| create_query(ranking, None));
            let results = namespace.run_request(&create_request(queries.to_vec())).0.unwrap();
            assert_eq!(results[0], results[1], "k1 {k1}, b {b}: {:?}", queries[0]);
        }
    }
}

/// No row has `size`, so adding it changes no score but disables pruning.
#[test]
fn pruned_search_equals_exhaustive_scoring_over_several_windows() {
    let mut generator = Generator::new(0, create_schema(ScalarType::Uint), 3000, 12);
    generator.schema.attributes.retain(|name, _| name != "vector");
    let text_id = generator.schema.attributes["text"].id;
    let documents: Vec<_> = (0..150_000)
        .map(|number| Document {
            id: Id::Uint(number),
            attributes: vec![(text_id, Value::String(generator.generate_text(1..=12)))],
        })
        .collect();
    let mut namespace = Namespace::new(generator.schema.clone());
    namespace.add_segment(&documents[5000..], &documents[..5000], true);
    namespace.add_segment(&documents[..300], &[], true);
    for _ in 0..60 {
        let word_count = [1, 3, 9, 44][generator.random.random_range(0..4)];
        let score = create_bm25(&generator.generate_text(word_count..=word_count));
        let bound = Value::Uint(10_u64.pow(generator.random.random_range(1..7)));
        let filter = Filter::Attribute("id".into(), Predicate::Compare(Comparison::Lt, bound));
        let zero = Score::Attribute("size".into());
        let rankings = [score.clone(), Score::Sum(vec![score, zero])].map(Ranking::Score);
        let queries = rankings.map(|ranking| create_query(ranking, Some(filter.clone())));
        let results = namespace.run_request(&create_request(queries.to_vec())).0.unwrap();
        assert_eq!(results[0], results[1], "{:?}", queries[0]);
    }
}
