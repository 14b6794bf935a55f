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
