//! Words that an index of an earlier tokenizer revision has under another token, or lacks.

use coldtier_index::model::*;

use super::earlier_versions::{list_text_queries, load_namespaces};
use super::fixture::*;

fn assert_text_is_found(options: FullTextOptions, text: &str, query: TextQuery) {
    let mut schema = create_schema(ScalarType::Uint);
    schema.attributes.get_mut("text").unwrap().full_text = Some(options);
    let attributes = vec![("text", Value::String(text.into()))];
    let document = create_document(&schema, Id::Uint(0), attributes);
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&[document], &[], false);
    let filter = create_filter("text", Predicate::ContainsAllTokens(query.clone()));
    for query in [
        create_query(create_ordering("id"), Some(filter)),
        create_query(Ranking::Score(Score::Bm25("text".into(), query)), None),
    ] {
        let rows = namespace.query_rows(query.clone()).unwrap();
        assert!(!rows.is_empty(), "the query misses {text:?}: {query:?}");
    }
}

fn create_turkish_options() -> FullTextOptions {
    FullTextOptions { language: Language::TurkishV1, ..FullTextOptions::new(TokenizerKind::WordV3) }
}

#[test]
fn first_turkish_revision_finds_a_folded_inflection_in_capitals() {
    for (word, text) in [("çiçek", "ÇİÇEĞİ"), ("ilişkilendirilmiş", "İLİŞKİLENDİRİLMİŞ")]
    {
        let options =
            FullTextOptions { stemming: true, ascii_folding: true, ..create_turkish_options() };
        assert_text_is_found(options, text, create_text_query(word));
    }
}

#[test]
fn first_turkish_revision_finds_an_inflection_whose_stored_stem_is_one_letter() {
    for ascii_folding in [false, true] {
        let options = FullTextOptions { stemming: true, ascii_folding, ..create_turkish_options() };
        assert_text_is_found(options, "İti", create_text_query("itler"));
    }
}

/// Each `İ` has three bytes in the token, which exceeds `max_token_length`.
#[test]
fn first_turkish_revision_finds_a_long_word_in_capitals() {
    let query = create_text_query("ilişkilendirilebilirliğini");
    assert_text_is_found(create_turkish_options(), "İLİŞKİLENDİRİLEBİLİRLİĞİNİ", query);
}

/// The index has only `$the`.
#[test]
fn second_code_revision_finds_a_stop_word_between_two_symbols_by_a_prefix() {
    let options =
        FullTextOptions { remove_stopwords: true, ..FullTextOptions::new(TokenizerKind::Code) };
    for (prefix, text) in [("th", "$the++"), ("whi", "@which#"), ("Th", "#This++")] {
        let query = TextQuery { last_as_prefix: true, ..create_text_query(prefix) };
        assert_text_is_found(options.clone(), text, query);
    }
}

/// The query and the text have different parts, and the index has only `$rowcount`.
#[test]
fn second_code_revision_finds_an_identifier_between_two_symbols_in_any_case() {
    for word in ["$rowcount++", "rowcount++", "ROWCOUNT++"] {
        let options = FullTextOptions::new(TokenizerKind::Code);
        assert_text_is_found(options, "$rowCount++", create_text_query(word));
    }
}

/// The index has `i` for `I`, which gives this misspelled suffix another stem.
#[test]
fn first_turkish_revision_finds_capitals_that_break_vowel_harmony() {
    let options = FullTextOptions { stemming: true, ..create_turkish_options() };
    assert_text_is_found(options, "RENKLARI", create_text_query("renk"));
}

#[test]
fn first_turkish_revision_finds_a_long_word_in_capitals_by_a_short_prefix() {
    let query = TextQuery { last_as_prefix: true, ..create_text_query("ilişki") };
    assert_text_is_found(create_turkish_options(), "İLİŞKİLENDİRİLEBİLİRLİĞİNİ", query);
}

/// Returns 10,000 rows, of which the first starts with `rare_text`, and the others with `common_text`.
fn create_namespace(options: FullTextOptions, [rare_text, common_text]: [&str; 2]) -> Namespace {
    let mut schema = create_schema(ScalarType::Uint);
    schema.attributes.get_mut("text").unwrap().full_text = Some(options);
    let documents = Vec::from_iter((0..10_000u64).map(|id| {
        let mut text = String::from(if id == 0 { rare_text } else { common_text });
        text.extend(
            (0..20).map(|index| format!(" {}", (20 * id + index).wrapping_mul(u64::MAX / 97_531))),
        );
        create_document(&schema, Id::Uint(id), vec![("text", Value::String(text))])
    }));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents, &[], false);
    namespace
}

/// Returns the share of `namespace` that a filter with one match reads.
fn measure_filter_share(namespace: &Namespace, predicate: Predicate) -> f64 {
    let query = create_query(create_ordering("id"), Some(create_filter("text", predicate)));
    let rounds = namespace.run_request(&create_request(vec![query.clone()])).1;
    assert_eq!(namespace.query_rows(query).unwrap().len(), 1);
    namespace.compute_read_share(&rounds)
}

fn assert_selective_filter_reads_few_rows(identifier: &str, last_as_prefix: bool, ratio_max: f64) {
    let options = FullTextOptions::new(TokenizerKind::Code);
    let [rare, common] = ["rare", "common"].map(|word| format!("${identifier}++ {word}"));
    let namespace = create_namespace(options, [&rare, &common]);
    let measure_read_share = |operand: String| {
        let operand = TextQuery { last_as_prefix, ..create_text_query(&operand) };
        measure_filter_share(&namespace, Predicate::ContainsAllTokens(operand))
    };
    let shares = ["++", ""].map(|symbol| measure_read_share(format!("{identifier}{symbol} rare")));
    assert!(shares[0] <= ratio_max * shares[1], "the filter reads other rows: {shares:?}");
}

