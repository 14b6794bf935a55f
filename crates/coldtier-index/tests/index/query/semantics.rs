//! Documented results of specific queries, including cases that users of other engines reported.

use std::sync::Arc;

use coldtier_index::model::*;
use coldtier_index::query::{Condition, QueryResult};

use super::fixture::*;
use super::generator::Generator;

/// Returns a document with ids from 0 for each value of `attribute`.
fn create_documents(attribute: &str, values: impl IntoIterator<Item = Value>) -> Vec<Document> {
    let schema = create_schema(ScalarType::Uint);
    let create = |(value, id)| create_document(&schema, Id::Uint(id), vec![(attribute, value)]);
    values.into_iter().zip(0..).map(create).collect()
}

fn create_texts(texts: &[&str]) -> Vec<Document> {
    create_documents("text", texts.iter().map(|&text| Value::String(text.into())))
}

fn create_namespace(live: &[Document], deleted: &[Document]) -> Namespace {
    let mut namespace = Namespace::new(create_schema(ScalarType::Uint));
    namespace.add_segment(live, deleted, false);
    namespace
}

#[track_caller]
fn assert_ids(namespace: &Namespace, query: RowQuery, expected: &[u64]) {
    let rows = namespace.query_rows(query.clone()).unwrap();
    let actual: Vec<_> = rows.into_iter().map(|row| row.id).collect();
    assert_eq!(actual, expected.iter().copied().map(Id::Uint).collect::<Vec<_>>(), "{query:?}");
}

#[test]
fn deleted_rows_do_not_count_in_bm25_statistics() {
    let documents = create_texts(&["foo", "foo", "foo bar baz"]);
    let namespace = create_namespace(&documents[..1], &documents[1..]);
    let query = create_query(Ranking::Score(create_bm25("foo bar")), None);
    let rows = namespace.query_rows(query).unwrap();
    assert_eq!(rows.len(), 1);
    assert!((rows[0].score.unwrap() - 0.287682).abs() < 1e-6, "{rows:?}");
}

#[test]
fn code_tokenizer_finds_identifier_parts_keywords_and_hashes() {
    let hash = "9f86d081884c7d65".repeat(4);
    let texts = ["getUserName", "get_user_name", "parseHTTPResponse", "for x in y", &hash];
    let namespace = create_namespace(&create_texts(&texts), &[]);
    for (text, expected) in [("user", &[0, 1][..]), ("http", &[2]), ("for", &[3]), (&hash, &[4])] {
        assert_ids(&namespace, create_query(Ranking::Score(create_bm25(text)), None), expected);
    }
}

#[test]
fn identifier_matches_do_not_depend_on_token_pairs() {
    let mut texts = vec!["filename: name of a file, get_row_id", "file_name", "filename"];
    for row_count in [10, 3000] {
        texts.resize(row_count, "name or file");
        let namespace = create_namespace(&create_texts(&texts), &[]);
        for (text, expected) in [("fileName", &[0, 1][..]), ("fileName get_row", &[0])] {
            let filter =
                create_filter("text", Predicate::ContainsAllTokens(create_text_query(text)));
            assert_ids(&namespace, create_query(create_ordering("id"), Some(filter)), expected);
        }
    }
}

#[test]
fn missing_value_equals_null_and_sorts_lowest() {
    use Comparison::*;
    let documents = create_documents("size", [Value::Int(1), Value::Int(2), Value::Null]);
    let namespace = create_namespace(&documents, &[]);
    for (predicate, expected) in [
        (Predicate::Compare(Eq, Value::Int(1)), &[0][..]),
        (Predicate::Compare(Eq, Value::Null), &[2]),
        (Predicate::Compare(Lt, Value::Int(2)), &[0, 2]),
        (Predicate::Compare(Lte, Value::Int(0)), &[2]),
        (Predicate::Compare(Gte, Value::Int(i64::MIN)), &[0, 1]),
        (Predicate::Compare(Lt, Value::Null), &[]),
        (Predicate::Compare(Lte, Value::Null), &[2]),
        (Predicate::Compare(Gt, Value::Null), &[0, 1]),
        (Predicate::In(vec![Value::Int(1)]), &[0]),
        (Predicate::In(vec![Value::Int(1), Value::Null]), &[0, 2]),
    ] {
        let filter = create_filter("size", predicate);
        assert_ids(&namespace, create_query(create_ordering("id"), Some(filter.clone())), expected);
        let complement: Vec<_> = (0..3).filter(|id| !expected.contains(id)).collect();
        let negation = Some(Filter::Not(filter.into()));
        assert_ids(&namespace, create_query(create_ordering("id"), negation), &complement);
    }
    assert_ids(&namespace, create_query(create_ordering("size"), None), &[2, 0, 1]);
}

