//! Writes whose rows are decoded on each pass.

use std::borrow::Cow;

use coldtier_engine::EngineConfig;

use super::*;

/// Yields copies of the rows of a request.
struct CopiedRows(WriteRequest);

impl RowSource for CopiedRows {
    fn count_rows(&self, kind: RowKind) -> usize {
        self.0.count_rows(kind)
    }

    fn get_type_sample(&self, _: RowKind) -> Option<&[UntypedRow]> {
        None
    }

    fn iter_rows<'a>(&self, kind: RowKind) -> RowIterator<'a> {
        let rows = self.0.iter_rows(kind).map(|row| Ok(Cow::Owned(row?.into_owned())));
        Box::new(Vec::from_iter(rows).into_iter())
    }

    /// Omits the last operation, whose id must then be copied.
    fn iter_id_offsets(&self) -> Box<dyn Iterator<Item = u64> + Send> {
        let operation_count: usize = RowKind::ALL.map(|kind| self.count_rows(kind)).iter().sum();
        Box::new(0..operation_count as u64 - 1)
    }

    fn read_id(&self, offset: u64) -> Option<Value> {
        let mut rows = RowKind::ALL.into_iter().flat_map(|kind| self.0.iter_rows(kind));
        Some(rows.nth(offset as usize)?.ok()?.id.clone())
    }
}

pub(crate) fn defer_rows(request: WriteRequest) -> WriteRequest {
    let deferred_rows = Some(DeferredRows(Arc::new(CopiedRows(request.clone()))));
    let (upserts, patches, deletes) = Default::default();
    WriteRequest { upserts, patches, deletes, deferred_rows, ..request }
}

#[tokio::test(start_paused = true)]
async fn upserts_without_scratch_files_are_built_in_parts_and_keep_their_conditions() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = EngineConfig { scratch_directory: Some(file.path().into()), ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    let kept_ids = [0, 479, 480, 700, 999];
    let upserts = kept_ids.map(|id| create_row(id, "tag", Value::Int(1))).into();
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    node.write_rows(create_large_rows(1000..1002, 1)).await.unwrap();

    let mut write = create_large_rows(0..1000, 105_000);
    let is_older = Predicate::CompareWithNew(Comparison::Lt, "tag".into());
    write.conditions.upsert = Some(Filter::Attribute("tag".into(), is_older));
    write.patches = vec![create_row(1000, "tag", Value::Int(1))];
    write.deletes = vec![Value::Uint(1001)];
    let counts = node.write_rows(defer_rows(write)).await.unwrap().row_counts;
    assert_eq!([counts.upserted, counts.patched, counts.deleted], [995, 1, 1]);
    let segments = node.get_metadata().await.segments;
    assert!(segments.len() >= 4, "{segments:?}");
    assert_eq!(count_patched_rows(&node).await, kept_ids.len() + 1);
    let query = create_query(create_id_ranking(), None, &[]);
    assert_eq!(node.query_rows(query, Default::default()).await.unwrap().0.len(), 1001);
}

#[tokio::test(start_paused = true)]
async fn string_ids_that_stay_in_their_request_address_their_rows() {
    let node = TestNode::start_owner().await;
    let create_named_row = |id: &str, tag| UntypedRow {
        id: Value::String(id.into()),
        ..create_row(0, "tag", Value::Int(tag))
    };
    let upserts = ["a", "b", "c", "d", "e"].map(|id| create_named_row(id, 0)).into();
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    let mut write = WriteRequest {
        upserts: vec![create_named_row("a", 0), create_named_row("b", 1), create_named_row("f", 1)],
        patches: vec![create_named_row("c", 1), create_named_row("g", 1)],
        deletes: ["d", "e"].map(|id| Value::String(id.into())).into(),
        return_affected_ids: true,
        ..Default::default()
    };
    let is_older = Predicate::CompareWithNew(Comparison::Lt, "tag".into());
    write.conditions.upsert = Some(Filter::Attribute("tag".into(), is_older));
    let ids = node.write_rows(defer_rows(write)).await.unwrap().affected_ids;
    let expected = [&["b", "f"][..], &["c"], &["d", "e"]]
        .map(|ids| Vec::from_iter(ids.iter().map(|&id| Id::String(id.into()))));
    assert_eq!([ids.upserted, ids.patched, ids.deleted], expected);
    assert_eq!(count_patched_rows(&node).await, 3);
}

#[tokio::test(start_paused = true)]
async fn repeated_id_of_another_kind_is_refused() {
    let node = TestNode::start_owner().await;
    let write = WriteRequest { deletes: vec![Value::Uint(7)], ..create_upsert(0..10) };
    let message = node.write_rows(defer_rows(write)).await.map(drop).unwrap_err().to_string();
    assert!(message.contains("duplicate id 7"), "{message}");
}
