//! Request and response bodies: size limits, memory budgets and gzip.

mod pending_responses;
mod upload_progress;

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use coldtier_runtime::{BlockingClass, FairQueue, Instant, Permit, Runtime, Ticket};
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;
use futures::FutureExt;
use http::{HeaderMap, header};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::pending_responses::PendingResponses;
pub(crate) use self::pending_responses::reserve_peer_response;
use self::upload_progress::UploadProgress;
use super::Route;
use super::error::{ApiError, ErrorKind, Result};
use super::wire::{ParsedWrite, parse_write};

/// The largest body of a write, before and after decompression.
pub const BODY_BYTES_MAX: usize = 256 << 20;
/// The largest body of any other request.
pub(super) const QUERY_BODY_BYTES_MAX: usize = 16 << 20;
/// Bodies up to this size have budgets of their own, so that queries and file saves never queue
/// behind bulk writes. It holds 16 subqueries with vectors of 768 dimensions.
pub(crate) const SMALL_BODY_BYTES: usize = 512 << 10;
/// The budgets of each stage for requests other than writes, and for small writes. One
/// namespace may hold half, which is 3,000 queries with a vector.
const READ_BUDGET_BYTES: u64 = 48 << 20;
const SMALL_WRITE_BUDGET_BYTES: u64 = 40 << 20;
/// The large bodies that one namespace may hold at a stage before parsing.
const LARGE_SHARE_BYTES: u64 = 96 << 20;
/// The part of the budget for clients' large bodies that one namespace cannot hold.
const SPARE_UPLOAD_BYTES: u64 = 32 << 20;
/// A body reserves memory when more than this has arrived, at its start and after a stall. If others
/// wait for memory, one of a larger declared size does so before it is read.
const UNRESERVED_BYTES: usize = 16 << 10;
/// The budget for the bytes that stalled bodies have received. One namespace may hold
/// [`SPARE_UPLOAD_BYTES`].
const STALLED_BUDGET_BYTES: u64 = 40 << 20;
/// The longest stall of a body that does not fit that budget, while others wait for its memory.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Larger inputs are processed off the async threads. Parsing this much takes about 0.2 ms.
const INLINE_WORK_BYTES: usize = 128 << 10;
/// Smaller responses are not compressed.
pub(super) const COMPRESSED_BYTES_MIN: usize = 1 << 10;
const RESOURCE_NAME: &str = "the memory of request bodies";
const PAGE_BYTES_MIN: usize = 4 << 10;
pub(super) const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The longest wait of a large body for memory, after which it gets a 429. This wait paces a bulk
/// load, so it is much longer than that of other requests.
const BUDGET_TIMEOUT: Duration = Duration::from_secs(10);
/// The same before it is received from a client. Its write has no deadline yet, and waits in the socket.
const BULK_QUEUE_TIMEOUT: Duration = Duration::from_secs(45);
/// The longest time to receive a body; the SDKs give up after the same time.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer has its body in memory, so that gets only this time plus 1 s for each MB. One that a
/// partition has lost would otherwise outlast a drain.
const PEER_RECEIVE_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest time to read the body of a refused request.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// The refused bodies that are read at once. Reading enlarges the buffer of a connection to 64 KiB.
const DISCARDED_BODY_COUNT_MAX: usize = 512;
/// For this period after a read, a large body pauses between its frames.
const PACING_PERIOD: Duration = Duration::from_millis(200);
const FRAME_INTERVAL: Duration = Duration::from_millis(1);
/// The bytes between two pauses. A frame may be one TLS record or one small HTTP chunk.
const PACED_BYTES_MIN: usize = 128 << 10;

/// A stage at which a request holds a body in memory. Each has its own budgets and a request
/// passes them in this order, so no cycle of waiting requests forms, even across nodes.
#[derive(Clone, Copy)]
pub(super) enum BodyStage {
    FromClient,
    FromPeer,
    Decompressed,
    /// A write from parsing until its segment is built, when it needs twice its size again.
    Parsed,
}

impl BodyStage {
    const ALL: [Self; 4] = [Self::FromClient, Self::FromPeer, Self::Decompressed, Self::Parsed];

