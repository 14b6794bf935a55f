//! Token filters, prefixes and highlights, with expectations from `docs/api.md`.

use coldtier_index::model::*;
use coldtier_index::query::{Condition, ResultRow};
use rand::prelude::*;

use super::fixture::*;

/// One row for each text, whose id is its index.
struct Corpus<'a> {
    namespace: Namespace,
    texts: Vec<&'a str>,
}

impl<'a> Corpus<'a> {
    fn new(options: FullTextOptions, texts: impl IntoIterator<Item = &'a str>) -> Self {
        let (mut schema, texts) = (create_schema(ScalarType::Uint), Vec::from_iter(texts));
        schema.attributes.get_mut("text").unwrap().full_text = Some(options);
        let documents = Vec::from_iter(texts.iter().zip(0..).map(|(&text, id)| {
            create_document(&schema, Id::Uint(id), vec![("text", Value::String(text.into()))])
        }));
        let mut namespace = Namespace::new(schema);
        namespace.add_segment(&documents, &[], false);
        Self { namespace, texts }
    }

    fn query_texts(&self, query: RowQuery) -> Vec<&'a str> {
        let query = RowQuery { limit: 1000, ..query };
        let rows = self.namespace.query_rows(query).unwrap();
        let get_text = |row: &ResultRow| match row.id {
            Id::Uint(index) => self.texts[index as usize],
            _ => unreachable!("the id type is uint"),
        };
        rows.iter().map(get_text).collect()
    }

    /// Also checks that a write condition matches the same rows.
    fn filter_texts(&self, predicate: Predicate) -> Vec<&'a str> {
        let (filter, reader) = (create_filter("text", predicate), create_reader());
        let condition = Condition::compile(
            &self.namespace.snapshot.schema,
            &filter,
            &PatternPermit::assume_pool_thread(),
        )
        .unwrap();
        let rows = self.namespace.documents.iter().zip(&self.texts);
        let matches = rows.filter(|row| condition.matches_document(&reader, row.0, None).unwrap());
        let texts = self.query_texts(create_query(create_ordering("id"), Some(filter.clone())));
        assert_eq!(texts, Vec::from_iter(matches.map(|(_, &text)| text)), "{filter:?}");
        texts
    }

    /// Returns the share of the segment that `query` reads.
    fn measure_read_share(&self, query: RowQuery) -> f64 {
        let (results, rounds) = self.namespace.run_request(&create_request(vec![query]));
        results.unwrap();
        self.namespace.compute_read_share(&rounds)
    }

    fn find_all(&self, operand: &str) -> Vec<&'a str> {
        self.filter_texts(Predicate::ContainsAllTokens(create_text_query(operand)))
    }

    fn find_sequence(&self, operand: &str) -> Vec<&'a str> {
        self.filter_texts(Predicate::ContainsTokenSequence(create_text_query(operand)))
    }

    fn find_prefix(&self, operand: &str) -> Vec<&'a str> {
        self.filter_texts(Predicate::ContainsAllTokens(create_prefix_query(operand)))
    }

    fn rank_texts(&self, query: TextQuery) -> Vec<&'a str> {
        self.query_texts(create_query(Ranking::Score(Score::Bm25("text".into(), query)), None))
    }

    /// Returns the highlighted words of all rows.
    fn highlight_words(&self, query: TextQuery) -> Vec<&'a str> {
        let highlight = ComputedAttribute::Highlight(Highlight {
            patterns: Vec::new(),
            attribute: "text".into(),
            queries: vec![query],
            boundary: FragmentBoundary::None,
            fragment_limit: 1,
            offset_unit: Some(OffsetUnit::Utf8),
        });
        let computed_attributes = vec![("snippet".into(), highlight)];
        let query = create_query(create_ordering("id"), None);
        let rows =
            self.namespace.query_rows(RowQuery { computed_attributes, limit: 1000, ..query });
        let mut words = Vec::new();
        for (row, text) in rows.unwrap().iter().zip(&self.texts) {
            let ranges =
                row.highlights[0].1.iter().flat_map(|fragment| &fragment.match_ranges).flatten();
            words.extend(ranges.map(|&[start, end]| &text[start..end]));
        }
        words
    }
}