#[test]
fn token_sequence_stays_within_one_array_element() {
    let create_array = |texts: &[&str]| {
        Value::Array(texts.iter().map(|&text| Value::String(text.into())).collect())
    };
    let values = [&["a b"][..], &["a", "b"], &["b a"]].map(create_array);
    let namespace = create_namespace(&create_documents("titles", values), &[]);
    for (predicate, expected) in [
        (Predicate::ContainsTokenSequence(create_text_query("a b")), &[0][..]),
        (Predicate::ContainsAllTokens(create_text_query("a b")), &[0, 1, 2]),
    ] {
        let filter = Some(create_filter("titles", predicate));
        assert_ids(&namespace, create_query(create_ordering("id"), filter), expected);
    }
}

#[test]
fn filter_far_from_the_query_vector_keeps_its_recall() {
    let mut generator = Generator::new(0, create_schema(ScalarType::Uint), 1, 1);
    let documents: Vec<_> = (0..20_000)
        .map(|number| {
            let shift = if number < 300 { 10.0 } else { 0.0 };
            let vector = generator.generate_vector().iter().map(|x| x + shift).collect();
            let values = vec![("vector", Value::Vector(Vector::F32(vector)))];
            create_document(&generator.schema, Id::Uint(number), values)
        })
        .collect();
    let (namespace, vector) =
        (create_namespace(&documents, &[]), generator.generate_vector_query());
    for (match_count, min_recalled_count) in [(300, 9), (3, 3)] {
        let predicate = Predicate::Compare(Comparison::Lt, Value::Uint(match_count));
        let filter = Some(create_filter("id", predicate));
        let [actual, expected] = [Ranking::ApproximateNearest, Ranking::ExactNearest]
            .map(|rank| create_query(rank(vector.clone()), filter.clone()))
            .map(|query| namespace.query_rows(query).unwrap());
        assert_eq!(actual.len(), match_count.min(10) as usize);
        assert!(actual.iter().filter(|row| expected.contains(row)).count() >= min_recalled_count);
    }
}

#[test]
fn zero_query_vector_ties_all_rows_under_cosine_distance() {
    let mut schema = create_schema(ScalarType::Uint);
    if let ValueType::Vector(vector) = &mut schema.attributes.get_mut("vector").unwrap().value_type
    {
        vector.metric = DistanceMetric::CosineDistance;
    }
    let mut generator = Generator::new(0, schema, 10, 3);
    let documents: Vec<_> = (0..100).map(|number| generator.generate_document(number)).collect();
    let vector = VectorQuery::new("vector".into(), vec![0.0; DIMENSION_COUNT]);
    let query = RowQuery { limit: 3, ..create_query(Ranking::ApproximateNearest(vector), None) };
    assert_ids(&generator.generate_layout(&documents), query, &[0, 1, 2]);
}

#[test]
fn grouping_does_not_enumerate_the_product_of_long_arrays() {
    let tags = Value::Array((0..1000).map(|tag| Value::String(tag.to_string())).collect());
    let namespace = create_namespace(&create_documents("tags", [tags]), &[]);
    let create_key = |index| GroupKey {
        label: format!("key{index}"),
        expression: "tags".into(),
        for_each_unique: true,
    };
    let query = AggregateQuery {
        aggregates: vec![("count".into(), Aggregate::Count)],
        filter: None,
        group_by: (0..8).map(create_key).collect(),
        limit: 5,
    };
    let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
    let results = namespace.run_request(&request).0.unwrap();
    assert!(matches!(&results[0], QueryResult::Groups(groups) if groups.len() == 5), "{results:?}");
}

#[test]
fn condition_compares_with_the_new_document() {
    let schema = create_schema(ScalarType::Uint);
    let [old, new] = &create_documents("size", [Value::Int(1), Value::Int(2)])[..] else {
        panic!()
    };
    let condition = create_filter("size", Predicate::CompareWithNew(Comparison::Lt, "size".into()));
    let condition =
        Condition::compile(&schema, &condition, &PatternPermit::assume_pool_thread()).unwrap();
    assert!(condition.matches_document(&create_reader(), old, Some(new)).unwrap());
    assert!(!condition.matches_document(&create_reader(), new, Some(old)).unwrap());
    assert!(!condition.matches_document(&create_reader(), old, None).unwrap());
}