    /// Returns the budget for large bodies: 20,000 rows of 768 dimensions in base64, which is a
    /// second of bulk ingest, or half as many for the short last stage. A larger body takes the
    /// whole budget. See `journal/memory.md`.
    fn create_large_budget(self) -> Arc<FairQueue> {
        let share_bytes = if matches!(self, Self::Parsed) { 48 << 20 } else { LARGE_SHARE_BYTES };
        let spare_bytes = if matches!(self, Self::FromClient) { SPARE_UPLOAD_BYTES } else { 0 };
        FairQueue::new(RESOURCE_NAME, share_bytes, share_bytes + spare_bytes)
    }
}

/// The budgets of one stage.
struct StageBudgets {
    reads: Arc<FairQueue>,
    small_writes: Arc<FairQueue>,
    large_bodies: Arc<FairQueue>,
}

impl StageBudgets {
    fn select_budget(&self, size: usize, route: &Route) -> &Arc<FairQueue> {
        match size {
            ..=SMALL_BODY_BYTES if route.is_write() => &self.small_writes,
            ..=SMALL_BODY_BYTES => &self.reads,
            _ => &self.large_bodies,
        }
    }
}

/// A request body. It counts against a budget until `_reservation` is dropped.
pub(super) struct BufferedBody {
    pub(super) bytes: Bytes,
    pub(super) _reservation: Option<Permit>,
}

impl AsRef<[u8]> for BufferedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Buffers and decompresses request bodies within the node's memory budgets.
pub(super) struct BodyReader {
    runtime: Runtime,
    budgets: [StageBudgets; BodyStage::ALL.len()],
    stalled_bodies: Arc<FairQueue>,
    discard_permits: Arc<Semaphore>,
    pub(super) responses: Arc<PendingResponses>,
    has_new_read: AtomicBool,
    paced_until: Mutex<Instant>,
}

impl BodyReader {
    pub(super) fn new(runtime: Runtime) -> Self {
        let create_budgets = |stage: BodyStage| StageBudgets {
            reads: FairQueue::new(RESOURCE_NAME, READ_BUDGET_BYTES / 2, READ_BUDGET_BYTES),
            small_writes: FairQueue::new(
                RESOURCE_NAME,
                SMALL_WRITE_BUDGET_BYTES / 2,
                SMALL_WRITE_BUDGET_BYTES,
            ),
            large_bodies: stage.create_large_budget(),
        };
        Self {
            stalled_bodies: FairQueue::new(RESOURCE_NAME, SPARE_UPLOAD_BYTES, STALLED_BUDGET_BYTES),
            discard_permits: Arc::new(Semaphore::new(DISCARDED_BODY_COUNT_MAX)),
            responses: PendingResponses::new(runtime.clone()).into(),
            has_new_read: AtomicBool::new(false),
            paced_until: Mutex::new(runtime.now()),
            runtime,
            budgets: BodyStage::ALL.map(create_budgets),
        }
    }

