//! Storage rounds of cold queries on 50,000 rows, after the head.

use std::sync::LazyLock;

use coldtier_index::model::*;
use coldtier_index::plan::Round;
use coldtier_index::query::QueryResult;

use super::fixture::*;
use super::generator::Generator;
use super::reference::{Reference, assert_results_match};
use super::units::run_partitioned;

fn create_generator(seed: u64) -> Generator {
    Generator::new(seed, create_schema(ScalarType::String), 20_000, 80)
}

/// The same rows in one segment, and in three segments that are too large to be read whole, a
/// small one and two in the tail. Rows `0..500` are in the second layout twice, once deleted.
static NAMESPACES: LazyLock<[Namespace; 2]> = LazyLock::new(|| {
    let mut generator = create_generator(0);
    let documents: Vec<_> = (0..50_000).map(|n| generator.generate_document(n)).collect();
    let [mut settled, mut edited] = [(); 2].map(|()| Namespace::new(generator.schema.clone()));
    settled.add_segment(&documents, &[], false);
    edited.add_segment(&documents[35_000..], &documents[..500], false);
    for range in [18_000..35_000, 1000..18_000, 50..1000, 10..50, 0..10] {
        edited.add_segment(&documents[range.clone()], &[], range.end <= 50);
    }
    [settled, edited]
});

fn add_attributes(query: RowQuery) -> RowQuery {
    RowQuery { projection: Projection::Include(vec!["path".into(), "text".into()]), ..query }
}

/// Many rows have the same distance from a query of integers, and such ties take a further round.
fn generate_untied_ranking(generator: &mut Generator) -> Ranking {
    let mut query = generator.generate_vector_query();
    query
        .vector
        .iter_mut()
        .zip(100u8..)
        .for_each(|(value, index)| *value += f32::from(index).recip());
    Ranking::ApproximateNearest(query)
}

fn list_filters() -> Vec<Option<Filter>> {
    let conjunction = Filter::And(vec![
        create_filter("size", Predicate::Compare(Comparison::Lt, Value::Int(2))),
        Filter::Not(create_filter("tags", Predicate::In(vec![Value::String("a".into())])).into()),
        create_filter("text", Predicate::ContainsAnyToken(create_text_query("w2 w30 w400"))),
        create_filter("path", Predicate::Regex("rs$".into())),
    ]);
    vec![None, Some(create_glob("src/**")), Some(conjunction)]
}

fn list_non_vector_rankings(generator: &mut Generator) -> Vec<Ranking> {
    let texts = [1, 9, 200].map(|count| generator.generate_text(count..=count));
    let mut scores = texts.map(|text| create_bm25(&text)).to_vec();
    scores.push(Score::Max(scores.clone()));
    scores.push(Score::Sum(vec![create_bm25("w9"), Score::Attribute("weight".into())]));
    scores.push(Score::Filter(create_glob("*.rs")));
    let orderings = ["id", "path"].map(create_ordering);
    scores.into_iter().map(Ranking::Score).chain(orderings).collect()
}

#[track_caller]
fn assert_round_count(request: &QueryRequest, expected: usize) {
    for namespace in NAMESPACES.iter() {
        let (results, rounds) = namespace.run_request(request);
        assert_ne!(results.unwrap()[0], QueryResult::Rows(Vec::new()), "{request:?}");
        let segment_count = namespace.snapshot.segments.len();
        let partition = Vec::from_iter((0..segment_count).map(|index| vec![index]));
        let (_, round_count) = run_partitioned(namespace, request, &partition);
        assert!(
            round_count <= expected,
            "{round_count} rounds, {segment_count} units: {request:?}"
        );
        assert!(
            rounds.len() <= expected,
            "{} rounds, {segment_count} segments: {request:?}",
            rounds.len()
        );
    }
}

#[test]
fn keyword_and_filter_queries_take_one_round_for_ids_and_two_for_attributes() {
    for ranking in list_non_vector_rankings(&mut create_generator(1)) {
        for filter in list_filters() {
            let query = create_query(ranking.clone(), filter);
            let limit_per_key = Some(LimitPerKey { attributes: vec!["path".into()], limit: 1 });
            for query in [RowQuery { limit_per_key, ..query.clone() }, query] {
                assert_round_count(&create_request(vec![query.clone()]), 1);
                assert_round_count(&create_request(vec![add_attributes(query)]), 2);
            }
        }
    }
}