fn create_prefix_query(text: &str) -> TextQuery {
    TextQuery { last_as_prefix: true, ..create_text_query(text) }
}

fn create_stemming_options(language: Language) -> FullTextOptions {
    let options = FullTextOptions::new(TokenizerKind::WordV4);
    FullTextOptions { stemming: true, language, max_token_length: 254, ..options }
}

struct Identifier {
    leading_symbol: &'static str,
    parts: Vec<&'static str>,
    trailing_symbol: &'static str,
    text: String,
}

fn generate_identifier(random: &mut StdRng) -> Identifier {
    let part_count = random.random_range(1..=3);
    let mut choose_item = |items: &[&'static str]| *items.choose(random).unwrap();
    let parts = Vec::from_iter((0..part_count).map(|_| choose_item(&["Get", "User", "Id"])));
    let leading_symbol = choose_item(&["", "", "", "$", "@", "#"]);
    let trailing_symbol = choose_item(&["", "", "++", "#"]);
    let [start, separator, end] = [(); 3].map(|()| choose_item(&["", "", "_"]));
    let text = [leading_symbol, start, &parts.join(separator), end, trailing_symbol].concat();
    Identifier { leading_symbol, parts, trailing_symbol, text }
}

#[test]
fn identifier_matches_by_its_parts_and_symbols() {
    let mut random = StdRng::seed_from_u64(0);
    let identifiers = Vec::from_iter((0..200).map(|_| generate_identifier(&mut random)));
    let contains_operand = |stored: &Identifier, operand: &Identifier| {
        stored.parts.windows(operand.parts.len()).enumerate().any(|(start, parts)| {
            let is_last = start + parts.len() == stored.parts.len();
            parts == operand.parts
                && (operand.leading_symbol.is_empty()
                    || start == 0 && operand.leading_symbol == stored.leading_symbol)
                && (operand.trailing_symbol.is_empty()
                    || is_last && operand.trailing_symbol == stored.trailing_symbol)
        })
    };
    for kind in [TokenizerKind::Code, TokenizerKind::CodeV3] {
        let corpus = Corpus::new(FullTextOptions::new(kind), identifiers.iter().map(|i| &*i.text));
        for operand in &identifiers {
            let matches = identifiers.iter().filter(|stored| contains_operand(stored, operand));
            let expected = Vec::from_iter(matches.map(|stored| &*stored.text));
            assert_eq!(corpus.find_all(&operand.text), expected, "{}", operand.text);
            assert_eq!(corpus.find_sequence(&operand.text), expected, "{}", operand.text);
        }
    }
}

#[test]
fn symbol_must_be_beside_its_identifier() {
    let texts = ["$i++", "i = j++", "a@user_id", "@x user", "é @userId", "self._cache_size"];
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::Code), texts);
    assert_eq!(corpus.find_all("i++"), ["$i++"]);
    assert_eq!(corpus.find_all("@user"), ["é @userId"]);
    assert_eq!(corpus.find_sequence("self._cache"), ["self._cache_size"]);
}

#[test]
fn symbol_of_a_neighbor_does_not_count() {
    for kind in [TokenizerKind::Code, TokenizerKind::CodeV3] {
        for word in ["name", "user_id", "the"] {
            let texts = ["x #W#", "#W #other", "C# W #include", "C# W#", "#W other"]
                .map(|text| text.replace('W', word));
            let options = FullTextOptions { remove_stopwords: true, ..FullTextOptions::new(kind) };
            let corpus = Corpus::new(options, texts.iter().map(String::as_str));
            assert_eq!(corpus.find_all(&format!("#{word}#")), texts[..1]);
            assert_eq!(corpus.find_sequence(&format!("#{word}#")), texts[..1]);
        }
    }
}

