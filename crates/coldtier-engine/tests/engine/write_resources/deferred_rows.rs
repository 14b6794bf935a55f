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
}

fn defer_rows(request: WriteRequest) -> WriteRequest {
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
async fn repeated_id_of_another_kind_is_refused() {
    let node = TestNode::start_owner().await;
    let write = WriteRequest { deletes: vec![Value::Uint(7)], ..create_upsert(0..10) };
    let message = node.write_rows(defer_rows(write)).await.map(drop).unwrap_err().to_string();
    assert!(message.contains("duplicate id 7"), "{message}");
}