#[test]
fn second_code_revision_reads_no_other_rows_for_a_letter_with_a_symbol() {
    assert_selective_filter_reads_few_rows("i", false, 1.1);
}

/// The filter also looks up `$count`, `@count` and `#count`.
#[test]
fn second_code_revision_reads_no_other_rows_for_an_identifier_with_a_symbol() {
    assert_selective_filter_reads_few_rows("count", false, 1.2);
}

/// The index has only the stem `$be`.
#[test]
fn second_code_revision_finds_a_stemmed_stop_word_between_two_symbols_by_a_prefix() {
    let options = FullTextOptions::new(TokenizerKind::Code);
    let options = FullTextOptions { remove_stopwords: true, stemming: true, ..options };
    for (prefix, text) in [("bein", "$being++"), ("havi", "@having#")] {
        let query = TextQuery { last_as_prefix: true, ..create_text_query(prefix) };
        assert_text_is_found(options.clone(), text, query);
    }
}

#[test]
fn first_turkish_revision_drops_a_stop_word_in_an_identifier_in_capitals() {
    let options = FullTextOptions {
        tokenizer: TokenizerKind::Code,
        remove_stopwords: true,
        ..create_turkish_options()
    };
    assert_text_is_found(options, "Siz İLİŞKİ", create_text_query("SİZ_İLİŞKİ"));
}

/// `siz` and `için` are stop words, and `sız` is none.
#[test]
fn first_turkish_revision_finds_the_rows_of_the_second_for_identifiers_with_stop_words() {
    let words = ["SİZ", "SIZ", "Siz", "siz", "sız", "İçin", "İLİŞKİ", "ilişki"];
    let mut texts = Vec::from_iter(
        words.iter().flat_map(|w| [w.to_string(), format!("#{w}"), format!("{w}++")]),
    );
    for (first, second) in words.iter().flat_map(|first| words.map(|second| (first, second))) {
        texts.extend([" ", "_", ""].map(|separator| format!("{first}{separator}{second}")));
    }
    for (tokenizer, stemming) in
        [(TokenizerKind::Code, false), (TokenizerKind::Code, true), (TokenizerKind::CodeV3, false)]
    {
        let [first, second] = [Language::TurkishV1, Language::TurkishV2].map(|language| {
            let options = FullTextOptions {
                language,
                stemming,
                remove_stopwords: true,
                ..FullTextOptions::new(tokenizer)
            };
            let mut schema = create_schema(ScalarType::Uint);
            schema.attributes.get_mut("text").unwrap().full_text = Some(options);
            let mut namespace = Namespace::new(schema.clone());
            let create_row = |(id, text): (u64, &String)| {
                create_document(&schema, Id::Uint(id), vec![("text", Value::String(text.clone()))])
            };
            namespace.add_segment(&Vec::from_iter((0..).zip(&texts).map(create_row)), &[], false);
            namespace
        });
        let mut misses = Vec::new();
        for (text, last_as_prefix) in texts.iter().flat_map(|text| [(text, false), (text, true)]) {
            for (index, query) in
                list_text_queries(TextQuery { last_as_prefix, ..create_text_query(text) })
                    .into_iter()
                    .enumerate()
            {
                let [actual, expected] =
                    [&first, &second].map(|n| n.query_rows(query.clone()).unwrap());
                let missed =
                    expected.iter().find(|row| actual.iter().all(|other| other.id != row.id));
                if let Some(Id::Uint(id)) = missed.map(|row| &row.id) {
                    misses.push((text, last_as_prefix, index, &texts[*id as usize]));
                }
            }
        }
        assert!(misses.is_empty(), "{tokenizer:?}, stemming {stemming}: {misses:?}");
    }
}

/// A known issue: a segment without word keys is scanned once for the words that its index omits.
#[test]
#[should_panic(expected = "the first query reads all text")]
fn first_turkish_revision_reads_few_rows_of_a_version_2_segment_for_a_prefix() {
    let namespace = load_namespaces("turkish-2").remove(0);
    let operand = TextQuery { last_as_prefix: true, ..create_text_query("oku") };
    let predicate = Predicate::ContainsAllTokens(operand);
    let shares = [(); 2].map(|()| measure_filter_share(&namespace, predicate.clone()));
    assert!(shares[0] <= 2.0 * shares[1], "the first query reads all text: {shares:?}");
}

/// A known issue: a prefix does not narrow the candidates.
#[test]
#[should_panic(expected = "the filter reads other rows")]
fn second_code_revision_reads_no_other_rows_for_a_symbol_and_a_prefix() {
    assert_selective_filter_reads_few_rows("count", true, 2.0);
}

/// A known issue: each row with the words and a capitalized stop word is a candidate.
#[test]
#[should_panic(expected = "the filter reads other rows")]
fn first_turkish_revision_reads_no_other_rows_for_a_sequence() {
    let options = FullTextOptions { remove_stopwords: true, ..create_turkish_options() };
    let shares = ["İçin ev okul", "için ev okul"].map(|text| {
        let namespace = create_namespace(options.clone(), ["okul ev", text]);
        measure_filter_share(
            &namespace,
            Predicate::ContainsTokenSequence(create_text_query("okul ev")),
        )
    });
    assert!(shares[0] <= 2.0 * shares[1], "the filter reads other rows: {shares:?}");
}