#[test]
fn identifier_keeps_the_stop_words_that_make_it_a_sequence() {
    let options =
        FullTextOptions { remove_stopwords: true, ..FullTextOptions::new(TokenizerKind::Code) };
    let texts = ["is_valid", "x.isValid()", "not_valid", "isNotNull", "$i++", "i", "x_a"];
    let corpus = Corpus::new(options, texts);
    assert_eq!(corpus.find_all("is_valid"), texts[..2]);
    assert_eq!(corpus.find_sequence("x.is_valid"), ["x.isValid()"]);
    assert_eq!(corpus.find_all("is_not"), ["isNotNull"]);
    assert_eq!(corpus.find_all("_a"), ["x_a"]);
    assert_eq!(corpus.find_all("i++"), ["$i++"]);
}

#[test]
fn identifiers_of_stop_words_match_as_in_a_scan() {
    let mut random = StdRng::seed_from_u64(2);
    // `owned` is no stop word, but has the stem of one.
    let words = [("Get", "This"), ("User", "Own"), ("Id", "I")];
    let texts = Vec::from_iter((0..200).map(|index| {
        let text = generate_identifier(&mut random).text;
        let text = words.iter().fold(text, |text, (word, stop_word)| text.replace(word, stop_word));
        if index % 5 == 0 { text.replace("Own", "Owned") } else { text }
    }));
    for stemming in [false, true] {
        let options = FullTextOptions::new(TokenizerKind::CodeV3);
        let options = FullTextOptions { remove_stopwords: true, stemming, ..options };
        let corpus = Corpus::new(options, texts.iter().map(String::as_str));
        for text in &corpus.texts {
            assert!(corpus.find_all(text).contains(text), "{text}");
            assert!(corpus.find_sequence(text).contains(text), "{text}");
        }
    }
}

/// Returns 5,000 texts of `words`, which are too large to be read whole.
fn generate_padded_texts(words: &str) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(3);
    let mut generate_padding =
        || String::from_iter((0..2000).map(|_| random.random_range('%'..='/')));
    (0..5000).map(|_| format!("{words} {}", generate_padding())).collect()
}

#[test]
fn identifier_of_stop_words_reads_only_its_candidates() {
    let options =
        FullTextOptions { remove_stopwords: true, ..FullTextOptions::new(TokenizerKind::CodeV3) };
    let (texts, matches) = (
        generate_padded_texts("this.user = $item[i] j++"),
        ["$thisValue", "row_i++", "allRows", "x.asUserName"],
    );
    let corpus = Corpus::new(options, texts.iter().map(String::as_str).chain(matches));
    for (operand, expected) in ["$this", "i++", "__all__", "as_user"].into_iter().zip(matches) {
        assert_eq!(corpus.find_all(operand), [expected]);
        let filter =
            create_filter("text", Predicate::ContainsAllTokens(create_text_query(operand)));
        let share = corpus.measure_read_share(create_query(create_ordering("id"), Some(filter)));
        assert!(share < 0.05, "{operand} reads {share} of the segment");
    }
}

#[test]
fn stemmed_prefix_reads_no_rows() {
    for (language, words, prefix) in
        [(Language::Greek, "γεγονότων", "άνθρωπ"), (Language::English, "serial", "serializ")]
    {
        let texts = generate_padded_texts(words);
        let corpus =
            Corpus::new(create_stemming_options(language), texts.iter().map(String::as_str));
        let score = Score::Bm25("text".into(), create_prefix_query(prefix));
        let share = corpus.measure_read_share(create_query(Ranking::Score(score), None));
        assert!(share < 0.05, "{prefix} reads {share} of the segment");
    }
}

#[test]
fn last_as_prefix_only_adds_matches() {
    let mut random = StdRng::seed_from_u64(1);
    let identifiers = Vec::from_iter((0..100).map(|_| generate_identifier(&mut random).text));
    let texts = identifiers.iter().map(String::as_str).chain(["数据", "据", "数据库", "库"]);
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::Code), texts);
    for operand in &corpus.texts {
        let [expected, actual] = [create_text_query, create_prefix_query].map(|create| {
            [
                corpus.filter_texts(Predicate::ContainsAllTokens(create(operand))),
                corpus.filter_texts(Predicate::ContainsAnyToken(create(operand))),
                corpus.rank_texts(create(operand)),
            ]
        });
        for (expected, actual) in expected.iter().zip(actual) {
            assert!(expected.iter().all(|text| actual.contains(text)), "{operand}: {actual:?}");
        }
    }
}

