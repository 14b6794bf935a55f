//! Documents and ids read back as they were added.

use roaring::RoaringBitmap;

use super::*;
use crate::segment::{FieldTotals, LiveSegment, SegmentId};

pub(super) fn assert_round_trip(fixture: &Fixture) {
    let (segment, ordinals) = (&fixture.segment, &fixture.list_ordinals());
    let ids: &Vec<_> = &fixture.documents.iter().map(|document| document.id.clone()).collect();
    fixture.run_plan(|reader| async move {
        let documents = segment.read_documents(&reader, &fixture.schema, ordinals).await?;
        assert!(documents == fixture.documents);
        assert!(segment.read_ids(&reader, ordinals).await? == *ids);
        let found = segment.find_ids(&reader, ids).await?;
        assert!(found.into_iter().eq(ordinals.iter().copied().map(Some)));
        assert_eq!(segment.find_ids(&reader, &[Id::Uint(u64::MAX)]).await?, [None]);
        Ok(())
    });
}

#[test]
fn reads_documents_and_ids_of_every_type() {
    for (seed, row_count) in (0..).zip([0, 1, 2, 31, 32, 33, 129, 1000, 3000]) {
        assert_round_trip(&Fixture::generate(seed, row_count));
    }
}

#[test]
fn reads_rows_in_the_requested_order() {
    let fixture = &Fixture::generate(1, 200);
    let ordinals = [199, 0, 1, 77, 0, 199];
    let (documents, _) = fixture.run_plan(|reader| async move {
        assert!(fixture.segment.read_rows(&reader, &[200]).await.is_err());
        fixture.segment.read_documents(&reader, &fixture.schema, &ordinals).await
    });
    assert_eq!(documents, ordinals.map(|ordinal| fixture.documents[ordinal as usize].clone()));
}

#[test]
fn reads_stored_vector_bytes() {
    let fixture = &Fixture::generate(2, 100);
    let id = fixture.get_attribute("vector").id;
    let (rows, _) =
        fixture.run_plan(|reader| async move { fixture.segment.read_rows(&reader, &[42]).await });
    let Some(Value::Vector(Vector::F32(expected))) = fixture.documents[42].get_value(id) else {
        panic!("the document has no f32 vector");
    };
    assert_eq!(
        rows[0].get_vector_bytes(id).unwrap(),
        expected.iter().flat_map(|x| x.to_le_bytes()).collect::<Vec<_>>()
    );
}

#[test]
fn spilled_parallel_build_equals_the_in_memory_build() {
    // 72 MB of rows exceed the spill limit and the threshold of a parallel build.
    let mut documents = generate_documents(3, 1200);
    let bytes_id = create_schema().attributes["bytes"].id;
    for (index, document) in documents.iter_mut().enumerate() {
        document.set_value(bytes_id, Value::Bytes(vec![index as u8; 60_000]));
    }
    let scratch_directory = tempfile::tempdir().unwrap();
    let mut builder = SegmentBuilder::new(
        create_schema().into(),
        FormatVersion::LATEST,
        Some(scratch_directory.path().to_owned()),
    );
    documents.iter().for_each(|document| builder.add_document(document).unwrap());
    let mut data = Vec::new();
    let built = builder.write_segment(&mut data).unwrap();

    let fixture = Fixture::build(create_schema(), documents);
    assert!(built.root == fixture.segment.encode_root() && data == fixture.data);
    assert_eq!(scratch_directory.path().read_dir().unwrap().count(), 0);
    assert_round_trip(&fixture);
    fields::assert_text_field(&fixture);
}

#[test]
fn rejects_duplicate_ids_and_mixed_id_types() {
    let mut builder = SegmentBuilder::new(Arc::default(), FormatVersion::LATEST, None);
    let create_document = |id| Document { id, attributes: Vec::new() };
    builder.add_document(&create_document(Id::Uint(7))).unwrap();
    assert!(builder.add_document(&create_document(Id::Uuid(7))).is_err());
    builder.add_document(&create_document(Id::Uint(7))).unwrap();
    assert!(matches!(builder.write_segment(&mut Vec::new()), Err(IndexError::InvalidRequest(_))));
}

