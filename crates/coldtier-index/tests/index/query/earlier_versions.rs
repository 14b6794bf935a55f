//! Queries of the frozen segments of format versions 1 and 2.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId};
use flate2::read::GzDecoder;

use super::fixture::*;
use super::generator::Generator;
use super::reference::{Reference, assert_results_match};

/// Returns a namespace for each segment of a fixture. Its documents are in the order of their ordinals.
pub(super) fn load_namespaces(name: &str) -> Vec<Namespace> {
    let path = format!("{}/tests/fixtures/earlier_versions/{name}.gz", env!("CARGO_MANIFEST_DIR"));
    let mut bytes = Vec::new();
    GzDecoder::new(File::open(path).unwrap()).read_to_end(&mut bytes).unwrap();
    let load_namespace = |(schema, root, data): (Schema, Bytes, Bytes)| {
        let mut namespace = Namespace::new(schema.clone());
        let name = SegmentName { generation: 0, nonce: 0 };
        let segment = Arc::new(Segment::open(root, DataLocation::Object(name)).unwrap());
        assert!(segment.get_format_version() < FormatVersion::V3);
        namespace.objects.insert(name, data);
        namespace.snapshot.segments.push(LiveSegment::new(
            SegmentId(0),
            segment.clone(),
            Arc::default(),
        ));
        let ordinals = Vec::from_iter(0..segment.get_row_count());
        let read_documents =
            |reader| async move { segment.read_documents(&reader, &schema, &ordinals).await };
        namespace.documents = namespace.run_plan(read_documents).0.unwrap();
        namespace
    };
    postcard::from_bytes::<Vec<_>>(&bytes).unwrap().into_iter().map(load_namespace).collect()
}

fn rebuild_namespace(namespace: &Namespace) -> Namespace {
    let mut rebuilt = Namespace::new(Schema::clone(&namespace.snapshot.schema));
    rebuilt.add_segment(&namespace.documents, &[], false);
    rebuilt
}

#[test]
fn results_equal_a_linear_scan_beside_a_current_segment() {
    let [first, second] = ["generated-1", "generated-2"].map(load_namespaces);
    let sort_documents = |namespace: &Namespace| {
        let mut documents = namespace.documents.clone();
        documents.sort_by(|left, right| left.id.cmp(&right.id));
        documents
    };
    assert!(first.iter().map(sort_documents).eq(second.iter().map(sort_documents)));
    for (seed, mut namespace) in (0..).zip(first.into_iter().chain(second)) {
        let rebuilt = rebuild_namespace(&namespace);
        // Every third row moves to a current segment.
        let moved = Vec::from_iter(rebuilt.documents.iter().skip(1).step_by(3).cloned());
        let ordinals = (1..rebuilt.documents.len() as u32).step_by(3).collect();
        namespace.snapshot.segments[0] = namespace.snapshot.segments[0].without_rows(&ordinals);
        namespace.add_segment(&moved, &[], true);
        let schema = &rebuilt.snapshot.schema;
        let mut generator = Generator::new(seed, Schema::clone(schema), 30, 8);
        let reference = Reference { schema, documents: &rebuilt.documents };
        for _ in 0..400 {
            let request = generator.generate_request();
            let (actual, label) =
                (namespace.run_request(&request).0.unwrap(), format!("{seed}: {request:?}"));
            assert_results_match(actual, reference.execute_request(&request), &label);
        }
    }
}

/// Returns each text and word of `namespace`, in three cases, and each of their prefixes.
fn list_operands(namespace: &Namespace) -> BTreeSet<String> {
    let (attribute_id, mut operands) =
        (namespace.snapshot.schema.attributes["text"].id, BTreeSet::new());
    for document in &namespace.documents {
        let Some(Value::String(text)) = document.get_value(attribute_id) else { continue };
        for part in text.split_whitespace().chain([text.as_str()]).filter(|part| part.len() < 100) {
            for spelling in [part.into(), part.to_lowercase(), part.to_uppercase()] {
                operands.extend(spelling.char_indices().map(|(end, _)| spelling[..end].to_owned()));
                operands.insert(spelling);
            }
        }
    }
    operands
}

/// Returns the three token filters and the BM25 ranking of `text`, for up to 1,000 rows.
pub(super) fn list_text_queries(text: TextQuery) -> Vec<RowQuery> {
    let predicates = [
        Predicate::ContainsAllTokens,
        Predicate::ContainsAnyToken,
        Predicate::ContainsTokenSequence,
    ];
    let filters = predicates.map(|create| Some(create_filter("text", create(text.clone()))));
    let queries = filters.map(|filter| create_query(create_ordering("id"), filter));
    let ranked = create_query(Ranking::Score(Score::Bm25("text".into(), text)), None);
    queries.into_iter().chain([ranked]).map(|query| RowQuery { limit: 1000, ..query }).collect()
}

/// Version 2 lacks the keys of unstemmed words, of omitted words and of the parts of stop words.
#[test]
fn text_queries_equal_those_of_a_segment_with_word_keys() {
    let namespaces = load_namespaces("texts-2");
    assert!(namespaces.len() > 20);
    for namespace in namespaces {
        let rebuilt = rebuild_namespace(&namespace);
        for (operand, last_as_prefix) in
            list_operands(&namespace).iter().flat_map(|o| [(o, false), (o, true)])
        {
            let text = TextQuery { last_as_prefix, ..create_text_query(operand) };
            let request = create_request(list_text_queries(text));
            assert_eq!(
                namespace.run_request(&request).0,
                rebuilt.run_request(&request).0,
                "{request:?}"
            );
        }
    }
}
