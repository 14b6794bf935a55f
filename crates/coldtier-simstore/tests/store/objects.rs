use futures::future::join_all;
use http::Method;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt};

use crate::fixture::{Fixture, build_client, generate_bytes, wait_until};

#[tokio::test]
async fn returns_whole_objects_and_ranges() {
    let fixture = Fixture::start_store().await;
    let key = Path::from("a b/ü&<+>.bin");
    for length in [10, 1024, 1025, 700_000] {
        let bytes = generate_bytes(length);
        fixture.client.put(&key, bytes.clone().into()).await.unwrap();
        assert_eq!(fixture.client.head(&key).await.unwrap().size, length as u64);
        for (range, expected) in [
            (None, &bytes[..]),
            (Some(GetRange::Bounded(2..7)), &bytes[2..7]),
            (Some(GetRange::Bounded(3..1 << 40)), &bytes[3..]),
            (Some(GetRange::Offset(9)), &bytes[9..]),
            (Some(GetRange::Suffix(4)), &bytes[length - 4..]),
        ] {
            let options = GetOptions { range, ..GetOptions::default() };
            let result = fixture.client.get_opts(&key, options).await.unwrap();
            assert_eq!(result.bytes().await.unwrap(), expected);
        }
    }
    fixture.put_bytes("empty", "").await;
    assert_eq!(fixture.get_bytes("empty").await.unwrap(), "");
    let other_bucket = build_client(&fixture.store, "other", "client");
    assert!(matches!(other_bucket.get(&key).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn answers_conditions_and_invalid_requests_with_the_status_of_s3() {
    let fixture = Fixture::start_store().await;
    let etag = fixture.put_bytes("key", "value").await;
    for (method, path, header, expected_status) in [
        (Method::GET, "bucket/key", ("if-none-match", etag.as_str()), 304),
        (Method::GET, "bucket/key", ("if-none-match", "\"other\""), 200),
        (Method::GET, "bucket/key", ("if-match", "\"other\""), 412),
        (Method::GET, "bucket/key", ("if-modified-since", "Fri, 01 Jan 2100 00:00:00 GMT"), 304),
        (Method::GET, "bucket/key", ("range", "bytes=5-9"), 416),
        (Method::GET, "bucket/key", ("range", "bytes=3-1"), 200),
        (Method::GET, "bucket/absent", ("if-none-match", &etag), 404),
        (Method::PUT, "bucket/key", ("if-none-match", "*"), 412),
        (Method::PUT, "bucket/key", ("if-match", "\"other\""), 412),
        (Method::PUT, "bucket/absent", ("if-match", &etag), 404),
        (Method::PUT, "bucket/copy", ("x-amz-copy-source", "bucket/absent"), 404),
        (Method::PUT, "bucket/key?tagging", ("accept", "*/*"), 501),
        (Method::PATCH, "bucket/key", ("accept", "*/*"), 501),
        (Method::POST, "bucket?delete", ("accept", "*/*"), 400),
        (Method::PUT, "bucket/key?uploadId=0&partNumber=0", ("accept", "*/*"), 400),
        (Method::PUT, "bucket/key?uploadId=0&partNumber=1", ("accept", "*/*"), 404),
        (Method::DELETE, "bucket/absent", ("accept", "*/*"), 204),
    ] {
        let request = fixture.build_request(method.clone(), path).header(header.0, header.1);
        let status = request.send().await.unwrap().status();
        assert_eq!(status, expected_status, "{method} {path} with {header:?}");
    }
    assert_eq!(fixture.get_bytes("key").await.unwrap(), "value");
    assert_eq!(fixture.admin.get_counters().await.unwrap().object_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_swaps_have_exactly_one_winner() {
    let fixture = Fixture::start_store().await;
    let mut etag: Option<String> = None;
    for round in 0..10 {
        let candidates =
            Vec::from_iter((0..16).map(|index| generate_bytes(2000 + round * 16 + index)));
        let swaps = candidates
            .iter()
            .map(|bytes| fixture.swap_bytes("head", bytes.clone(), etag.as_deref()));
        let mut winners = Vec::new();
        for (bytes, result) in std::iter::zip(&candidates, join_all(swaps).await) {
            match result {
                Ok(etag) => winners.push((bytes, etag)),
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(winners.len(), 1);
        assert_eq!(fixture.get_bytes("head").await.unwrap(), winners[0].0);
        etag = Some(winners.remove(0).1);
    }
    wait_until(async || fixture.count_blob_files() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_during_overwrites_return_one_whole_version() {
    let fixture = Fixture::start_store().await;
    let put_version = async |version: u8| fixture.put_bytes("key", vec![version; 600_000]).await;
    put_version(0).await;
    let write_versions = async {
        for version in 1..=20 {
            put_version(version).await;
        }
    };
    let read_versions = async || {
        let mut version = 0;
        while version < 20 {
            let bytes = fixture.get_bytes("key").await.unwrap();
            assert!(bytes[0] >= version && bytes == vec![bytes[0]; 600_000]);
            version = bytes[0];
        }
    };
    tokio::join!(write_versions, join_all((0..4).map(|_| read_versions())));
}

#[tokio::test]
async fn copy_outlives_its_source() {
    let fixture = Fixture::start_store().await;
    for bytes in [generate_bytes(10), generate_bytes(10_000)] {
        fixture.put_bytes("the source", bytes.clone()).await;
        fixture.client.copy(&"the source".into(), &"copy".into()).await.unwrap();
        fixture.client.delete(&"the source".into()).await.unwrap();
        assert!(matches!(fixture.get_bytes("the source").await, Err(Error::NotFound { .. })));
        assert_eq!(fixture.get_bytes("copy").await.unwrap(), bytes);
    }
}

#[tokio::test]
async fn decodes_aws_chunked_uploads_and_keeps_metadata() {
    let fixture = Fixture::start_store().await;
    let request = fixture
        .build_request(Method::PUT, "bucket/key")
        .header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        .header("content-encoding", "aws-chunked")
        .header("x-amz-meta-owner", "tests")
        .body(
            "3;chunk-signature=0\r\na\nc\r\n2\r\nde\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n",
        );
    assert_eq!(request.send().await.unwrap().status(), 200);
    let response = fixture.build_request(Method::GET, "bucket/key").send().await.unwrap();
    assert_eq!(response.headers()["x-amz-meta-owner"], "tests");
    assert_eq!(response.text().await.unwrap(), "a\ncde");
}
