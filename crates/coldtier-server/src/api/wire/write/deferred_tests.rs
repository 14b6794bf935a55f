//! A write whose rows stay in its body has the same meaning as one that is decoded at once.

use proptest::prelude::*;

use super::*;
use crate::api::error::ErrorKind;
use crate::api::wire::vector::encode_base64_vector;

type Outcome = Result<(WriteRequest, [Vec<UntypedRow>; 3], WriteSummary), ErrorKind>;

fn parse_body(body: &str, decoded_size: usize) -> Outcome {
    let parsed = parse_sized_write(&Bytes::copy_from_slice(body.as_bytes()), decoded_size);
    let ParsedWrite::Rows(request, summary) = parsed.map_err(|error| error.get_kind())? else {
        panic!("{body} is a copy");
    };
    let rows = RowKind::ALL.map(|kind| {
        let rows = Vec::from_iter(request.iter_rows(kind).map(|row| row.unwrap().into_owned()));
        assert_eq!(rows.len(), request.count_rows(kind));
        rows
    });
    let (upserts, patches, deletes, deferred_rows) = Default::default();
    Ok((WriteRequest { upserts, patches, deletes, deferred_rows, ..*request }, rows, summary))
}

/// Returns whether `body` is valid.
fn compare_parsers(body: &str) -> bool {
    let (expected, actual) = (parse_body(body, 0), parse_body(body, usize::MAX));
    assert!(actual == expected, "{body}: {:?}, expected {:?}", actual.err(), expected.err());
    expected.is_ok()
}

#[test]
fn valid_bodies_have_the_same_rows() {
    for body in [
        "\u{feff}{}",
        r#"{"upsert_rows": [ ], "deletes": [], "patch_rows": null, "patch_columns": {"id": []}}"#,
        r#"{"deletes":[1,-2 , "a],\"" ,3.5e1,null,[1,[]]
            ]}"#,
        r#"{"upsert_rows": [{"a": [true], "id": 1, "vector": [1, 2], "b": "\ud800"}, {"id": "x"}],
            "upsert_columns": {"c": [null, []], "id": [2, 3], "vector": [null, "AACAPw=="]},
            "patch_rows": [{"id": 4, "a": null}], "patch_columns": {"id": [5], "a": [[1]]},
            "upsert_condition": ["a", "Eq", {"$ref_new": "a"}], "return_affected_ids": true}"#,
        r#"{"deletes": ["\udc00", "a"], "upsert_rows": [{"id": "\ud800x", "\ud801": ["\ud802"]}, {"id": "b"}],
            "patch_columns": {"id": ["c", "d"], "a": ["\ud83d\ude00\ud83d", "e"]}}"#,
        r#"{"upsert_columns": {"id": [1], "\ud800": [1]}, "delete_by_filter": ["a", "Eq", "\ud800"]}"#,
        r#"{"upsert_columns": {"vector": [ -1, 2e0 ,3,4 ], "id": [1, 2]}}"#,
    ] {
        assert!(compare_parsers(body), "{body}");
    }
}

#[test]
fn invalid_bodies_have_the_same_error() {
    for field in [
        r#""upsert_rows": 1"#,
        r#""upsert_rows": {"id": 1}"#,
        r#""upsert_rows": [1]"#,
        r#""upsert_rows": [{"a": 1}]"#,
        r#""upsert_rows": [{"id": 1},]"#,
        r#""upsert_rows": [{"id": 1, "a": {}}]"#,
        r#""upsert_rows": [{"id": 1, "a": 1e999}]"#,
        r#""upsert_rows": [{"id": 1, "vector": [1], "vector": [1]}]"#,
        r#""deletes": "a""#,
        r#""deletes": [{}]"#,
        r#""deletes": [1], "patch_condition": ["a", "Eq", 1]"#,
        r#""patch_columns": {"a": [1]}"#,
        r#""patch_columns": {"id": 1}"#,
        r#""patch_columns": {"id": [1], "a": null}"#,
        r#""patch_columns": {"id": [1], "a": [1, 2]}"#,
        r#""patch_columns": {"id": [1], "vector": []}"#,
        r#""patch_columns": {"id": [], "vector": [1]}"#,
        r#""patch_columns": {"id": [1, 2], "vector": [1, 2, 3]}"#,
        r#""patch_columns": {"id": [1], "vector": ""}"#,
        r#""patch_columns": {"id": [1], "vector": "AAAA"}"#,
        r#""patch_columns": {"id": [1], "vector": "AA!APw=="}"#,
        r#""patch_columns": {"id": [1], "vector": "AA\nAPw=="}"#,
        r#""patch_columns": {"id": [1], "vector": "AA\u0143APw=="}"#,
        r#""deletes": [1], "copy_from_namespace": "a""#,
    ] {
        assert!(!compare_parsers(&format!("{{{field}}}")), "{field}");
    }
}

#[test]
fn each_offset_of_many_string_ids_has_the_id_of_its_operation() {
    let deletes = Vec::from_iter((0..140_000).map(|index| format!("{index:064}")));
    let body = format!(
        r#"{{"deletes": {deletes:?}, "patch_rows": [{{"a": null, "id": "\ud83d\ude00"}}],
            "upsert_rows": [ {{"a": "id", "vector": [1], "\u0069d": "a\"\u00e9"}} , {{"id": ""}}],
            "upsert_columns": {{"a": ["x", "y"], "id": [ "b\/" ,"c"]}},
            "patch_columns": {{"id": ["d"]}}}}"#
    );
    let body = Bytes::from(body);
    let Ok(ParsedWrite::Rows(request, _)) = parse_sized_write(&body, usize::MAX) else {
        panic!("the body is invalid");
    };
    let source = &request.deferred_rows.as_ref().unwrap().0;
    let rows = RowKind::ALL.into_iter().flat_map(|kind| source.iter_rows(kind));
    let expected = Vec::from_iter(rows.map(|row| Some(row.unwrap().id.clone())));
    assert_eq!(expected.len(), deletes.len() + 6);
    assert!(source.iter_id_offsets().map(|offset| source.read_id(offset)).eq(expected));
}

proptest! {
    #[test]
    fn concatenated_vectors_are_divided_alike(row_count in 1..8_usize, dimension_count in 1..8_usize) {
        let elements = Vec::from_iter((0..row_count * dimension_count).map(|index| index as f32 / 7.0));
        let ids = Vec::from_iter(0..row_count);
        let digits = format!("{:?}", encode_base64_vector(&elements));
        // As the JSON writers of PHP, .NET and Gson escape them.
        let escaped = digits.replace('/', "\\/").replace('+', "\\u002B").replace('=', "\\u003d");
        let bodies = [format!("{elements:?}"), digits, escaped]
            .map(|vector| format!(r#"{{"upsert_columns": {{"id": {ids:?}, "vector": {vector}}}}}"#));
        for body in &bodies {
            prop_assert!(compare_parsers(body));
            prop_assert!(parse_body(body, 0) == parse_body(&bodies[0], 0));
        }
    }
}
