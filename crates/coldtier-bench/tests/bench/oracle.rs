use coldtier_bench::corpus::{QueryInput, QueryKind, Source, SyntheticSource};
use coldtier_bench::model::{Document, Filter, Query, Ranking, ResultRow, Write};
use coldtier_bench::oracle::{Mismatch, Oracle, tokenize_code};
use coldtier_index::text::{FullTextOptions, Tokenizer, TokenizerKind};
use half::f16;
use proptest::prelude::*;

fn build_document(id: u64, text: &str, vector: [f32; 2]) -> Document {
    Document {
        id,
        path: format!("directory{}/file.py", id % 2),
        language: "py".to_owned(),
        start_line: 1,
        text: text.to_owned(),
        vector: vector.map(f16::from_f32).to_vec(),
    }
}

fn build_small_oracle() -> Oracle {
    Oracle::new(vec![
        build_document(1, "user user name", [1.0, 0.0]),
        build_document(2, "user", [3.0, 4.0]),
        build_document(3, "cache miss", [-2.0, 0.0]),
        build_document(4, "user", [0.0, 1.0]),
    ])
}

fn build_query(ranking: Ranking, top_k: usize) -> Query {
    Query { ranking, filter: None, top_k, ids_only: false }
}

#[track_caller]
fn assert_rows(rows: &[ResultRow], expected: &[(u64, f64)]) {
    let is_equal = |(row, (id, score)): (&ResultRow, &(u64, f64))| {
        row.id == *id && (row.score - score).abs() < 1e-6
    };
    assert!(rows.len() == expected.len() && rows.iter().zip(expected).all(is_equal), "{rows:?}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]
    #[test]
    fn tokenizer_equals_that_of_a_new_index(
        text in "([asAIJ1_ $#+\u{AD}\u{200B}\u{2011}\u{301}\u{30C}\u{3099}ﬃＡ™₂´ʼｶカ漢ผำ]|\\PC){0,16}",
    ) {
        let default = FullTextOptions::new(TokenizerKind::CodeV3);
        let tokenizer = Tokenizer::new(&FullTextOptions { unicode_normalization: true, ..default });
        let mut expected = Vec::new();
        tokenizer.for_each_token(&text, |token| expected.push(token.to_owned()));
        prop_assert_eq!(tokenize_code(&text), expected);
    }
}

#[test]
fn tokenizer_emits_identifiers_and_their_parts() {
    for (text, expected) in [
        ("get_user_name()", "get_user_name get user name"),
        ("parseHTTPResponse", "parsehttpresponse parse http response"),
        ("base64Encode User", "base64encode base64 encode user"),
        ("__init__ ___ a.b", "__init__ init a b"),
        ("Größe—漢字 e\u{301}t", "größe 漢字 漢 字 ét"),
        ("C++ $getURLs a@b", "c++ c $geturls geturls get urls a b"),
        (&"a".repeat(129), ""),
    ] {
        assert_eq!(tokenize_code(text).join(" "), expected);
    }
}

#[test]
fn bm25_follows_the_formula_and_ignores_the_filter_in_its_statistics() {
    let idf = (1.0f64 + 1.5 / 3.5).ln();
    let score = |tf: f64, length: f64| idf * tf * 2.2 / (tf + 1.2 * (0.25 + 0.75 * length / 1.75));
    let mut query = build_query(Ranking::Keyword("User".to_owned()), 10);
    let (short, long) = (score(1.0, 1.0), score(2.0, 3.0));
    assert_rows(&build_small_oracle().execute_query(&query), &[(2, short), (4, short), (1, long)]);

    query.ranking = Ranking::Keyword("user user".to_owned());
    query.filter = Some(Filter::InDirectory("directory1".to_owned()));
    assert_rows(&build_small_oracle().execute_query(&query), &[(1, long * 1.8)]);
}

#[test]
fn vector_and_hybrid_rankings_follow_their_formulas() {
    let (oracle, vector) = (build_small_oracle(), vec![2.0, 0.0]);
    let rows = oracle.execute_query(&build_query(Ranking::Vector(vector.clone()), 10));
    assert_rows(&rows, &[(1, 0.0), (2, 0.4), (4, 1.0), (3, 2.0)]);
    let rows =
        oracle.execute_query(&build_query(Ranking::Hybrid { vector, text: "user".into() }, 2));
    assert_rows(&rows, &[(2, 1.0 / 61.0 + 1.0 / 62.0), (1, 1.0 / 61.0)]);
}

#[test]
fn write_deletes_by_filter_before_it_upserts() {
    let mut oracle = build_small_oracle();
    oracle.apply_write(Write {
        delete_filter: Some(Filter::InDirectory("directory1".to_owned())),
        deleted_ids: vec![2],
        upserts: vec![build_document(3, "new", [1.0, 1.0])],
    });
    assert_rows(&oracle.execute_query(&build_query(Ranking::Id, 10)), &[(3, 0.0), (4, 0.0)]);
}

#[test]
fn verification_detects_each_kind_of_wrong_answer() {
    let oracle = build_small_oracle();
    let query = build_query(Ranking::Keyword("user".to_owned()), 2);
    let all_rows = oracle.execute_query(&Query { top_k: 3, ..query.clone() });
    let [row2, row4, row1] = all_rows.try_into().unwrap();
    let verify = |second: ResultRow| oracle.verify_response(&query, &[row2.clone(), second]);
    assert_eq!(verify(row4.clone()), Ok(1.0));
    assert_eq!(verify(row2.clone()), Err(Mismatch::DuplicateRow { id: 2 }));
    assert_eq!(verify(row1), Err(Mismatch::MissingRow { id: 4 }));
    assert_eq!(verify(ResultRow { id: 9, ..row4.clone() }), Err(Mismatch::UnexpectedRow { id: 9 }));
    assert_eq!(
        verify(ResultRow { text: None, ..row4.clone() }),
        Err(Mismatch::Attributes { id: 4 })
    );
    let inexact = ResultRow { score: row4.score - 1e-4, ..row4.clone() };
    assert!(matches!(verify(inexact), Err(Mismatch::Score { id: 4, .. })));

    let reversed = [row4, row2];
    assert_eq!(oracle.verify_response(&query, &reversed), Err(Mismatch::Order { id: 2 }));
    let short = oracle.verify_response(&query, &reversed[1..]);
    assert_eq!(short, Err(Mismatch::RowCount { actual: 1, expected: 2 }));
    let wrong_tie = oracle.verify_response(&Query { top_k: 1, ..query }, &reversed[..1]);
    assert_eq!(wrong_tie, Err(Mismatch::MissingRow { id: 2 }));
}

#[test]
fn missed_neighbor_lowers_recall_but_wrong_fusion_score_is_a_mismatch() {
    let source = SyntheticSource::new(1, 500);
    let oracle = Oracle::new(source.generate_documents(0..500));
    let QueryInput { text, vector } = source.generate_query(QueryKind::Code, 0);
    let mut rows = oracle.execute_query(&build_query(Ranking::Vector(vector.clone()), 11));
    rows.remove(0);
    let query = build_query(Ranking::Vector(vector.clone()), 10);
    assert_eq!(oracle.verify_response(&query, &rows), Ok(0.9));

    let query = build_query(Ranking::Hybrid { vector, text }, 10);
    let mut rows = oracle.execute_query(&query);
    assert_eq!(oracle.verify_response(&query, &rows), Ok(1.0));
    rows[0].score += 1e-5;
    assert!(matches!(oracle.verify_response(&query, &rows), Err(Mismatch::FusionScore { .. })));
}

#[test]
fn streaming_oracle_answers_like_the_full_one_before_and_after_an_edit() {
    let source = SyntheticSource::new(1, 10_000);
    let QueryInput { text, vector } = source.generate_query(QueryKind::Code, 1);
    let rankings = [
        Ranking::Id,
        Ranking::Vector(vector.clone()),
        Ranking::Keyword(text.clone()),
        Ranking::Hybrid { vector, text },
    ];
    let filters = [None, Some(Filter::LanguageEquals("ts".to_owned()))];
    let build_queries = |ranking: &Ranking| {
        filters.clone().map(|filter| Query { filter, ..build_query(ranking.clone(), 10) })
    };
    let queries: Vec<_> = rankings.iter().flat_map(build_queries).collect();
    let edited_rows = 0..source.get_file_rows(200).end;
    let mut full = Oracle::new(source.generate_documents(0..10_000));
    let mut streaming = Oracle::from_stream(&source, &Vec::from_iter(&queries), |row_index, _| {
        edited_rows.contains(&row_index)
    });
    assert!(streaming.get_documents().len() < 1000);
    for revision in 1..=2 {
        for query in &queries {
            assert_eq!(streaming.execute_query(query), full.execute_query(query), "{query}");
        }
        full.apply_write(source.generate_edit(edited_rows.clone(), revision));
        streaming.apply_write(source.generate_edit(edited_rows.clone(), revision));
    }
}