#[test]
fn vector_queries_with_tied_distances_take_three_rounds() {
    let mut generator = create_generator(2);
    for filter in list_filters() {
        let nearest = Ranking::ApproximateNearest(generator.generate_vector_query());
        let query = create_query(nearest, filter);
        for query in [add_attributes(query.clone()), query] {
            assert_round_count(&create_request(vec![query]), 3);
        }
    }
}

#[test]
fn vector_and_hybrid_queries_take_two_rounds() {
    let mut generator = create_generator(2);
    for filter in list_filters() {
        let nearest = generate_untied_ranking(&mut generator);
        let mut vector_query = create_query(nearest, filter.clone());
        assert_round_count(&create_request(vec![vector_query.clone()]), 2);
        vector_query.computed_attributes =
            vec![("bm25".into(), ComputedAttribute::Score(create_bm25("w5 w77")))];
        assert_round_count(&create_request(vec![add_attributes(vector_query.clone())]), 2);

        let mut queries = vec![add_attributes(vector_query)];
        for ranking in list_non_vector_rankings(&mut generator) {
            queries.push(RowQuery { limit: 100, ..create_query(ranking, filter.clone()) });
            let weights = vec![1.0; queries.len()];
            let fusion = RankFusion { rank_constant: 60.0, weights, limit: Some(10), offset: 0 };
            let request = create_request(queries.clone());
            assert_round_count(&request, 2);
            assert_round_count(&QueryRequest { fusion: Some(fusion), ..request }, 2);
        }
    }
}

#[test]
fn fusion_skips_the_keyword_rows_that_it_must_discard() {
    let mut generator = create_generator(6);
    let count_row_reads = |request: &QueryRequest| {
        let (_, rounds) = NAMESPACES[0].run_request(request);
        assert_eq!(rounds.len(), 2, "{request:?}");
        rounds[1].values().map(Vec::len).sum::<usize>()
    };
    // The pages are disjoint without a filter, and overlap more the fewer rows match.
    let filters = ["w9000", "w3000", "w900"]
        .map(|token| create_filter("text", Predicate::ContainsAnyToken(create_text_query(token))));
    for filter in filters.into_iter().map(Some).chain([None]) {
        for (keyword_weight, expected_count) in [(1.0, 5), (0.5, 0), (0.95, 3), (2.0, 10)] {
            let nearest = generate_untied_ranking(&mut generator);
            let queries = [nearest, Ranking::Score(create_bm25("w1 w2 w3 w50"))]
                .map(|ranking| add_attributes(create_query(ranking, filter.clone())));
            let vector_count = count_row_reads(&create_request(queries[..1].to_vec()));
            let weights = vec![1.0, keyword_weight];
            let fusion = Some(RankFusion { rank_constant: 60.0, weights, limit: None, offset: 0 });
            let count =
                count_row_reads(&QueryRequest { fusion, ..create_request(queries.to_vec()) });
            assert!(filter.is_some() || count <= vector_count + expected_count, "{count} rows");
        }
    }
}

#[test]
fn vector_query_with_a_limit_per_key_takes_two_rounds_when_keys_are_diverse() {
    let nearest = generate_untied_ranking(&mut create_generator(5));
    let limit_per_key = Some(LimitPerKey { attributes: vec!["path".into()], limit: 1 });
    let query = RowQuery { limit_per_key, ..add_attributes(create_query(nearest, None)) };
    assert_round_count(&create_request(vec![query]), 2);
}

/// A known issue: the search deepens to 10,000 neighbors before it excludes the rows of full keys.
#[test]
#[should_panic(expected = " rounds, ")]
fn vector_query_with_a_limit_per_key_takes_three_rounds_when_keys_are_few() {
    let nearest = generate_untied_ranking(&mut create_generator(5));
    let limit_per_key = Some(LimitPerKey { attributes: vec!["public".into()], limit: 1 });
    let query = RowQuery { limit_per_key, ..create_query(nearest, None) };
    assert_round_count(&create_request(vec![query]), 3);
}