#[test]
fn detects_schema_changes_that_need_a_rebuild() {
    let fixture = Fixture::generate(0, 20);
    let is_built_after = |name: &str, change: fn(&mut Attribute)| {
        let mut schema = create_schema();
        change(schema.attributes.get_mut(name).unwrap());
        fixture.segment.is_built_for(&schema)
    };
    assert!(is_built_after("path", |attribute| attribute.filterable = false));
    assert!(is_built_after("text", |attribute| attribute.full_text.as_mut().unwrap().k1 = 2.0));
    assert!(!is_built_after("text", |attribute| attribute.filterable = true));
    assert!(!is_built_after("text", |a| a.full_text.as_mut().unwrap().stemming = true));

    let mut schema = create_schema();
    let path = schema.attributes["path"].clone();
    schema.attributes.insert("new".into(), Attribute { id: AttributeId(99), ..path });
    assert!(fixture.segment.is_built_for(&schema));
    schema.attributes.remove("path");
    assert!(!fixture.segment.is_built_for(&schema));
    let rebuilt = Fixture::build(schema.clone(), fixture.documents.clone());
    assert!(rebuilt.segment.is_built_for(&schema));
}

#[test]
fn distinguishes_a_missing_index_from_an_absent_attribute() {
    let fixture = &Fixture::generate(0, 20);
    fixture.run_plan(|reader| async move {
        let text = fixture.get_attribute("text");
        let error = fixture.segment.open_value_field(&reader, "text", text).err();
        assert_eq!(error, Some(IndexError::IndexNotReady { attribute: "text".into() }));
        let absent = Attribute { id: AttributeId(99), ..text.clone() };
        let field = fixture.segment.open_text_field(&reader, "new", &absent)?;
        assert!(field.find_terms(&["a"]).await?[0].is_none());
        assert_eq!(field.get_column().read_all().await?.get(3), None);
        assert_eq!(field.get_column().read_values(&[3]).await?, [None]);
        Ok(())
    });
}

#[test]
fn text_totals_exclude_deleted_rows() {
    let fixture = &Fixture::generate(4, 300);
    let text = fixture.get_attribute("text");
    let deleted: RoaringBitmap = (0..300).step_by(3).collect();
    let live = &LiveSegment::new(SegmentId(0), fixture.segment.clone(), Arc::new(deleted));
    let mut expected = FieldTotals::default();
    for ordinal in (0..300).filter(|&ordinal| !live.deleted.contains(ordinal)) {
        if let Some(Value::String(text)) = fixture.documents[ordinal as usize].get_value(text.id) {
            expected.document_count += 1;
            expected.token_count += text.split_whitespace().count() as u64;
        }
    }
    for expected_round_count in [1, 0] {
        let (totals, rounds) = fixture
            .run_plan(|reader| async move { live.read_text_totals(&reader, "text", text).await });
        assert_eq!((totals, rounds.len()), (expected, expected_round_count));
    }
}

#[test]
fn live_posting_counts_follow_successive_deletions() {
    let fixture = &Fixture::generate(5, 6000);
    let (segment, text) = (&fixture.segment, fixture.get_attribute("text"));
    let (terms, _) = fixture.run_plan(|reader| async move {
        let mut terms = Vec::new();
        let collect_term = |_: &[u8], term| {
            terms.push(Some(term));
            Ok(())
        };
        let field = segment.open_text_field(&reader, "text", text)?;
        field.scan_terms(&Default::default(), collect_term).await?;
        Ok(terms)
    });
    let list_ordinals = |term: &crate::segment::Term| {
        let mut ordinals = RoaringBitmap::new();
        term.postings.for_each_block(|block| ordinals.extend(block)).unwrap();
        ordinals
    };
    let postings: Vec<_> = terms.iter().flatten().map(list_ordinals).collect();
    assert!(postings.iter().any(|ordinals| ordinals.len() >= 1024), "expected a cached term");

    // The sets overlap, and the last but one overflows the log. Some snapshots get no query.
    let mut live = LiveSegment::new(SegmentId(0), segment.clone(), Arc::default());
    for (step, is_queried) in
        [(1000, true), (700, false), (500, true), (20, true), (900, true), (2, true), (701, true)]
    {
        live = live.without_rows(&(0..6000).step_by(step).collect());
        if is_queried {
            let expected = postings.iter().map(|rows| rows.difference_len(&live.deleted) as u32);
            assert!(live.count_live_postings(text.id, &terms).unwrap().into_iter().eq(expected));
            let uncached = LiveSegment::new(live.id, segment.clone(), live.deleted.clone());
            assert_eq!(live.get_live_rows(), uncached.get_live_rows());
            let [totals, expected_totals] = [&live, &uncached].map(|live| {
                fixture
                    .run_plan(
                        |reader| async move { live.read_text_totals(&reader, "text", text).await },
                    )
                    .0
            });
            assert_eq!(totals, expected_totals);
        }
    }
}
