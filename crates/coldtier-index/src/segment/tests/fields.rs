//! Keys, dictionaries and columns against a map built from the documents.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use proptest::prelude::{any, prop_assert_eq, proptest};

use super::*;
use crate::format::KeyRange;
use crate::segment::postings::END_ORDINAL;
use crate::segment::{Field, Term, decode_key, encode_key};

/// Term frequencies by key and ordinal.
type ReferenceIndex = BTreeMap<Vec<u8>, BTreeMap<u32, u32>>;

fn build_reference(
    fixture: &Fixture,
    attribute: &Attribute,
    list_keys: impl Fn(&Value) -> Vec<Vec<u8>>,
) -> ReferenceIndex {
    let mut index = ReferenceIndex::new();
    for (ordinal, document) in (0..).zip(&fixture.documents) {
        for key in document.get_value(attribute.id).into_iter().flat_map(&list_keys) {
            *index.entry(key).or_default().entry(ordinal).or_default() += 1;
        }
    }
    index
}

fn collect_postings(term: &Term) -> Result<BTreeMap<u32, u32>> {
    let (mut cursor, mut postings) = (term.postings.open_cursor()?, BTreeMap::new());
    while cursor.get_ordinal() != END_ORDINAL {
        postings.insert(cursor.get_ordinal(), cursor.get_frequency());
        cursor.advance_by(1)?;
    }
    assert_eq!(term.postings.get_document_count() as usize, postings.len());
    Ok(postings)
}

async fn assert_dictionary(field: Field<'_>, reference: &ReferenceIndex) -> Result<()> {
    let keys: Vec<_> = reference.keys().cloned().collect();
    assert_eq!(field.get_term_count() as usize, keys.len());
    assert_eq!(field.read_keys(&(0..field.get_term_count()).collect::<Vec<_>>()).await?, keys);
    // Prefixes and extensions of stored keys fall between terms and between blocks.
    let variants = |key: &Vec<u8>| {
        [key.clone(), [key, &[0][..]].concat(), key[..key.len().saturating_sub(1)].to_vec()]
    };
    let probes: Vec<_> = keys.iter().flat_map(variants).chain([vec![], vec![255; 20]]).collect();
    for (key, term) in probes.iter().zip(field.find_terms(&probes).await?) {
        assert_eq!(term.as_ref().map(|term| term.rank as usize), keys.binary_search(key).ok());
        assert_eq!(term.as_ref().map(collect_postings).transpose()?.as_ref(), reference.get(key));
    }
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..50 {
        let [lower, upper] = [(); 2].map(|()| {
            let key = probes[rng.random_range(0..probes.len())].as_slice();
            [Bound::Included(key), Bound::Excluded(key), Bound::Unbounded][rng.random_range(0..3)]
        });
        let is_bounded = |key: &[u8]| RangeBounds::<[u8]>::contains(&(lower, upper), key);
        assert_range(field, &KeyRange::from_bounds(lower, upper), &keys, is_bounded).await?;
        let prefix = &probes[rng.random_range(0..probes.len())];
        assert_range(field, &KeyRange::from_prefix(prefix), &keys, |key| key.starts_with(prefix))
            .await?;
    }
    Ok(())
}

async fn assert_range(
    field: Field<'_>,
    range: &KeyRange,
    keys: &[Vec<u8>],
    is_expected: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let expected: Vec<_> = (0..).zip(keys.to_vec()).filter(|(_, key)| is_expected(key)).collect();
    let mut scanned = Vec::new();
    let collect_term = |key: &[u8], term: Term| {
        scanned.push((term.rank, key.to_vec()));
        Ok(())
    };
    field.scan_terms(range, collect_term).await?;
    assert_eq!(scanned, expected);
    assert!(field.find_ranks(range).await?.eq(expected.iter().map(|(rank, _)| *rank)));
    Ok(())
}

async fn assert_column(field: Field<'_>, expected: &[Option<u32>]) -> Result<()> {
    let row_count = expected.len() as u32;
    let ordinals: Vec<_> = (0..row_count).collect();
    assert_eq!(field.get_column().read_values(&ordinals).await?, expected);
    let values = field.get_column().read_all().await?;
    assert!((0..row_count).all(|ordinal| values.get(ordinal) == expected[ordinal as usize]));
    assert_eq!(field.get_totals().document_count as usize, expected.iter().flatten().count());
    Ok(())
}

