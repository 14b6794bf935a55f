//! The format version of a segment.

use twox_hash::XxHash3_64;

use super::*;

/// Uses a hash because `rand` may change its output.
fn build_fixture() -> Fixture {
    let string_type = ValueType::Scalar(ScalarType::String);
    let schema = create_schema_with(&[("text", string_type), ("path", string_type)]);
    let create_document = |id: u64| {
        let create_word = |index| {
            let hash = XxHash3_64::oneshot(format!("{id} {index}").as_bytes());
            format!("word{}", (hash >> 50) >> (hash % 14))
        };
        let words = Vec::from_iter((0..2 + id % 60).map(create_word));
        let values = [words.join(" "), words[..2].join("/")].map(Value::String);
        Document { id: Id::Uint(id), attributes: (0..).map(AttributeId).zip(values).collect() }
    };
    Fixture::build_in_version(schema, (0..20_000).map(create_document).collect(), FormatVersion::V3)
}

/// During a rolling upgrade, nodes of release 0.3 read what this build writes.
#[test]
fn segment_has_the_bytes_of_release_0_3() {
    let fixture = build_fixture();
    assert_eq!(fixture.segment.get_format_version(), FormatVersion::V3);
    round_trip::assert_round_trip(&fixture);
    fields::assert_text_field(&fixture);
    let checksums =
        [&fixture.segment.encode_root(), &fixture.data].map(|bytes| XxHash3_64::oneshot(bytes));
    assert_eq!(checksums, [5783471298422998497, 2354579017849079679]);
}

#[test]
fn unknown_version_is_rejected_by_number() {
    let fixture = Fixture::generate(0, 1);
    let root = [&[200], &fixture.segment.encode_root()[1..]].concat();
    let error = Segment::open(root.into(), DataLocation::Inline(fixture.data)).unwrap_err();
    assert!(error.to_string().contains("format version is 200"), "{error}");
}
