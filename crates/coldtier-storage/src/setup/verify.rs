//! The start-up check of the store.
//!
//! Each bucket records `<format> <store id> <position> <bucket count>` at [`IDENTITY_KEY`], by a
//! conditional create, so nodes that start together agree. Once all buckets have a record, each
//! gets [`INITIALIZED_KEY`], which tells a replaced bucket from an interrupted initialization.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{Instant, Runtime};
use futures::future::{join_all, try_join, try_join_all};

use crate::{
    Backend, BackendError, ETag, GetOutcome, RequestClass, RequestContext, SetupError, Storage,
    StorageConfig, StorageError, SwapOutcome,
};

pub(super) const IDENTITY_KEY: &str = "store/identity";
const INITIALIZED_KEY: &str = "store/initialized";
const FORMAT: &str = "coldtier-1";
const RACING_WRITE_COUNT: u8 = 3;
/// The time after which a store that gives no answer is reported as unreachable.
pub(super) const VERIFY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Checks that every bucket enforces conditional writes, and that `buckets` is the list that
/// initialized the store. Initializes an empty store. Any number of nodes may call it at once.
pub async fn verify_store(
    buckets: &[Arc<dyn Backend>],
    runtime: &Runtime,
) -> Result<(), SetupError> {
    let deadline = runtime.now() + VERIFY_TIMEOUT;
    let buckets = open_buckets(buckets, runtime, deadline);
    loop {
        let probes = buckets.iter().map(|bucket| bucket.probe_conditions(runtime.generate_u128()));
        match try_join(verify_identities(&buckets, runtime), try_join_all(probes)).await {
            Err(SetupError::Unreachable { error, .. })
                if deadline - runtime.now() > 4 * RETRY_INTERVAL =>
            {
                tracing::warn!(%error, "the store is unreachable, retrying");
                runtime.sleep(runtime.add_jitter(RETRY_INTERVAL)).await;
            }
            result => return result.map(drop),
        }
    }
}

/// Checks only the bucket at `index` of a store that is completely initialized. Returns the store's id,
/// which must be `store_id` if that is known.
pub(super) async fn verify_bucket(
    buckets: &[Arc<dyn Backend>],
    index: usize,
    mut store_id: Option<String>,
    runtime: &Runtime,
    deadline: Instant,
) -> Result<String, SetupError> {
    let mut bucket = open_buckets(&buckets[index..=index], runtime, deadline).remove(0);
    bucket.position = index + 1;
    let read_key = async |key| {
        let text = bucket.read_text(key).await?;
        text.ok_or_else(|| bucket.build_mismatch(format!("{key} is absent")))
    };
    // The id stems from a bucket whose marker covers this one.
    if store_id.is_none() {
        read_key(INITIALIZED_KEY).await?;
    }
    bucket.check_record(&read_key(IDENTITY_KEY).await?, buckets.len(), &mut store_id)?;
    bucket.probe_conditions(runtime.generate_u128()).await?;
    Ok(store_id.unwrap_or_default())
}

/// Checks that `buckets` is the list that initialized a store. It writes nothing.
pub async fn check_existing_store(
    buckets: &[Arc<dyn Backend>],
    runtime: &Runtime,
) -> Result<(), SetupError> {
    let mut store_id = None;
    for bucket in open_buckets(buckets, runtime, runtime.now() + VERIFY_TIMEOUT) {
        let record = bucket.read_text(IDENTITY_KEY).await?;
        let record =
            record.ok_or_else(|| bucket.build_mismatch(format!("{IDENTITY_KEY} is absent")))?;
        bucket.check_record(&record, buckets.len(), &mut store_id)?;
    }
    Ok(())
}