#[test]
fn token_sequence_with_few_candidates_adds_one_round() {
    let predicate = Predicate::ContainsTokenSequence(create_text_query("w2500 w1"));
    let query =
        create_query(Ranking::Score(create_bm25("w5")), Some(create_filter("text", predicate)));
    assert_round_count(&create_request(vec![query.clone()]), 2);
    // The matches were verified, so their rows need no further round.
    assert_round_count(&create_request(vec![add_attributes(query)]), 2);
}

#[test]
fn ranking_verifies_only_the_best_candidates_of_a_common_sequence() {
    let [settled, edited] = &*NAMESPACES;
    let reference = Reference { schema: &settled.snapshot.schema, documents: &settled.documents };
    let count_read_ranges = |text, sequence, limit, round_count| {
        let predicate = Predicate::ContainsTokenSequence(create_text_query(sequence));
        let filter = Some(create_filter("text", predicate));
        let query = RowQuery { limit, ..create_query(Ranking::Score(create_bm25(text)), filter) };
        let request = create_request(vec![query]);
        let (actual, rounds) = edited.run_request(&request);
        assert_results_match(actual.unwrap(), reference.execute_request(&request), sequence);
        assert_eq!(rounds.len(), round_count, "{sequence:?}");
        rounds[1..].iter().flat_map(Round::values).map(Vec::len).sum::<usize>()
    };
    // Almost no candidate has this sequence, so all of them are verified.
    let exhaustive_count = count_read_ranges("w5 w9", "w1 w2 w1 w2 w1", 1, 3);
    assert!(count_read_ranges("w5 w9", "w1 w2", 1, 2) < exhaustive_count / 2);
    assert!(count_read_ranges("w9000", "w1 w2", 10, 1) < exhaustive_count / 2);
    // The first attempt finds too few matches.
    count_read_ranges("w5", "w100 w1", 10, 3);
    // About 1,500 rows have both tokens.
    assert!(count_read_ranges("w5", "w100 w1", 10, 3) < 800);
}

/// A known issue: the postings have no positions, so the rows with the tokens of a phrase are read.
#[test]
#[should_panic(expected = "counting a phrase reads")]
fn count_of_a_frequent_phrase_is_within_the_byte_budget() {
    // The budget at 50,000 rows.
    const BYTE_COUNT_MAX: f64 = 1.5e6;
    let mut generator = create_generator(8);
    let mut namespace = Namespace::new(generator.schema.clone());
    let create_row = |id| {
        let text = Value::String(generator.generate_text(100..=100));
        create_document(&generator.schema, Id::String(format!("doc-{id}")), vec![("text", text)])
    };
    namespace.add_segment(&Vec::from_iter((0..50_000).map(create_row)), &[], false);
    let count_read_bytes = |predicate| {
        let query = AggregateQuery {
            aggregates: vec![("count".into(), Aggregate::Count)],
            filter: Some(create_filter("text", predicate)),
            group_by: Vec::new(),
            limit: 10,
        };
        let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
        let (results, rounds) = namespace.run_request(&request);
        results.unwrap();
        namespace.compute_read_share(&rounds)
            * namespace.snapshot.segments[0].segment.get_data_length() as f64
    };
    let words = create_text_query("w1 w2 w3");
    assert!(count_read_bytes(Predicate::ContainsAllTokens(words.clone())) <= BYTE_COUNT_MAX);
    let byte_count = count_read_bytes(Predicate::ContainsTokenSequence(words));
    assert!(byte_count <= BYTE_COUNT_MAX, "counting a phrase reads {byte_count} bytes");
}

/// A known issue: exact BM25 needs each token's postings in every segment, and in large ones each is a GET.
#[test]
#[should_panic(expected = "six segments take")]
fn keyword_query_of_six_segments_is_within_the_request_budget() {
    // The budget at 5M rows.
    const REQUEST_COUNT_MAX: usize = 96;
    let mut scattered = Namespace::new(NAMESPACES[0].snapshot.schema.as_ref().clone());
    for documents in NAMESPACES[0].documents.chunks(5000).take(6) {
        scattered.add_segment(documents, &[], false);
    }
    let text = Vec::from_iter((1..=24).map(|index| format!("w{}", 7 * index))).join(" ");
    let request = create_request(vec![create_query(Ranking::Score(create_bm25(&text)), None)]);
    let [single_count, range_count] = [&NAMESPACES[0], &scattered].map(|namespace| {
        namespace.run_request(&request).1.iter().flat_map(Round::values).flatten().count()
    });
    assert!(single_count <= REQUEST_COUNT_MAX, "one segment takes {single_count} ranges");
    assert!(range_count <= REQUEST_COUNT_MAX, "six segments take {range_count} ranges");
}