    pub(super) async fn receive_body(
        &self,
        body: &mut Body,
        stage: BodyStage,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<BufferedBody> {
        ticket.admit_write(is_large_body(body))?;
        if body.is_end_stream() {
            return Ok(BufferedBody { bytes: Bytes::new(), _reservation: None });
        }
        // An unconditional store would invalidate the cache line on every other core.
        if !route.is_write() && !self.has_new_read.load(Ordering::Relaxed) {
            self.has_new_read.store(true, Ordering::Relaxed);
        }
        let timeout = RECEIVE_TIMEOUT.min(match stage {
            BodyStage::FromPeer => {
                PEER_RECEIVE_TIMEOUT + Duration::from_micros(body.size_hint().lower())
            }
            _ => Duration::MAX,
        });
        let deadline = self.runtime.now() + timeout;
        let frames = self.collect_frames(body, stage, route, ticket);
        self.runtime.run_until(deadline, frames).await.map_err(|_| {
            let message = format!("the request body did not arrive within {timeout:?}");
            ApiError::new(ErrorKind::BodyTimeout, message)
        })?
    }

    async fn collect_frames(
        &self,
        body: &mut Body,
        stage: BodyStage,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<BufferedBody> {
        let declared_size = body.size_hint().exact().map(|size| size as usize);
        check_body_size(declared_size.unwrap_or(0), route)?;
        // While the body arrives, it has a `reservation` of all `reserved_size` bytes that it may have.
        // Reserving them piecewise could deadlock, so a stall moves it to a separate budget.
        let (mut reserved_size, mut reservation, mut stall_permit) = (UNRESERVED_BYTES, None, None);
        let (mut buffer, mut progress) = (Vec::new(), None::<UploadProgress>);
        let mut next_pause_size = SMALL_BODY_BYTES;
        // Once a body is polled, its connection reads ahead, into buffers that no budget counts.
        if let Some(size) = declared_size.filter(|&size| size > UNRESERVED_BYTES)
            && self.budgets[stage as usize].select_budget(size, route).has_waiters()
        {
            reservation = Some(self.reserve_bytes(stage, size, route, ticket).await?);
            buffer = self.allocate_buffer(buffer, size).await;
            (reserved_size, progress) =
                (size, Some(UploadProgress::new(self.runtime.now(), 0, size)));
        }
        loop {
            let frame = match &mut progress {
                Some(progress) => {
                    progress.wait_for_frame(&self.runtime, buffer.len(), body.frame()).await
                }
                None => Ok(body.frame().await),
            };
            let frame = match frame {
                Ok(Some(frame)) => frame.map_err(|error| {
                    ApiError::reject_value(format_args!("cannot read the request body: {error}"))
                })?,
                Ok(None) => break,
                Err(stall_duration) => {
                    let budget = self.budgets[stage as usize].select_budget(reserved_size, route);
                    let size = buffer.len() + UNRESERVED_BYTES;
                    stall_permit = self.admit_stalled_body(size, stall_duration, budget, ticket)?;
                    if stall_permit.is_some() {
                        buffer.shrink_to(size);
                        (reserved_size, reservation, progress) = (size, None, None);
                    }
                    continue;
                }
            };
            let Ok(bytes) = frame.into_data() else { continue };
            let size = buffer.len() + bytes.len();
            if buffer.is_empty() && Some(size) == declared_size && reservation.is_none() {
                let reservation = self.reserve_bytes(stage, size, route, ticket).await?;
                return Ok(BufferedBody { bytes, _reservation: Some(reservation) });
            }
            if size > reserved_size {
                reserved_size = declared_size.unwrap_or(match size {
                    ..=SMALL_BODY_BYTES => SMALL_BODY_BYTES,
                    _ => size.max(route.get_body_limit()),
                });
                reservation = Some(self.reserve_bytes(stage, reserved_size, route, ticket).await?);
                drop(stall_permit.take());
                if declared_size.is_some() {
                    buffer = self.allocate_buffer(buffer, reserved_size).await;
                }
                // A chunked body that is too slow for this size always fits the share of stalled ones.
                let expected_size =
                    declared_size.unwrap_or(reserved_size.min(SPARE_UPLOAD_BYTES as usize));
                progress =
                    Some(UploadProgress::new(self.runtime.now(), buffer.len(), expected_size));
            }
            buffer.extend_from_slice(&bytes);
            if size > next_pause_size {
                next_pause_size = size + PACED_BYTES_MIN;
                self.yield_to_reads().await;
            }
        }
        let mut reservation = match reservation {
            Some(reservation) => reservation,
            None => self.reserve_bytes(stage, buffer.len(), route, ticket).await?,
        };
        reservation.shrink_to(buffer.len() as u64);
        Ok(BufferedBody { _reservation: Some(reservation), bytes: buffer.into() })
    }

    /// Returns a permit for the `size` bytes of a stalled body, or `None` if it stays in `budget`.
    fn admit_stalled_body(
        &self,
        size: usize,
        stall_duration: Duration,
        budget: &FairQueue,
        ticket: &Ticket,
    ) -> Result<Option<Permit>> {
        let acquire = || ticket.acquire_in_order(&self.stalled_bodies, size as u64).now_or_never();
        let permit = (size as u64 <= SPARE_UPLOAD_BYTES).then(acquire).flatten();
        if permit.is_none() && stall_duration >= STALL_TIMEOUT && budget.has_waiters() {
            let message = format!(
                "the request body has stalled for {stall_duration:?}, and other requests need its memory"
            );
            return Err(ApiError::new(ErrorKind::BodyTimeout, message));
        }
        Ok(permit)
    }

    /// Makes room in `buffer` for `size` bytes in all. The page faults of a large one take up to
    /// 10 ms, so another thread incurs them.
    async fn allocate_buffer(&self, mut buffer: Vec<u8>, size: usize) -> Vec<u8> {
        if size <= SMALL_BODY_BYTES {
            buffer.reserve_exact(size - buffer.len());
            return buffer;
        }
        let allocate = move || {
            buffer.reserve_exact(size - buffer.len());
            for page in buffer.spare_capacity_mut().chunks_mut(PAGE_BYTES_MIN) {
                page[0].write(0);
            }
            buffer
        };
        self.runtime.run_blocking(BlockingClass::BulkDisk, allocate).await
    }

    /// Pauses between the frames of a large body while the node serves reads. A request thread that
    /// drains megabytes at once exhausts its time slice, and reads then wait for a build's.
    async fn yield_to_reads(&self) {
        let now = self.runtime.now();
        if self.has_new_read.swap(false, Ordering::Relaxed) {
            *self.paced_until.lock() = now + PACING_PERIOD;
        }
        if now < *self.paced_until.lock() {
            self.runtime.sleep(FRAME_INTERVAL).await;
        } else {
            tokio::task::yield_now().await;
        }
    }

    /// Reads the rest of a refused request's body in the background. Closing a socket with unread
    /// data resets the connection, and a client that is still sending then never sees the response.
    pub(super) fn discard_body(&self, mut body: Body) {
        if body.is_end_stream() {
            return;
        }
        let (runtime, permits) = (self.runtime.clone(), self.discard_permits.clone());
        self.runtime.spawn(async move {
            let read_frames = async {
                let _permit = permits.acquire().await;
                while let Some(Ok(_)) = body.frame().await {
                    tokio::task::coop::consume_budget().await;
                }
            };
            let _ = runtime.run_until(runtime.now() + DISCARD_TIMEOUT, read_frames).await;
        });
    }

    /// Makes later uploads wait as if the large `body` of a client were not compressed. Otherwise
    /// they would wait for their decompression instead, which counts toward their deadlines.
    pub(super) fn charge_decompressed_size(&self, body: &[u8], ticket: &Ticket) -> Option<Permit> {
        if body.len() <= SMALL_BODY_BYTES || !body.starts_with(&GZIP_MAGIC) {
            return None;
        }
        let size = (get_declared_size(body) as u64).min(LARGE_SHARE_BYTES);
        let budget = &self.budgets[BodyStage::FromClient as usize].large_bodies;
        Some(ticket.enqueue_started(budget, size.checked_sub(body.len() as u64)?))
    }

    /// Undoes the `Content-Encoding` in `headers`.
    pub(super) async fn decode_body(
        &self,
        headers: &HeaderMap,
        bytes: Bytes,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<BufferedBody> {
        match headers.get(header::CONTENT_ENCODING) {
            Some(encoding) if encoding.as_bytes().eq_ignore_ascii_case(b"gzip") => {}
            Some(encoding) if encoding != "identity" => {
                let feature = format_args!("Content-Encoding {encoding:?}");
                return Err(ApiError::reject_unsupported(feature));
            }
            _ => return Ok(BufferedBody { bytes, _reservation: None }),
        }
        if !bytes.starts_with(&GZIP_MAGIC) {
            return Err(ApiError::reject_value("invalid gzip body: it has no gzip header"));
        }
        let size = get_declared_size(&bytes);
        let reservation = self.reserve_bytes(BodyStage::Decompressed, size, route, ticket).await?;
        let work_bytes = size.max(bytes.len());
        let decompress = move || {
            let bytes = decompress_gzip(&bytes, size)?;
            Ok(BufferedBody { bytes, _reservation: Some(reservation) })
        };
        run_body_work(&self.runtime, route, work_bytes, decompress).await
    }

    /// Waits until a body of `size` bytes fits the budget of `stage`.
    pub(super) async fn reserve_bytes(
        &self,
        stage: BodyStage,
        size: usize,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<Permit> {
        check_body_size(size, route)?;
        let budget = self.budgets[stage as usize].select_budget(size, route);
        if size <= SMALL_BODY_BYTES {
            return Ok(ticket.acquire_permit(budget, size as u64).await?);
        }
        let is_from_client = matches!(stage, BodyStage::FromClient);
        let timeout = if is_from_client { BULK_QUEUE_TIMEOUT } else { BUDGET_TIMEOUT };
        let now = self.runtime.now();
        // A body that would time out is refused at once, and its client waits instead.
        let would_time_out = is_from_client && ticket.predict_wait(budget) > Some(timeout);
        let deadline = if would_time_out { now } else { now + timeout };
        let acquisition = ticket.acquire_in_order(budget, size as u64);
        self.runtime.run_until(deadline, acquisition).await.map_err(|_| {
            ApiError::new(
                if would_time_out { ErrorKind::BulkBacklog } else { ErrorKind::Overloaded },
                format!("the node has no memory for a request body of {size} bytes"),
            )
        })
    }
}

fn check_body_size(size: usize, route: &Route) -> Result<()> {
    let size_limit = route.get_body_limit();
    if size > size_limit {
        let message = format!("the body has {size} bytes, expected at most {size_limit}");
        return Err(ApiError::new(ErrorKind::BodyTooLarge, message));
    }
    Ok(())
}

/// Reports whether the declared size of an unread `body` exceeds that of a query or a file save.
pub(super) fn is_large_body(body: &Body) -> bool {
    body.size_hint().lower() > SMALL_BODY_BYTES as u64
}

/// Runs `function`, whose cost is proportional to `input_bytes`, on a suitable thread.
pub(super) async fn run_sized_work<T: Send + 'static>(
    runtime: &Runtime,
    input_bytes: usize,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    if input_bytes <= INLINE_WORK_BYTES {
        return function();
    }
    runtime.run_blocking(BlockingClass::Foreground, function).await
}

/// Like [`run_sized_work`], but the body of a bulk write yields to queries.
pub(super) async fn run_body_work<T: Send + 'static>(
    runtime: &Runtime,
    route: &Route,
    body_bytes: usize,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    if route.is_write() && body_bytes > SMALL_BODY_BYTES {
        return runtime.run_blocking(BlockingClass::Bulk, function).await;
    }
    run_sized_work(runtime, body_bytes, function).await
}

pub(super) fn decompress_gzip(compressed: &[u8], declared_size: usize) -> Result<Bytes> {
    let mut decoder = GzDecoder::new(compressed).take(declared_size as u64 + 1);
    let mut output = Vec::with_capacity(declared_size);
    let reason = match decoder.read_to_end(&mut output) {
        Ok(size) if size == declared_size && decoder.get_ref().get_ref().is_empty() => {
            return Ok(output.into());
        }
        Ok(_) => format!("expected one gzip member of the declared {declared_size} bytes"),
        Err(error) => error.to_string(),
    };
    Err(ApiError::reject_value(format_args!("invalid gzip body: {reason}")))
}

/// The last four bytes of a gzip stream declare its decompressed size.
pub(super) fn get_declared_size(compressed: &[u8]) -> usize {
    compressed.last_chunk().map_or(0, |trailer| u32::from_le_bytes(*trailer) as usize)
}

/// Reports whether the `body` of a write, which may be compressed, asks for a copy or a branch.
pub(crate) fn is_clone_request(body: &[u8]) -> bool {
    const BYTES_MAX: usize = 4096;
    let decompressed = decompress_gzip(body, get_declared_size(body).min(BYTES_MAX));
    let json = decompressed.as_deref().unwrap_or(body);
    json.len() <= BYTES_MAX && matches!(parse_write(json), Ok(ParsedWrite::CloneFrom(..)))
}

pub(super) fn compress_gzip(bytes: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes)?;
    encoder.finish()
}

/// Reports whether `Accept-Encoding` lists gzip with a quality above zero.
pub(super) fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(header::ACCEPT_ENCODING).iter().filter_map(|v| v.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, parameter) = item.split_once(';').unwrap_or((item, ""));
        let quality = parameter.trim().strip_prefix("q=").and_then(|quality| quality.parse().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && quality != Some(0.0)
    })
}