#[test]
fn invalid_pattern_is_rejected_by_name_even_without_rows() {
    let namespace = Namespace::new(create_schema(ScalarType::Uint));
    for filter in [create_glob("src/[a"), create_filter("path", Predicate::Regex("src/[a".into()))]
    {
        let result = namespace.query_rows(create_query(create_ordering("id"), Some(filter)));
        let Err(IndexError::InvalidRequest(message)) = result else { panic!("{result:?}") };
        assert!(message.contains("\"path\"") && message.contains("\"src/[a\""), "{message}");
    }
}

#[test]
fn index_that_a_segment_lacks_is_not_ready() {
    let mut namespace = create_namespace(&create_texts(&["running"]), &[]);
    let schema = Arc::make_mut(&mut namespace.snapshot.schema);
    schema.attributes.get_mut("text").unwrap().full_text.as_mut().unwrap().stemming = true;
    let result = namespace.query_rows(create_query(Ranking::Score(create_bm25("run")), None));
    assert_eq!(result, Err(IndexError::IndexNotReady { attribute: "text".into() }));
}

#[test]
fn globs_match_characters_instead_of_bytes() {
    let paths = ["é.md", "É.md", "ab.md", "a.md", "\\x41?"].map(|path| Value::String(path.into()));
    let namespace = create_namespace(&create_documents("path", paths), &[]);
    for (pattern, case_insensitive, expected) in [
        ("?.md", false, &[0, 1, 3][..]),
        ("??.md", false, &[2]),
        ("[éa].md", false, &[0, 3]),
        ("[!é].md", false, &[1, 3]),
        ("é*", true, &[0, 1]),
        ("\\\\x41?", false, &[4]),
    ] {
        let predicate = Predicate::Glob { pattern: pattern.into(), case_insensitive };
        let filter = create_filter("path", predicate);
        assert_ids(&namespace, create_query(create_ordering("id"), Some(filter)), expected);
    }
}

#[test]
fn glob_alternatives_can_be_empty() {
    let paths = ["app.ts", "app.tsx", "src/app.ts", "app.t"].map(|path| Value::String(path.into()));
    let namespace = create_namespace(&create_documents("path", paths), &[]);
    for (pattern, expected) in [
        ("*.ts{,x}", &[0, 1, 2][..]),
        ("{src/,}app.ts", &[0, 2]),
        ("app.t{,s{x,}}", &[0, 1, 3]),
        ("app{}.t{,}", &[3]),
    ] {
        let query = create_query(create_ordering("id"), Some(create_glob(pattern)));
        assert_ids(&namespace, query, expected);
    }
}

#[test]
fn token_sequence_spans_the_elements_of_a_pre_tokenized_array() {
    let mut schema = create_schema(ScalarType::Uint);
    let options = FullTextOptions::new(TokenizerKind::PreTokenizedArray);
    schema.attributes.get_mut("titles").unwrap().full_text = Some(options);
    let arrays = [["a", "b", "c"], ["b", "a", "c"], ["c", "a", "b"]]
        .map(|tokens| Value::Array(tokens.map(|token| Value::String(token.into())).into()));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&create_documents("titles", arrays), &[], false);
    let input = TextInput::Tokens(vec!["a".into(), "b".into()]);
    let predicate = Predicate::ContainsTokenSequence(TextQuery { input, last_as_prefix: false });
    let filter = create_filter("titles", predicate);
    assert_ids(&namespace, create_query(create_ordering("id"), Some(filter)), &[0, 2]);
}

#[test]
fn subnormal_scores_are_ranked() {
    let weights = [0.0, 5e-324, 1e-310, 1.0].map(Value::Float);
    let namespace = create_namespace(&create_documents("weight", weights), &[]);
    let filter = create_filter("weight", Predicate::Compare(Comparison::Gt, Value::Float(0.0)));
    for (score, expected) in [
        (Score::Attribute("weight".into()), [3, 2, 1]),
        (Score::Product(1e-310, Box::new(Score::Filter(filter))), [1, 2, 3]),
    ] {
        assert_ids(&namespace, create_query(Ranking::Score(score), None), &expected);
    }
}