/// Checks that each prefix of each of `words` finds it, in a filter and in a ranking.
fn assert_prefixes_find_words(options: FullTextOptions, words: &str) {
    let corpus = Corpus::new(options, words.split_whitespace());
    for word in &corpus.texts {
        for (offset, character) in word.char_indices() {
            let prefix = &word[..offset + character.len_utf8()];
            assert!(corpus.find_prefix(prefix).contains(word), "{prefix} misses {word}");
            let ranked_texts = corpus.rank_texts(create_prefix_query(prefix));
            assert!(ranked_texts.contains(word), "BM25 of {prefix} misses {word}");
        }
    }
}

#[test]
fn each_prefix_of_a_stemmed_word_finds_it() {
    use Language::*;
    for (language, words) in [
        (English, "copyright queryset serialization running hoping dying skies possibility user's"),
        (English, "happily frequencies operators internationalizationalisms controlling cafés"),
        (Arabic, "والمكتبات الكتاب سيكتبون"),
        (Danish, "undersøgelserne bestemmelse"),
        (Dutch, "mogelijkheden maan ideeën bedden"),
        (Finnish, "aukkoihin taloissamme kirkkojen"),
        (French, "premières évidemment chevaux commençait complètement employé"),
        (German, "Häusern größten Ergebnisse"),
        (Greek, "άνθρωποι ΠΡΟΣΟΧΗ γεγονότων"),
        (Hungarian, "almákat asszonnyal könyvekben"),
        (Italian, "differenza perché guardandogli"),
        (Norwegian, "hemmelighetene"),
        (Portuguese, "configurações experiência começando"),
        (Romanian, "posibilitatea organizaţiune socialismul"),
        (Russian, "программирование ёлками"),
        (Spanish, "configuración diferencia haciéndola"),
        (Swedish, "möjligheterna"),
        (Tamil, "மரங்களில் அக்காலம்"),
        (TurkishV2, "İSTEKLER Işıkları kitabımızdakiler köpeği"),
    ] {
        for ascii_folding in [false, true] {
            let options = FullTextOptions { ascii_folding, ..create_stemming_options(language) };
            assert_prefixes_find_words(options, words);
        }
    }
}

#[test]
fn each_prefix_of_a_word_finds_it_with_each_tokenizer() {
    use TokenizerKind::*;
    let words = "ΠΡΟΣΟΧΗ ΟΔΟΣ.Α getUserName parseURLs_v2 row_count++ 主数据库连接 ชื่อผู้ใช้งาน";
    for kind in [WordV0, WordV1, WordV2, WordV4, Whitespace, CodeV1, Code, CodeV3] {
        assert_prefixes_find_words(FullTextOptions::new(kind), words);
    }
    let options = FullTextOptions { stemming: true, ..FullTextOptions::new(Code) };
    assert_prefixes_find_words(options, "jsonSerialization is_running copyrightHolders");
}

#[test]
fn stemmed_prefix_matches_its_stem_and_its_continuations_only() {
    let texts = ["used", "user", "serial", "serialization", "usingx"];
    let corpus = Corpus::new(create_stemming_options(Language::English), texts);
    for (prefix, expected) in [("using", &["used", "usingx"][..]), ("serializ", &texts[3..4])] {
        assert_eq!(corpus.find_prefix(prefix), expected);
        assert_eq!(corpus.rank_texts(create_prefix_query(prefix)), expected);
    }
}

#[test]
fn identifier_as_a_prefix_finds_a_word_without_parts() {
    let texts = ["filename", "FILENAME", "fileName", "file", "open"];
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::CodeV3), texts);
    assert_eq!(corpus.find_prefix("fileNa"), texts[..3]);
    assert!(corpus.find_prefix("open fileNa").is_empty());
}

