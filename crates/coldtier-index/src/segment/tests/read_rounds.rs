//! The rounds and bytes of reads with an empty cache.

use futures::try_join;

use super::*;

fn count_bytes(rounds: &[Round]) -> u64 {
    let ranges = rounds.iter().flat_map(|round| round.values()).flatten();
    ranges.map(|range| range.end - range.start).sum()
}

#[test]
fn terms_columns_ids_and_rows_share_one_round() {
    let fixture = &Fixture::generate(1, 5000);
    let segment = &fixture.segment;
    let (_, rounds) = fixture.run_plan(|reader| async move {
        let field = segment.open_text_field(&reader, "text", fixture.get_attribute("text"))?;
        let (column, ids) = (field.get_column(), [fixture.documents[9].id.clone()]);
        try_join!(
            field.find_terms(&["wörd1", "wörd4000"]),
            column.read_all(),
            segment.find_ids(&reader, &ids),
            segment.read_rows(&reader, &[7, 4000]),
            segment.read_ids(&reader, &[2000]),
        )
        .map(drop)
    });
    assert_eq!(rounds.len(), 1);
    assert!(count_bytes(&rounds) < 64 << 10);
}

#[test]
fn requested_ranges_save_the_second_round() {
    let fixture = &Fixture::generate(1, 2000);
    let segment = &fixture.segment;
    let count_rounds = |request: fn(&Segment, &Reader)| {
        let (ids, rounds) = fixture.run_plan(|reader| async move {
            request(segment, &reader);
            let field = segment.open_text_field(&reader, "text", fixture.get_attribute("text"))?;
            field.find_terms(&["wörd1"]).await?;
            segment.read_ids(&reader, &[1234]).await
        });
        assert_eq!(ids, [fixture.documents[1234].id.clone()]);
        rounds.len()
    };
    assert_eq!(count_rounds(|_, _| {}), 2);
    assert_eq!(count_rounds(Segment::request_ids), 1);
    assert_eq!(count_rounds(Segment::request_all_data), 1);
}

#[test]
fn large_segment_reads_no_whole_column() {
    let schema = create_schema_with(&[("uint", ValueType::Scalar(ScalarType::Uint))]);
    let create_document = |index| Document {
        id: Id::Uint(index),
        attributes: vec![(AttributeId(0), Value::Uint(index % 1000))],
    };
    let fixture = &Fixture::build(schema, (0..2_000_001).map(create_document).collect());
    let (segment, ordinals) = (&fixture.segment, [0, 500_001, 999_999]);
    assert!(segment.get_root_length() < 32 << 10);

    let (ranks, rounds) = fixture.run_plan(|reader| async move {
        segment.open_id_field(&reader).get_column().read_values(&ordinals).await
    });
    assert_eq!(ranks, ordinals.map(Some));
    assert!(rounds.len() == 1 && count_bytes(&rounds) <= 12);

    let expected = ordinals.map(|ordinal| create_document(ordinal.into()));
    let (documents, rounds) = fixture.run_plan(|reader| async move {
        segment.read_documents(&reader, &fixture.schema, &ordinals).await
    });
    assert_eq!(documents, expected);
    assert!(rounds.len() == 2 && count_bytes(&rounds) < 4 << 10);

    let (_, rounds) = fixture.run_plan(|reader| async move {
        segment.request_row_index(&reader);
        let found = segment.find_ids(&reader, &[Id::Uint(654_321)]).await?;
        assert_eq!(found, [Some(654_321)]);
        segment.read_rows(&reader, &[654_321]).await.map(drop)
    });
    assert_eq!(rounds.len(), 2);
}

#[test]
fn stub_locates_all_that_the_filter_of_an_approximate_search_reads() {
    let int_type = ValueType::Scalar(ScalarType::Int);
    let text_type = ValueType::Scalar(ScalarType::String);
    let schema = Arc::new(create_schema_with(&[
        ("first", int_type),
        ("text", text_type),
        ("last", int_type),
    ]));
    let mut builder = SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, None);
    builder.limit_root_size(0);
    let mut rng = StdRng::seed_from_u64(0);
    for id in 0..60_000 {
        let mut document = Document { id: Id::Uint(id), attributes: Vec::new() };
        document.set_value(AttributeId(0), Value::Int(rng.random_range(0..12)));
        document.set_value(AttributeId(1), generate_value(&mut rng, "text"));
        document.set_value(AttributeId(2), Value::Int(rng.random_range(0..500)));
        builder.add_document(&document).unwrap();
    }
    let mut data = Vec::new();
    let root = builder.write_segment(&mut data).unwrap().root;
    let location = DataLocation::Object(SegmentName { generation: 0, nonce: 0 });
    for (name, comparison) in [("first", Comparison::Eq), ("last", Comparison::Gte)] {
        let segment = Arc::new(Segment::open(root.clone(), location.clone()).unwrap());
        let filter = Filter::Attribute(name.into(), Predicate::Compare(comparison, Value::Int(0)));
        let query = RowQuery {
            ranking: Ranking::ApproximateNearest(VectorQuery::new("vector".into(), Vec::new())),
            filter: Some(filter.clone()),
            limit: 10,
            offset: 0,
            limit_per_key: None,
            projection: Projection::Include(Vec::new()),
            computed_attributes: Vec::new(),
        };
        let request = QueryRequest { queries: vec![Query::Rows(query)], fusion: None };
        let ranges = crate::query::list_early_ranges(&schema, &segment, &request);
        let root_range = segment.get_root_location().unwrap().root.clone();
        segment.load_root(&data[root_range.start as usize..root_range.end as usize]).unwrap();

        let live = crate::segment::LiveSegment::new(
            crate::segment::SegmentId(0),
            segment.clone(),
            Arc::default(),
        );
        let snapshot = crate::segment::Snapshot { schema: schema.clone(), segments: vec![live] };
        let fixture = Fixture {
            schema: schema.clone(),
            segment,
            data: data.clone().into(),
            documents: Vec::new(),
        };
        let (_, rounds) = fixture.run_plan(|reader| async move {
            crate::query::find_matches(&snapshot, &reader, &filter).await
        });
        let reads = Vec::from_iter(rounds.iter().flat_map(|round| round.values()).flatten());
        let is_early = |read: &&std::ops::Range<u64>| {
            ranges.iter().any(|range| range.start <= read.start && read.end <= range.end)
        };
        assert!(!reads.is_empty() && reads.iter().all(is_early), "{reads:?} in {ranges:?}");
        assert!(ranges.iter().map(|range| range.end - range.start).sum::<u64>() < 240_000);
    }
}