/// Returns the id of an initialized store. Each bucket has it, so it outlasts the loss of one.
pub async fn read_store_id(
    storage: &Storage,
    context: &RequestContext,
) -> Result<Option<String>, StorageError> {
    let read_id = async || match storage.get_object(IDENTITY_KEY, None, context).await? {
        GetOutcome::Found { bytes, .. } => Ok::<_, StorageError>(
            String::from_utf8_lossy(&bytes).split(' ').nth(1).map(String::from),
        ),
        _ => Ok(None),
    };
    // The record has no checksum.
    loop {
        let (first, second) = try_join(read_id(), read_id()).await?;
        if first == second {
            return Ok(first);
        }
    }
}

fn open_buckets(buckets: &[Arc<dyn Backend>], runtime: &Runtime, deadline: Instant) -> Vec<Bucket> {
    let open_bucket = |(backend, position): (&Arc<dyn Backend>, usize)| Bucket {
        position,
        storage: Storage::new(backend.clone(), runtime.clone(), StorageConfig::default()),
        context: RequestContext::new(RequestClass::Foreground, 0, deadline),
    };
    buckets.iter().zip(1..).map(open_bucket).collect()
}

async fn verify_identities(buckets: &[Bucket], runtime: &Runtime) -> Result<(), SetupError> {
    // Markers are written last and read first, so a marker implies that every record is visible.
    let read_all = |key| try_join_all(buckets.iter().map(move |bucket| bucket.read_text(key)));
    let markers = read_all(INITIALIZED_KEY).await?;
    let mut records = read_all(IDENTITY_KEY).await?;
    let mut store_id = None;
    for (bucket, record) in buckets.iter().zip(&records) {
        match record {
            Some(record) => bucket.check_record(record, buckets.len(), &mut store_id)?,
            None if markers.iter().all(Option::is_none) => {}
            None => return Err(bucket.build_mismatch(format!("{IDENTITY_KEY} is absent"))),
        }
    }
    if store_id.is_none()
        && let Some(first) = buckets.first()
    {
        let id = format!("{:032x}", runtime.generate_u128());
        let record = first.create_record(&id, buckets.len()).await?;
        first.check_record(&record, buckets.len(), &mut store_id)?;
        records[0] = Some(record);
    }
    let id = store_id.as_deref().unwrap_or_default();
    try_join_all(select_absent(buckets, &records).map(|bucket| async move {
        let record = bucket.create_record(id, buckets.len()).await?;
        bucket.check_record(&record, buckets.len(), &mut Some(id.to_owned()))
    }))
    .await?;
    try_join_all(
        select_absent(buckets, &markers)
            .map(|bucket| bucket.swap(INITIALIZED_KEY, Bytes::new(), None)),
    )
    .await?;
    Ok(())
}

/// Returns the `buckets` whose element of `texts` is `None`.
fn select_absent<'a>(
    buckets: &'a [Bucket],
    texts: &[Option<String>],
) -> impl Iterator<Item = &'a Bucket> {
    buckets.iter().zip(texts).filter(|(_, text)| text.is_none()).map(|(bucket, _)| bucket)
}

struct Bucket {
    position: usize,
    storage: Storage,
    context: RequestContext,
}

impl Bucket {
    /// Returns the stored identity record, which another node may have created first.
    async fn create_record(
        &self,
        store_id: &str,
        bucket_count: usize,
    ) -> Result<String, SetupError> {
        let proposal = format!("{FORMAT} {store_id} {} {bucket_count}", self.position);
        self.swap(IDENTITY_KEY, proposal.into(), None).await?;
        Ok(self.read_text(IDENTITY_KEY).await?.unwrap_or_default())
    }

    /// Checks an identity record. The first record determines `store_id`.
    fn check_record(
        &self,
        record: &str,
        bucket_count: usize,
        store_id: &mut Option<String>,
    ) -> Result<(), SetupError> {
        let reason = match record.split(' ').collect::<Vec<_>>()[..] {
            [FORMAT, id, position, count] => {
                if position.parse() != Ok(self.position) || count.parse() != Ok(bucket_count) {
                    format!("it was number {position} of {count}, and the list has {bucket_count}")
                } else if store_id.get_or_insert_with(|| id.to_owned()) != id {
                    format!("it belongs to another store (id {id})")
                } else {
                    return Ok(());
                }
            }
            _ => format!("{IDENTITY_KEY} is {record:?}, expected format {FORMAT}"),
        };
        Err(self.build_mismatch(reason))
    }

