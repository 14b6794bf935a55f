//! The order, conditions and counts of a write's operations.

use coldtier_engine::{Consistency, EngineError, RowCounts};
use coldtier_index::model::*;

use crate::harness::*;

fn create_version_rows(rows: &[(u64, i64)]) -> Vec<UntypedRow> {
    rows.iter().map(|&(id, version)| create_row(id, "version", Value::Int(version))).collect()
}

fn compare_version(comparison: Comparison, version: i64) -> Filter {
    Filter::Attribute("version".into(), Predicate::Compare(comparison, Value::Int(version)))
}

async fn start_with_versions(rows: &[(u64, i64)]) -> TestNode {
    let node = TestNode::start_owner().await;
    node.write_rows(WriteRequest { upserts: create_version_rows(rows), ..Default::default() })
        .await
        .unwrap();
    node
}

async fn assert_versions(node: &TestNode, expected: &[(u64, i64)]) {
    let query = create_query(create_id_ranking(), None, &["version"]);
    let (rows, _) = node.query_rows(query, Consistency::default()).await.unwrap();
    let rows = rows.into_iter().map(|row| UntypedRow {
        id: row.id.into(),
        attributes: row.attributes.into_iter().map(|(name, value)| (name.into(), value)).collect(),
    });
    assert_eq!(rows.collect::<Vec<_>>(), create_version_rows(expected));
}

#[tokio::test(start_paused = true)]
async fn operations_by_id_see_the_operations_by_filter() {
    let node = start_with_versions(&[(1, 1), (2, 1), (3, 2), (4, 2), (5, 2)]).await;
    let request = WriteRequest {
        delete_by_filter: Some(compare_version(Comparison::Eq, 1)),
        patch_by_filter: Some((
            compare_version(Comparison::Lte, 2),
            vec![("version".into(), Value::Int(3))],
        )),
        upserts: create_version_rows(&[(1, 7)]),
        patches: create_version_rows(&[(2, 8), (3, 9)]),
        deletes: vec![Value::Uint(4)],
        conditions: WriteConditions {
            delete: Some(compare_version(Comparison::Eq, 3)),
            ..Default::default()
        },
        return_affected_ids: true,
        ..Default::default()
    };
    let outcome = node.write_rows(request).await.unwrap();
    assert_eq!(
        outcome.row_counts,
        RowCounts { upserted: 1, patched: 3, deleted: 3, has_remaining: false }
    );
    assert_eq!(outcome.affected_ids.deleted, [1, 2, 4].map(Id::Uint));
    assert_versions(&node, &[(1, 7), (3, 9), (5, 3)]).await;
}

#[tokio::test(start_paused = true)]
async fn conditional_upsert_skips_rows_and_inserts_absent_ids() {
    let node = start_with_versions(&[(1, 5), (2, 5)]).await;
    let is_older = Predicate::CompareWithNew(Comparison::Lt, "version".into());
    let request = WriteRequest {
        upserts: create_version_rows(&[(1, 4), (2, 6), (3, 0)]),
        conditions: WriteConditions {
            upsert: Some(Filter::Attribute("version".into(), is_older)),
            ..Default::default()
        },
        ..Default::default()
    };
    assert_eq!(node.write_rows(request).await.unwrap().row_counts.upserted, 2);
    assert_versions(&node, &[(1, 5), (2, 6), (3, 0)]).await;
}

#[tokio::test(start_paused = true)]
async fn patch_by_filter_above_its_limit_fails_or_is_partial() {
    let node = start_with_versions(&(0..50_010).map(|id| (id, 1)).collect::<Vec<_>>()).await;
    let patch = (compare_version(Comparison::Eq, 1), vec![("version".into(), Value::Int(2))]);
    let mut request = WriteRequest { patch_by_filter: Some(patch), ..Default::default() };
    let error = node.write_rows(request.clone()).await.unwrap_err();
    assert!(error.to_string().contains("matches 50010 rows"), "{error}");

    request.patch_by_filter_allow_partial = true;
    for (patched, has_remaining) in [(50_000, true), (10, false)] {
        let outcome = node.write_rows(request.clone()).await.unwrap();
        assert_eq!(outcome.row_counts, RowCounts { patched, has_remaining, ..Default::default() });
    }
}

#[tokio::test(start_paused = true)]
async fn only_documents_create_a_namespace_and_deletes_keep_it() {
    let node = TestNode::start_owner().await;
    assert!(matches!(
        node.write_rows(create_delete(0..1)).await,
        Err(EngineError::NamespaceNotFound(_))
    ));
    assert!(node.store.objects.list_keys().is_empty());
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node.write_rows(create_delete(0..300)).await.unwrap();
    node.assert_ids([]).await;
}

#[tokio::test(start_paused = true)]
async fn repeats_of_a_partial_patch_end_although_its_filter_matches_the_patched_rows() {
    const ROW_COUNT: u64 = 110_000;
    let node = TestNode::start_owner().await;
    let upserts = (0..ROW_COUNT).map(|id| create_row(id, "tag", Value::Int(0))).collect();
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    // No index compares an array.
    let patches = [("tag", Value::Int(1)), ("tags", Value::Array(vec![Value::Int(1)]))];
    let new_patches = [("new", Value::Bool(true)), ("tags", Value::Null)];
    for (name, value) in patches.into_iter().chain(new_patches) {
        let request = WriteRequest {
            patch_by_filter: Some((create_all_rows_filter(), vec![(name.into(), value.clone())])),
            patch_by_filter_allow_partial: true,
            ..Default::default()
        };
        let mut call_count = 1;
        while node.write_rows(request.clone()).await.unwrap().row_counts.has_remaining {
            call_count += 1;
            assert!(call_count <= 4, "the repeats for {name} do not end");
        }
        // Without an index, only another call shows that the last matches need no change.
        assert!(call_count == 3 || (call_count == 4 && matches!(value, Value::Array(_))));
        assert!(!node.write_rows(request).await.unwrap().row_counts.has_remaining);
        let predicate = match value {
            Value::Array(elements) => Predicate::In(elements),
            value => Predicate::Compare(Comparison::Eq, value),
        };
        let filter = Filter::Not(Box::new(Filter::Attribute(name.into(), predicate)));
        let query = create_query(create_id_ranking(), Some(filter), &[]);
        assert_eq!(node.query_rows(query, Default::default()).await.unwrap().0.len(), 0);
    }
    assert_eq!(node.get_metadata().await.row_count, ROW_COUNT);
}
