//! The indexes that a large segment has without a schema setting: token pairs and small dictionaries.

use std::sync::LazyLock;

use coldtier_index::model::*;
use rand::Rng;

use super::fixture::*;
use super::generator::Generator;

/// The same rows in segments that are too small for an optional index, and in a large one.
static NAMESPACES: LazyLock<[Namespace; 2]> = LazyLock::new(|| {
    let mut generator = Generator::new(0, create_schema(ScalarType::String), 400, 30);
    let mut schema = generator.schema.clone();
    let mut add_attribute = |name: &str, source: &str, full_text| {
        let id = AttributeId(schema.attributes.len() as u32);
        let (filterable, regex) = (false, false);
        let attribute = Attribute { id, filterable, regex, full_text, ..schema.attributes[source] };
        schema.attributes.insert(name.into(), attribute);
        id
    };
    let [file_hash, unique, padding] =
        ["file_hash", "unique", "padding"].map(|name| add_attribute(name, "path", None));
    let tokens = add_attribute(
        "tokens",
        "tags",
        Some(FullTextOptions::new(TokenizerKind::PreTokenizedArray)),
    );
    let generate_document = |number| {
        let mut document = generator.generate_document(number);
        let words = (0..5).map(|_| Value::String(generator.generate_text(1..=1)));
        document.set_value(tokens, Value::Array(words.collect()));
        if number > 100 {
            document.set_value(file_hash, Value::String(format!("{:064x}", number / 20)));
        }
        let mut generate_string = |length| {
            Value::String((0..length).map(|_| generator.random.random_range('!'..'~')).collect())
        };
        document.set_value(unique, generate_string(100));
        document.set_value(padding, generate_string(2000));
        document
    };
    let documents = Vec::from_iter((0..5000).map(generate_document));
    let [mut small, mut large] = [(); 2].map(|()| Namespace::new(schema.clone()));
    documents.chunks(2000).for_each(|chunk| small.add_segment(chunk, &[], false));
    large.add_segment(&documents[50..], &documents[..50], false);
    large.add_segment(&documents[..50], &[], true);
    [small, large]
});

/// Checks that both layouts agree. Returns the rounds of the large segment, and the share of it that they read.
fn measure_reads(query: RowQuery) -> (usize, f64) {
    let (request, [small, large]) = (create_request(vec![query]), &*NAMESPACES);
    let (actual, rounds) = large.run_request(&request);
    assert_eq!(actual.unwrap(), small.run_request(&request).0.unwrap(), "{request:?}");
    (rounds.len(), large.compute_read_share(&rounds))
}

fn create_listing(filter: Option<Filter>, attributes: &[&str]) -> RowQuery {
    let projection = Projection::Include(attributes.iter().map(|&name| name.into()).collect());
    RowQuery { limit: 5000, projection, ..create_query(create_ordering("id"), filter) }
}

#[test]
fn token_pairs_select_the_same_rows_as_verification() {
    let measure_sequence = |attribute, text: &str, last_as_prefix| {
        let input = TextInput::Tokens(text.split(' ').map(String::from).collect());
        let query = TextQuery { input, last_as_prefix };
        let filter = create_filter(attribute, Predicate::ContainsTokenSequence(query));
        measure_reads(create_listing(Some(filter), &[]))
    };
    let mut generator = Generator::new(1, create_schema(ScalarType::String), 200, 0);
    for attribute in ["text", "titles", "tokens"] {
        assert_eq!(measure_sequence(attribute, "w1 w2", false).0, 1, "{attribute}");
        for index in 0..60 {
            measure_sequence(attribute, &generator.generate_text(2..=3), index % 4 == 0);
        }
    }
}

#[test]
fn listing_reads_small_dictionaries_instead_of_rows() {
    let attributes = ["path", "file_hash", "size", "public", "modified"];
    let (round_count, share) = measure_reads(create_listing(None, &attributes));
    assert!(round_count <= 2 && share < 0.05, "{round_count} rounds read {share} of the segment");
    for attribute in ["unique", "weight", "tags"] {
        let (_, share) = measure_reads(create_listing(None, &["path", attribute]));
        assert!(share > 0.5, "{attribute} has no field that restores its values");
    }
}