#[test]
fn prefix_matches_both_forms_of_sigma() {
    let texts = ["ΠΡΟΣ", "προσοχη", "ΠΡΟΒΑ"];
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::WordV4), texts);
    for prefix in ["ΠΡΟΣ", "προσ", "προς"] {
        assert_eq!(corpus.find_prefix(prefix), texts[..2], "{prefix}");
    }
}

#[test]
fn prefix_requires_each_character_pair() {
    let texts = ["主数据库连接", "仓库里的主数据"];
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::Code), texts);
    for prefix in ["据库", "数据库", "主数据库"] {
        assert_eq!(corpus.find_prefix(prefix), texts[..1], "{prefix}");
    }
}

#[test]
fn word_on_which_the_stemmer_fails_finds_itself() {
    let corpus = Corpus::new(create_stemming_options(Language::Greek), ["αντίθετε", "ισαισα"]);
    for &word in &corpus.texts {
        assert_eq!(corpus.find_all(word), [word]);
    }
}

#[test]
fn long_word_is_dropped_without_stemming() {
    // The stemmer removes each tatweel, so only a stemmed word is short enough to be a token.
    let words = [200, 2000].map(|count| format!("كت{}اب", "\u{640}".repeat(count)));
    let options = create_stemming_options(Language::Arabic);
    let corpus = Corpus::new(options, words.iter().map(String::as_str));
    assert_eq!(corpus.find_all("كتاب").len(), 1);
}

#[test]
fn first_turkish_revision_ignores_case() {
    let texts = [
        "İstek",
        "istek",
        "İSTEK",
        "İstekler geldi",
        "İSTEKLERİ",
        "Isı",
        "ISI",
        "ısı",
        "isi",
        "sık",
        "SIK",
        "sik",
        "KİTAPLARI",
        "kitabı",
        "OKULLARI",
        "okul",
        "İZMİR'in ışığı",
        "Işık İçin",
        "ID",
        "yeni İstek",
    ];
    let operands =
        texts.into_iter().chain(["kitap", "izmir", "ışık", "ist", "İST", "ıs", "yeni istek", "id"]);
    assert_first_turkish_revision_is_complete(&texts, &Vec::from_iter(operands));
    for (tokenizer, stemming) in [
        (TokenizerKind::WordV4, false),
        (TokenizerKind::WordV4, true),
        (TokenizerKind::Code, false),
    ] {
        let options = FullTextOptions { stemming, ..FullTextOptions::new(tokenizer) };
        let stored =
            Corpus::new(FullTextOptions { language: Language::TurkishV1, ..options }, texts);
        assert_eq!(stored.find_all("id"), ["ID"]);
        assert_eq!(stored.highlight_words(create_text_query("id")), ["ID"]);
        assert_eq!(stored.find_all("sık"), ["sık", "SIK"]);
        assert_eq!(stored.rank_texts(create_text_query("sık")), ["sık", "SIK"]);
        assert_eq!(stored.highlight_words(create_text_query("sık")), ["sık", "SIK"]);
    }
    let options = FullTextOptions {
        language: Language::TurkishV1,
        ascii_folding: true,
        ..FullTextOptions::new(TokenizerKind::WordV2)
    };
    assert_eq!(Corpus::new(options, texts).find_all("id"), ["ID"]);
}