pub(super) fn assert_text_field(fixture: &Fixture) {
    let attribute = fixture.get_attribute("text");
    let list_tokens = |value: &Value| -> Vec<Vec<u8>> {
        let Value::String(text) = value else { panic!("{value:?} is not a string") };
        text.split_whitespace().map(Vec::from).collect()
    };
    let list_keys = |value: &Value| {
        let common_tokens = fixture.segment.get_common_tokens(attribute.id).unwrap();
        let tokens = list_tokens(value);
        let pairs = tokens.array_windows().filter_map(|pair: &[_; 2]| {
            let [first, second] = pair.each_ref().map(|token| str::from_utf8(token).unwrap());
            common_tokens.find_pair_key(first, second).map(Vec::from)
        });
        BTreeSet::from_iter(pairs).into_iter().chain(tokens).collect()
    };
    let reference = &build_reference(fixture, attribute, list_keys);
    let get_length =
        |document: &Document| Some(list_tokens(document.get_value(attribute.id)?).len() as u32);
    let lengths: &Vec<_> = &fixture.documents.iter().map(get_length).collect();
    fixture.run_plan(|reader| async move {
        let field = fixture.segment.open_text_field(&reader, "text", attribute)?;
        assert_dictionary(field, reference).await?;
        assert_column(field, lengths).await
    });
}

fn assert_value_field(fixture: &Fixture, name: &str) {
    let attribute = fixture.get_attribute(name);
    let reference = &build_reference(fixture, attribute, |value| match value {
        Value::Array(elements) => elements.iter().filter_map(encode_key).collect(),
        scalar => vec![encode_key(scalar).unwrap()],
    });
    let keys: Vec<_> = reference.keys().collect();
    let get_rank = |document: &Document| {
        let key = encode_key(document.get_value(attribute.id)?);
        Some(key.map_or(0, |key| keys.binary_search(&&key).unwrap() as u32))
    };
    let ranks: &Vec<_> = &fixture.documents.iter().map(get_rank).collect();
    fixture.run_plan(|reader| async move {
        let field = fixture.segment.open_value_field(&reader, name, attribute)?;
        assert_dictionary(field, reference).await?;
        assert_column(field, ranks).await
    });
}

#[test]
fn fields_equal_the_reference() {
    let cases = (0..).zip([0, 1, 17, 300, 5000]);
    for fixture in cases.map(|(seed, row_count)| Fixture::generate(seed, row_count)) {
        assert_text_field(&fixture);
        for name in ["path", "int", "uint", "float", "bool", "uuid", "datetime", "tags"] {
            assert_value_field(&fixture, name);
        }
    }
}

#[test]
fn long_common_prefixes_keep_the_root_small() {
    let schema = create_schema_with(&[("path", ValueType::Scalar(ScalarType::String))]);
    let create_document = |index| Document {
        id: Id::Uint(index),
        attributes: vec![(AttributeId(0), Value::String(format!("{index:a>4000}")))],
    };
    let fixture = Fixture::build(schema, (0..1000).map(create_document).collect());
    assert!(fixture.segment.get_root_length() < 8 << 10);
    assert_value_field(&fixture, "path");
}

#[test]
fn long_keys_of_many_runs_are_sorted_and_distinct() {
    let schema = create_schema_with(&[
        ("path", ValueType::Scalar(ScalarType::String)),
        ("tags", ValueType::Array(ScalarType::String)),
    ]);
    // The keys repeat, start with each other, and differ in later passes of the sort.
    let mut rng = StdRng::seed_from_u64(0);
    let mut create_value = || {
        let length = [0, 509, 510, 511, 512, 3000, 9000, 20_000][rng.random_range(0..8)];
        let ending = format!("{:b}", rng.random_range(1..32));
        let first = if rng.random_ratio(1, 10) { "w" } else { "x" };
        Value::String([first, &"x".repeat(length), &ending[1..].replace('0', "\0")].concat())
    };
    let create_document = |index| {
        let tags = Value::Array((0..index % 3).map(|_| create_value()).collect());
        let attributes = vec![(AttributeId(0), create_value()), (AttributeId(1), tags)];
        Document { id: Id::Uint(index), attributes }
    };
    let fixture = Fixture::build(schema, (0..4000).map(create_document).collect());
    assert_value_field(&fixture, "path");
    assert_value_field(&fixture, "tags");
}

proptest! {
    #[test]
    fn keys_preserve_order_and_value(
        signed in any::<[i64; 2]>(),
        unsigned in any::<[u64; 2]>(),
        floats in any::<[f64; 2]>(),
        strings in any::<[String; 2]>(),
        uuids in any::<[u128; 2]>(),
    ) {
        let cases = [
            (ScalarType::Int, signed.map(Value::Int), signed[0].cmp(&signed[1])),
            (ScalarType::Datetime, signed.map(Value::Datetime), signed[0].cmp(&signed[1])),
            (ScalarType::Uint, unsigned.map(Value::Uint), unsigned[0].cmp(&unsigned[1])),
            (ScalarType::Float, floats.map(Value::Float), floats[0].partial_cmp(&floats[1]).unwrap()),
            (ScalarType::String, strings.clone().map(Value::String), strings[0].cmp(&strings[1])),
            (ScalarType::Uuid, uuids.map(Value::Uuid), uuids[0].cmp(&uuids[1])),
        ];
        for (scalar_type, values, expected_order) in cases {
            let keys = values.each_ref().map(|value| encode_key(value).unwrap());
            prop_assert_eq!(keys[0].cmp(&keys[1]), expected_order);
            prop_assert_eq!(&decode_key(scalar_type, &keys[0]).unwrap(), &values[0]);
        }
    }
}