#[test]
fn scores_of_large_integers_are_exact() {
    for base in [1_800_000_000_000_000_001, i64::MAX - 9, 1 << 53] {
        let documents = create_documents("size", [1, 7, 0, 7, 4, 2].map(|n| Value::Int(base + n)));
        let mut namespace = create_namespace(&documents[3..], &[]);
        namespace.add_segment(&documents[..3], &[], false);
        let size = || Score::Attribute("size".into());
        let distance = Score::Distance(size().into(), Value::Int(base + 4));
        let curve = Curve { midpoint: 1.0, exponent: 1.0 };
        let filter =
            create_filter("size", Predicate::Compare(Comparison::Eq, Value::Int(base + 1)));
        let bonus = Score::Product(1.5, Score::Filter(filter).into());
        for (score, expected) in [
            (size(), &[1, 3, 4, 5, 0, 2][..]),
            (Score::Product(0.1, size().into()), &[1, 3, 4, 5, 0, 2]),
            (Score::Max(vec![bonus.clone(), size()]), &[1, 3, 4, 5, 0, 2]),
            (Score::Sum(vec![size(), bonus]), &[1, 3, 4, 0, 5, 2]),
            (Score::Distance(size().into(), Value::Uint(u64::MAX)), &[2, 0, 5, 4, 1, 3]),
            (distance.clone(), &[2, 0, 1, 3, 5]),
            (Score::Decay(distance.clone().into(), curve), &[4, 5, 0, 1, 3, 2]),
        ] {
            let query = create_query(Ranking::Score(score), None);
            assert_ids(&namespace, query.clone(), expected);
            for (offset, &id) in expected.iter().enumerate() {
                assert_ids(&namespace, RowQuery { offset, limit: 1, ..query.clone() }, &[id]);
            }
        }
        for (score, expected) in [(distance, 4.0), (size(), (base + 7) as f64)] {
            let rows = namespace.query_rows(create_query(Ranking::Score(score), None)).unwrap();
            assert_eq!(rows[0].score, Some(expected));
        }
    }
}

#[test]
fn distances_from_a_large_origin_are_ordered_exactly() {
    for (values, origin) in [([2, 1, 3], 1 << 62), ([2, 1, 3].map(|n| i64::MIN + n), 0)] {
        let namespace = create_namespace(&create_documents("size", values.map(Value::Int)), &[]);
        let score = Score::Distance(Score::Attribute("size".into()).into(), Value::Int(origin));
        assert_ids(&namespace, create_query(Ranking::Score(score), None), &[1, 0, 2]);
    }
}

/// Returns 100 rows with a small `size`, and a sum of it whose near ties depend on the rounding.
/// The sum is about `10 * scale * scale`.
fn create_near_ties(scale: f64) -> (Vec<Document>, Score) {
    let size = || Box::new(Score::Attribute("size".into()));
    let distance = Score::Distance(size(), Value::Int(100));
    let apply_weights = |score| Score::Product(0.1 * scale, Score::Product(scale, score).into());
    let operands = vec![apply_weights(size()), apply_weights(distance.into())];
    (create_documents("size", (0..100).map(Value::Int)), Score::Sum(operands))
}

#[test]
fn pages_of_a_maximum_with_a_large_origin_have_one_order() {
    let (documents, sum) = create_near_ties(1.0);
    let namespace = create_namespace(&documents, &[]);
    let distance = Score::Distance(Score::Attribute("size".into()).into(), Value::Int(1 << 62));
    let decay = Score::Decay(distance.into(), Curve { midpoint: 1.0, exponent: 1.0 });
    let query = create_query(Ranking::Score(Score::Max(vec![decay, sum])), None);
    let query_page =
        |offset, limit| namespace.query_rows(RowQuery { offset, limit, ..query.clone() }).unwrap();
    assert_eq!(
        Vec::from_iter((0..100).flat_map(|offset| query_page(offset, 1))),
        query_page(0, 100)
    );
}

#[test]
fn deleted_large_integer_changes_no_score() {
    let attributes = vec![("size", Value::Int(i64::MAX))];
    let deleted = [create_document(&create_schema(ScalarType::Uint), Id::Uint(100), attributes)];
    for scale in [1.0, f64::from(1 << 29)] {
        let (documents, sum) = create_near_ties(scale);
        let query = RowQuery { limit: 100, ..create_query(Ranking::Score(sum), None) };
        let [actual, expected] = [&deleted[..], &[]].map(|deleted| {
            create_namespace(&documents, deleted).query_rows(query.clone()).unwrap()
        });
        assert_eq!(actual, expected, "scale {scale}");
    }
}