/// Asserts that each of `operands` finds and highlights in `turkish_v1` what it does in `turkish_v2`.
fn assert_first_turkish_revision_is_complete(texts: &[&str], operands: &[&str]) {
    for (tokenizer, stemming, ascii_folding) in [
        (TokenizerKind::WordV4, false, false),
        (TokenizerKind::WordV4, true, false),
        (TokenizerKind::WordV2, false, true),
        (TokenizerKind::Code, false, false),
    ] {
        let [stored, revised] = [Language::TurkishV1, Language::TurkishV2].map(|language| {
            let options = FullTextOptions {
                language,
                stemming,
                ascii_folding,
                ..FullTextOptions::new(tokenizer)
            };
            Corpus::new(options, texts.iter().copied())
        });
        for operand in operands {
            let [found, expected] = [&stored, &revised].map(|corpus| {
                [
                    corpus.find_all(operand),
                    corpus.find_sequence(operand),
                    corpus.find_prefix(operand),
                    corpus.filter_texts(Predicate::ContainsAnyToken(create_text_query(operand))),
                    corpus.rank_texts(create_text_query(operand)),
                    corpus.rank_texts(create_prefix_query(operand)),
                    corpus.highlight_words(create_text_query(operand)),
                    corpus.highlight_words(create_prefix_query(operand)),
                ]
            });
            for (found, expected) in found.iter().zip(&expected) {
                let is_complete = expected.iter().all(|text| found.contains(text));
                assert!(
                    is_complete,
                    "{tokenizer:?}, stemming {stemming}: {operand} gives {found:?}, expected {expected:?}"
                );
            }
        }
        assert_eq!(stored.find_all("id").contains(&"ID"), texts.contains(&"ID"));
    }
}

#[test]
fn second_code_revision_ranks_by_a_trailing_symbol_after_a_leading_one() {
    let distinct_texts = ["$i $i", "$i++ $i", "i++ $i++", "@c @c", "@c# @c"];
    let texts = distinct_texts.into_iter().cycle().take(1000);
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::Code), texts);
    for (operand, expected) in
        [("i++", &["i++ $i++", "$i++ $i", "$i $i"][..]), ("C#", &["@c# @c", "@c @c"])]
    {
        let mut ranked = corpus.rank_texts(create_text_query(operand));
        ranked.dedup();
        assert_eq!(ranked, expected);
    }
}

/// The API's reference specifies this order.
#[test]
fn folding_follows_stemming() {
    let options =
        FullTextOptions { ascii_folding: true, ..create_stemming_options(Language::Spanish) };
    let texts = ["configuración", "configuraciones", "configuracion", "árboles"];
    let corpus = Corpus::new(options, texts);
    assert_eq!(corpus.find_all("configuración"), texts[..2]);
    assert_eq!(corpus.find_all("configuracion"), texts[2..3]);
    assert_eq!(corpus.find_all("arbol"), texts[3..]);
}

#[test]
fn overlong_token_interrupts_a_sequence() {
    let texts = [
        "commit undone",
        "commit abcdefghi undone",
        "é commit abcdefghi undone",
        "commit abcdefghi commit undone abcdefghi",
    ];
    // With 3,000 more rows, both tokens are common and the segment has their pairs.
    for padding_count in [0, 3000] {
        for kind in [TokenizerKind::WordV4, TokenizerKind::Code] {
            let options = FullTextOptions { max_token_length: 8, ..FullTextOptions::new(kind) };
            let padding = std::iter::repeat_n("undone commit", padding_count);
            let corpus = Corpus::new(options, texts.into_iter().chain(padding));
            assert_eq!(corpus.find_sequence("commit undone"), [texts[0], texts[3]], "{kind:?}");
        }
    }
}

#[test]
fn overlong_part_interrupts_an_identifier() {
    let options =
        FullTextOptions { max_token_length: 8, ..FullTextOptions::new(TokenizerKind::Code) };
    let texts = ["get_user_name", "get_abcdefghi_user", "$user_abcdefghi", "$abcdefghi_user"];
    let padding = std::iter::repeat_n("user get", 3000);
    let corpus = Corpus::new(options, texts.into_iter().chain(padding));
    assert_eq!(corpus.find_all("get_user"), ["get_user_name"]);
    assert_eq!(corpus.find_all("$user"), ["$user_abcdefghi"]);
}

#[test]
fn first_turkish_revision_finds_a_prefix_beyond_the_stem() {
    let texts = ["işler insanlar", "İşler", "İNSANLAR", "Işıklarımız", "bilgİlerİ"];
    let operands = ["işl", "İşl", "insanl", "İnsanl", "ışıkl", "IŞIKLARI", "bilgil", "BİLGİLE"];
    assert_first_turkish_revision_is_complete(&texts, &operands);
}

