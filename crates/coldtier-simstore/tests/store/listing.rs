use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use crate::fixture::{Fixture, build_client};

/// Returns the keys and common prefixes of all pages, sorted.
async fn list_pages(
    fixture: &Fixture,
    prefix: &str,
    mut options: PaginatedListOptions,
) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let page = fixture.client.list_paginated(Some(prefix), options.clone()).await.unwrap();
        let objects = page.result.objects.iter().map(|object| object.location.to_string());
        names.extend(
            objects.chain(page.result.common_prefixes.iter().map(|path| format!("{path}/"))),
        );
        options.page_token = page.page_token;
        if options.page_token.is_none() {
            names.sort();
            return names;
        }
    }
}

#[tokio::test]
async fn pages_agree_for_every_page_length() {
    let fixture = Fixture::start_store().await;
    for key in ["a", "b/1", "b/2/x", "b/2/y", "b/3&", "b/4/x", "b0", "c/1"] {
        fixture.put_bytes(key, "").await;
    }
    let neighbor = build_client(&fixture.store, "bucket2", "client");
    neighbor.put_opts(&"a".into(), "".into(), Default::default()).await.unwrap();
    for max_keys in (1..=5).map(Some) {
        let flat = PaginatedListOptions { max_keys, ..Default::default() };
        let grouped = PaginatedListOptions { delimiter: Some("/".into()), ..flat.clone() };
        let resumed = PaginatedListOptions { offset: Some("b/2/y".into()), ..flat.clone() };
        assert_eq!(list_pages(&fixture, "b/2", flat).await, ["b/2/x", "b/2/y"]);
        assert_eq!(list_pages(&fixture, "", grouped.clone()).await, ["a", "b/", "b0", "c/"]);
        assert_eq!(list_pages(&fixture, "b/", grouped).await, ["b/1", "b/2/", "b/3&", "b/4/"]);
        assert_eq!(list_pages(&fixture, "b", resumed).await, ["b/3&", "b/4/x", "b0"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_and_deletes_more_than_one_page() {
    let fixture = Fixture::start_store().await;
    let keys = Vec::from_iter((0..1100).map(|index| format!("{index:04}")));
    stream::iter(&keys)
        .for_each_concurrent(100, async |key| drop(fixture.put_bytes(key, "").await))
        .await;
    let paths = fixture.client.list(None).map_ok(|object| object.location);
    let deleted: Vec<Path> =
        fixture.client.delete_stream(paths.boxed()).try_collect().await.unwrap();
    assert_eq!(Vec::from_iter(deleted.iter().map(Path::to_string)), keys);
    assert_eq!(fixture.client.list(None).count().await, 0);
}
