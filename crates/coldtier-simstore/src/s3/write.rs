//! Puts, copies, deletes and multipart uploads.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use http::StatusCode;

use super::read::{ByteRange, ReadConditions, resolve_range};
use super::request::COPY_SOURCE;
use super::{S3Error, S3Request, S3Response, xml};
use crate::store::{Record, Store, StoreError};

const DELETE_COUNT_MAX: usize = 1000;
const PART_NUMBER_MAX: u16 = 10_000;
const COPY_CONDITION_PREFIX: &str = "x-amz-copy-source-";

type S3Result = Result<S3Response, S3Error>;

pub(super) async fn put_object(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let (content, headers) = (request.decode_content()?, request.get_stored_headers());
    let precondition = request.get_precondition()?;
    let record = store.put_object(request.get_path(), content, headers, precondition).await?;
    Ok(build_etag_response(record))
}

pub(super) async fn copy_object(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let headers = (request.get_header("x-amz-metadata-directive") == Some("REPLACE"))
        .then(|| request.get_stored_headers());
    let (source, precondition) = (request.get_copy_source()?, request.get_precondition()?);
    let conditions = ReadConditions::from_request(request, COPY_CONDITION_PREFIX);
    let check_source = move |record: &Record| conditions.check_copy_source(record);
    let record =
        store.copy_object(source, check_source, request.get_path(), headers, precondition).await?;
    let last_modified = xml::format_time(record.modified);
    let result = xml::CopyObjectResult { e_tag: record.etag, last_modified };
    Ok(S3Response { copied_bytes: record.length, ..S3Response::from_xml(&result) })
}

pub(super) async fn delete_object(store: &Arc<Store>, request: &S3Request) -> S3Result {
    if request.get_header("if-match").is_some() {
        return Err(S3Error::from_unsupported_feature("a conditional delete"));
    }
    store.delete_objects([request.get_path()]).await?;
    Ok(S3Response::from_status(StatusCode::NO_CONTENT))
}

pub(super) async fn delete_objects(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let xml::Delete { object: objects, quiet } = xml::parse_document(&request.body)?;
    if objects.len() > DELETE_COUNT_MAX {
        let message = format!("batch has {} keys, limit {DELETE_COUNT_MAX}", objects.len());
        return Err(S3Error::from_invalid_request(message));
    }
    let paths: Vec<_> = objects.iter().map(|object| request.build_path(&object.key)).collect();
    store.delete_objects(paths).await?;
    let deleted = if quiet { Vec::new() } else { objects };
    Ok(S3Response::from_xml(&xml::DeleteResult { deleted }))
}

pub(super) async fn create_upload(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let upload_id = store.create_upload(&request.get_path(), request.get_stored_headers()).await?;
    let S3Request { bucket, key, .. } = request;
    Ok(S3Response::from_xml(&xml::InitiateMultipartUploadResult { bucket, key, upload_id }))
}

pub(super) async fn upload_part(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let value = request.get_parameter("partNumber").unwrap_or_default();
    let Some(part_number @ 1..=PART_NUMBER_MAX) = value.parse().ok() else {
        let message = format!("partNumber is {value:?}, expected 1 to {PART_NUMBER_MAX}");
        return Err(S3Error::from_invalid_request(message));
    };
    let is_copy = request.get_header(COPY_SOURCE).is_some();
    let content =
        if is_copy { read_copy_source(store, request).await? } else { request.decode_content()? };
    let record =
        store.put_part(&request.get_path(), get_upload_id(request), part_number, content).await?;
    if !is_copy {
        return Ok(build_etag_response(record));
    }
    let last_modified = xml::format_time(record.modified);
    let result = xml::CopyPartResult { e_tag: record.etag, last_modified };
    Ok(S3Response { copied_bytes: record.length, ..S3Response::from_xml(&result) })
}

pub(super) async fn complete_upload(store: &Arc<Store>, request: &S3Request) -> S3Result {
    let document: xml::CompleteMultipartUpload = xml::parse_document(&request.body)?;
    let parts: Vec<_> =
        document.part.into_iter().map(|part| (part.part_number, part.e_tag)).collect();
    if !parts.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(S3Error::from_invalid_request("part numbers are not in ascending order"));
    }
    let (path, precondition) = (request.get_path(), request.get_precondition()?);
    let record = store.complete_upload(path, get_upload_id(request), parts, precondition).await?;
    let S3Request { bucket, key, .. } = request;
    Ok(S3Response::from_xml(&xml::CompleteMultipartUploadResult {
        bucket,
        key,
        e_tag: record.etag,
    }))
}

pub(super) async fn abort_upload(store: &Arc<Store>, request: &S3Request) -> S3Result {
    store.remove_upload(&request.get_path(), get_upload_id(request)).await?;
    Ok(S3Response::from_status(StatusCode::NO_CONTENT))
}

async fn read_copy_source(store: &Arc<Store>, request: &S3Request) -> Result<Bytes, S3Error> {
    let range = request.get_header("x-amz-copy-source-range").and_then(ByteRange::parse_header);
    let conditions = ReadConditions::from_request(request, COPY_CONDITION_PREFIX);
    let select_range = move |record: &Record| {
        conditions.check_copy_source(record)?;
        resolve_range(range, record.length)
    };
    let (_, mut reader) = store.read_object(request.get_copy_source()?, select_range).await?;
    let mut content = BytesMut::new();
    while (content.len() as u64) < reader.length {
        content.extend_from_slice(&reader.read_chunk().await.map_err(StoreError::Io)?);
    }
    Ok(content.freeze())
}

fn get_upload_id(request: &S3Request) -> &str {
    request.get_parameter("uploadId").unwrap_or_default()
}

fn build_etag_response(record: Record) -> S3Response {
    let mut response = S3Response::default();
    response.set_header("etag", record.etag);
    response
}