#[test]
fn second_code_revision_finds_a_stop_word_between_two_symbols() {
    let options = FullTextOptions::new(TokenizerKind::Code);
    let corpus =
        Corpus::new(FullTextOptions { remove_stopwords: true, ..options }, ["$a++;", "$a;"]);
    let query = create_text_query("a++");
    assert_eq!(corpus.filter_texts(Predicate::ContainsAnyToken(query.clone())), ["$a++;"]);
    assert_eq!(corpus.find_all("a++"), ["$a++;"]);
    assert_eq!(corpus.highlight_words(query), ["a++"]);
}

#[test]
fn second_code_revision_ranks_by_both_symbols_of_a_stop_word() {
    let options = FullTextOptions::new(TokenizerKind::Code);
    let corpus = Corpus::new(FullTextOptions { remove_stopwords: true, ..options }, ["if#"]);
    assert_eq!(corpus.rank_texts(create_text_query("@if#")), ["if#"], "the query misses");
}

#[test]
fn first_turkish_revision_highlights_a_long_word_in_capitals() {
    let options = FullTextOptions::new(TokenizerKind::WordV4);
    let texts = ["İLİŞKİLENDİRİLEBİLİRLİĞİNİ", "ilişkilendirilebilirliğiniabcdefghijklmnop"];
    let corpus = Corpus::new(FullTextOptions { language: Language::TurkishV1, ..options }, texts);
    let word = "ilişkilendirilebilirliğini";
    for query in [create_text_query(word), create_prefix_query(word)] {
        assert_eq!(corpus.highlight_words(query), texts[..1]);
    }
}

#[test]
fn first_turkish_revision_ignores_mixed_case() {
    let words = Vec::from_iter(
        "bilgi bilgisi bilgilerinizi ışık ışığı ılıklığını kitap kitabı kitaplarınızı sıkı sıkıntılı \
         iyi iyiliği ilişkilendirici izmir'in altı kapısı okullarımızdaki ısıtıcı yazı yazıcı"
            .split(' '),
    );
    let mut random = StdRng::seed_from_u64(0);
    let mut vary_case = |letter: char| match letter {
        _ if random.random() => letter,
        'i' => 'İ',
        'ı' => 'I',
        _ => letter.to_ascii_uppercase(),
    };
    let texts = words.iter().cycle().take(12 * words.len());
    let texts =
        Vec::from_iter(texts.map(|word| String::from_iter(word.chars().map(&mut vary_case))));
    let texts = Vec::from_iter(texts.iter().map(String::as_str).chain(["bilgİ"]));
    assert_first_turkish_revision_is_complete(&texts, &[&words, &texts[..words.len()]].concat());
}

#[test]
fn second_code_revision_highlights_a_prefix_between_two_symbols() {
    let corpus = Corpus::new(FullTextOptions::new(TokenizerKind::Code), ["$if++", "@foo"]);
    for (prefix, text, word) in [("$i#", "$if++", "$if"), ("@f#", "@foo", "@foo")] {
        assert_eq!(corpus.rank_texts(create_prefix_query(prefix)), [text]);
        assert_eq!(corpus.highlight_words(create_prefix_query(prefix)), [word]);
    }
}

fn create_first_turkish_options() -> FullTextOptions {
    let options = FullTextOptions::new(TokenizerKind::WordV4);
    FullTextOptions { language: Language::TurkishV1, remove_stopwords: true, ..options }
}

#[test]
fn first_turkish_revision_drops_a_stop_word_in_capitals() {
    let corpus = Corpus::new(create_first_turkish_options(), ["İÇİN ev", "okul"]);
    assert_eq!(corpus.rank_texts(create_text_query("İÇİN okul")), ["okul"]);
    assert_eq!(corpus.highlight_words(create_text_query("İçin okul")), ["okul"]);
}