#[test]
fn aggregates_take_one_round() {
    let query = AggregateQuery {
        aggregates: vec![("total".into(), Aggregate::Sum("size".into()))],
        filter: list_filters().pop().flatten(),
        group_by: vec![GroupKey {
            label: "tag".into(),
            expression: "tags".into(),
            for_each_unique: true,
        }],
        limit: 10,
    };
    assert_round_count(&QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None }, 1);
}

#[test]
fn only_the_returned_rows_are_read() {
    let count_ranges = |round: &Round| round.values().map(Vec::len).sum::<usize>();
    for ranking in list_non_vector_rankings(&mut create_generator(3)) {
        let query = RowQuery { offset: 40, ..add_attributes(create_query(ranking, None)) };
        let (results, rounds) = NAMESPACES[0].run_request(&create_request(vec![query.clone()]));
        let QueryResult::Rows(rows) = &results.unwrap()[0] else { panic!("expected rows") };
        assert!(rounds[1..].iter().map(count_ranges).sum::<usize>() <= rows.len(), "{query:?}");
    }
}

#[test]
fn large_segments_equal_a_linear_scan() {
    let mut generator = create_generator(4);
    let [settled, edited] = &*NAMESPACES;
    let reference = Reference { schema: &settled.snapshot.schema, documents: &settled.documents };
    for _ in 0..8 {
        let request = generator.generate_request();
        let actual = edited.run_request(&request).0.unwrap();
        assert_eq!(actual, settled.run_request(&request).0.unwrap(), "{request:?}");
        assert_results_match(actual, reference.execute_request(&request), &format!("{request:?}"));
    }
}

#[test]
fn few_or_adjacent_ties_take_no_round_for_the_ranks_of_a_large_id_column() {
    let schema = create_schema(ScalarType::Uint);
    let text = (schema.attributes["text"].id, Value::String("tied".into()));
    let create_row = |id| Document {
        id: Id::Uint(id),
        attributes: Vec::from_iter((id % 20_000 == 0 || id > 449_000).then(|| text.clone())),
    };
    let mut namespace = Namespace::new(schema.clone());
    namespace.add_segment(&Vec::from_iter((0..450_000).rev().map(create_row)), &[], false);
    let query = add_attributes(create_query(Ranking::Score(create_bm25("tied")), None));
    let ids = namespace.query_rows(query.clone()).unwrap().into_iter().map(|row| row.id);
    assert!(ids.eq((0..10).map(|index| Id::Uint(20_000 * index))));
    assert_eq!(namespace.run_request(&create_request(vec![query])).1.len(), 2);
}

#[test]
fn duplicates_that_tie_on_many_tokens_take_no_further_round() {
    let mut generator = create_generator(7);
    let text = Vec::from_iter((0..40).map(|index| format!("license{index}"))).join(" ");
    let mut duplicate = generator.generate_document(0);
    duplicate.set_value(generator.schema.attributes["text"].id, Value::String(text.clone()));
    let mut documents: Vec<_> = (0..30_000).map(|n| generator.generate_document(n)).collect();
    for document in documents.iter_mut().step_by(30) {
        document.attributes.clone_from(&duplicate.attributes);
    }
    let mut namespace = Namespace::new(generator.schema.clone());
    namespace.add_segment(&documents, &[], false);
    let query = add_attributes(create_query(Ranking::Score(create_bm25(&text)), None));
    let request = create_request(vec![query]);
    let (actual, rounds) = namespace.run_request(&request);
    let reference = Reference { schema: &generator.schema, documents: &documents };
    assert_results_match(actual.unwrap(), reference.execute_request(&request), "duplicates");
    assert_eq!(rounds.len(), 2);
}
