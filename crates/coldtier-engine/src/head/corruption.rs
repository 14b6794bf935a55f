//! Tells an object that the store has damaged from a response that was damaged in transit.

use coldtier_storage::{BackendError, ETag, GetOutcome, RequestContext, Storage, StorageError};

use super::has_valid_checksum;

/// Reports whether `bytes` have a wrong checksum, and are what the store has. Other ranges are
/// read, because a faulty link may damage equal responses equally.
pub(crate) async fn is_stored_corrupt(
    storage: &Storage,
    key: &str,
    bytes: &[u8],
    etag: &ETag,
    context: &RequestContext,
) -> Result<bool, StorageError> {
    if has_valid_checksum(bytes) {
        return Ok(false);
    }
    let offset = bytes.len() / 3;
    let ranges = match offset {
        0 => vec![None],
        _ => vec![Some(0..offset as u64), Some(offset as u64..u32::MAX.into())],
    };
    let mut repeated = Vec::new();
    for range in ranges {
        match storage.get_object_part(key, range, None, context).await? {
            GetOutcome::Found { bytes, etag: other } if other == *etag => repeated.extend(bytes),
            _ => return Ok(false),
        }
    }
    Ok(repeated == bytes)
}

/// Reads the immutable object `key`, which ends with its checksum. An error of `decode` is returned only
/// if the store has those bytes.
pub(crate) async fn read_verified_object<T, E>(
    storage: &Storage,
    key: &str,
    decode: impl Fn(&[u8], &ETag) -> Result<T, E>,
    context: &RequestContext,
) -> Result<Result<T, E>, StorageError> {
    for is_repeat in [false, true] {
        let GetOutcome::Found { bytes, etag } = storage.get_object(key, None, context).await?
        else {
            return Err(StorageError::NotFound { key: key.into() });
        };
        let result = decode(&bytes, &etag);
        if result.is_ok()
            || is_repeat
                && (has_valid_checksum(&bytes)
                    || is_stored_corrupt(storage, key, &bytes, &etag, context).await?)
        {
            return Ok(result);
        }
    }
    let source = BackendError::Unknown("its responses were damaged in transit".into());
    Err(StorageError::Unavailable { key: key.into(), source })
}