    /// Tests conditional writes on a key that no other node uses.
    async fn probe_conditions(&self, probe_id: u128) -> Result<(), SetupError> {
        let key = format!("store/probe-{probe_id:032x}");
        let violation = self.find_violation(&key).await?;
        if let Err(error) = self.storage.delete_object(&key, &self.context).await {
            tracing::warn!(%error, "cannot delete the probe object");
        }
        let position = self.position;
        violation
            .map_or(Ok(()), |violation| Err(SetupError::ConditionsIgnored { position, violation }))
    }

    async fn find_violation(&self, key: &str) -> Result<Option<&'static str>, SetupError> {
        let [created] = &self.race_swaps(key, 0, None).await?[..] else {
            return Ok(Some(
                "concurrent writes with If-None-Match did not have exactly one winner",
            ));
        };
        if self.race_swaps(key, 1, Some(created)).await?.len() != 1 {
            return Ok(Some("concurrent writes with If-Match did not have exactly one winner"));
        }
        Ok(None)
    }

    /// Sends concurrent swaps with distinct bodies and returns the tags of those that committed.
    async fn race_swaps(
        &self,
        key: &str,
        round: u8,
        expected: Option<&ETag>,
    ) -> Result<Vec<ETag>, SetupError> {
        let swap = |index| self.swap(key, vec![round, index].into(), expected);
        let outcomes = join_all((0..RACING_WRITE_COUNT).map(swap)).await;
        outcomes.into_iter().filter_map(Result::transpose).collect()
    }

    async fn swap(
        &self,
        key: &str,
        body: Bytes,
        expected: Option<&ETag>,
    ) -> Result<Option<ETag>, SetupError> {
        match self.storage.swap_object(key, body.clone(), expected, &self.context).await {
            SwapOutcome::Committed(etag) => Ok(Some(etag)),
            SwapOutcome::Rejected => Ok(None),
            SwapOutcome::NotApplied(error) => Err(self.convert_error(error)),
            SwapOutcome::Unknown(error) => {
                match self.storage.get_object(key, expected, &self.context).await {
                    Ok(GetOutcome::Found { bytes, etag }) => Ok((bytes == body).then_some(etag)),
                    _ => Err(self.convert_error(error)),
                }
            }
        }
    }

    /// Reads a record until two reads agree, since it has no checksum. A damaged copy would end the
    /// start-up, or be written to the other buckets.
    async fn read_text(&self, key: &str) -> Result<Option<String>, SetupError> {
        loop {
            let (first, second) =
                try_join(self.read_text_once(key), self.read_text_once(key)).await?;
            if first == second {
                return Ok(first);
            }
        }
    }

    async fn read_text_once(&self, key: &str) -> Result<Option<String>, SetupError> {
        match self.storage.get_object(key, None, &self.context).await {
            Ok(GetOutcome::Found { bytes, .. }) => Ok(Some(String::from_utf8_lossy(&bytes).into())),
            Ok(_) => Ok(None),
            Err(error) => Err(self.convert_error(error)),
        }
    }

    fn convert_error(&self, error: StorageError) -> SetupError {
        let position = self.position;
        match error {
            StorageError::Unavailable { source: BackendError::Refused(reason), .. } => {
                SetupError::Refused { position, reason }
            }
            error => SetupError::Unreachable { position, error },
        }
    }

    fn build_mismatch(&self, reason: String) -> SetupError {
        SetupError::BucketMismatch { position: self.position, reason }
    }
}