/// The lowercase of the long word exceeds `max_token_length` only in `turkish_v2`.
#[test]
fn first_turkish_revision_requires_a_long_word_with_dotless_capitals() {
    let texts = ["IŞIK SINIFLANDIRILAMAYACAKLARINDANMIŞSINIZ", "IŞIK"];
    let corpus = Corpus::new(create_first_turkish_options(), texts);
    let operand = texts[0].replace("IŞIK", "ışık");
    assert_eq!(corpus.find_all(&operand), texts[..1]);
    assert_eq!(corpus.find_sequence(&operand), texts[..1]);
}

/// Asserts that random operands of `words` find with the `stored` options what they do with the `revised` ones.
fn assert_revision_adds_no_rows(stored: FullTextOptions, revised: FullTextOptions, words: &str) {
    let (words, mut random) = (Vec::from_iter(words.split(' ')), StdRng::seed_from_u64(0));
    let texts = Vec::from_iter((0..150).map(|index| {
        Vec::from_iter((0..=index % 3).map(|_| *words.choose(&mut random).unwrap())).join(" ")
    }));
    let corpora =
        [stored.clone(), revised].map(|o| Corpus::new(o, texts.iter().map(String::as_str)));
    let prefixes = Vec::from_iter(words.iter().map(|word| String::from_iter(word.chars().take(2))));
    for operand in texts[..60].iter().chain(&prefixes).map(String::as_str).chain(words) {
        for query in [create_text_query(operand), create_prefix_query(operand)] {
            let filters = [
                Predicate::ContainsAllTokens(query.clone()),
                Predicate::ContainsAnyToken(query.clone()),
                Predicate::ContainsTokenSequence(create_text_query(operand)),
            ];
            let scores = filters.map(|predicate| Score::Filter(create_filter("text", predicate)));
            for score in scores.into_iter().chain([Score::Bm25("text".into(), query)]) {
                let query = create_query(Ranking::Score(score.clone()), None);
                let [found, expected] = corpora.each_ref().map(|c| c.query_texts(query.clone()));
                let missed = expected.iter().find(|text| !found.contains(text));
                assert_eq!(missed, None, "{score:?} misses a row with {stored:?}");
            }
        }
    }
}

#[test]
fn first_turkish_revision_finds_the_words_that_only_one_revision_drops() {
    let words = "ev okul için İÇİN İle nasıl NASIL SIZ sız sızıntı BIR İLİŞKİLENDİRİLEBİLİRLİĞİNİ \
        ilişkilendirilebilirliğini ilişkilendirilebilirlik";
    for tokenizer in [TokenizerKind::WordV4, TokenizerKind::Code] {
        for (stemming, remove_stopwords) in [(false, true), (true, false), (true, true)] {
            let stored = FullTextOptions {
                tokenizer,
                stemming,
                remove_stopwords,
                ..create_first_turkish_options()
            };
            let revised = FullTextOptions { language: Language::TurkishV2, ..stored.clone() };
            assert_revision_adds_no_rows(stored, revised, words);
        }
    }
}

#[test]
fn second_code_revision_finds_what_the_third_does_for_two_symbols() {
    for remove_stopwords in [false, true] {
        let [stored, revised] = [TokenizerKind::Code, TokenizerKind::CodeV3]
            .map(|kind| FullTextOptions { remove_stopwords, ..FullTextOptions::new(kind) });
        let words = "#c# $c# #c c @if# if# $if# $i++ i++ $rowCount++ rowcount++ $rowcount row";
        assert_revision_adds_no_rows(stored, revised, words);
    }
}

/// `turkish_v1` drops `SIZ` as the stop word `siz`.
#[test]
fn first_turkish_revision_highlights_a_word_that_it_drops_as_a_stop_word() {
    let corpus = Corpus::new(create_first_turkish_options(), ["SIZ siz sinema"]);
    assert_eq!(corpus.highlight_words(create_text_query("sız")), ["SIZ"]);
    assert_eq!(corpus.highlight_words(create_prefix_query("si")), ["sinema"]);
}
