//! Receives, decompresses and discards request bodies.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use coldtier_runtime::{BlockingClass, BodyStage, Instant, MemoryBudgets, Permit, Runtime, Ticket};
use futures::future::select;
use http::{HeaderMap, header};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::budgets::{BodyBudgets, check_body_size};
use super::gzip::{GZIP_MAGIC, decompress_gzip, get_declared_size};
use super::pending_responses::PendingResponses;
use super::unpolled::UnpolledBodies;
use super::upload_progress::{RECEIVE_TIMEOUT, UploadProgress};
use super::waiting_uploads::WaitingUploads;
use super::{SMALL_BODY_BYTES, is_large_body, run_body_work};
use crate::api::Route;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::retry::{may_await_poll, parse_retry_count};
use crate::connection_memory::estimate_connection_bytes;

/// A body reserves memory when more than this has arrived, at its start and after a stall. If others
/// wait for memory, one of a larger declared size does so before it is read.
const UNRESERVED_BYTES: usize = 16 << 10;
const PAGE_BYTES_MIN: usize = 4 << 10;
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

/// A request body. It counts against a budget until `_reservation` is dropped.
pub(in crate::api) struct BufferedBody {
    pub(in crate::api) bytes: Bytes,
    pub(in crate::api) _reservation: Option<Permit>,
}

impl AsRef<[u8]> for BufferedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Such a body reserves its predicted decompressed size, until that is known.
fn is_compressed_bulk_write(
    headers: &HeaderMap,
    stage: BodyStage,
    size: usize,
    route: &Route,
) -> bool {
    size > SMALL_BODY_BYTES
        && stage == BodyStage::FromClient
        && route.is_write()
        && (headers.get(header::CONTENT_ENCODING))
            .is_some_and(|encoding| encoding.as_bytes().eq_ignore_ascii_case(b"gzip"))
}

/// Buffers and decompresses request bodies within the node's memory budgets.
pub(in crate::api) struct BodyReader {
    runtime: Runtime,
    pub(in crate::api) budgets: BodyBudgets,
    pub(in crate::api) unpolled: UnpolledBodies,
    waiting_uploads: WaitingUploads,
    discard_permits: Arc<Semaphore>,
    pub(in crate::api) responses: Arc<PendingResponses>,
    has_new_read: AtomicBool,
    paced_until: Mutex<Instant>,
}

impl BodyReader {
    pub(in crate::api) fn new(runtime: Runtime, memory: &MemoryBudgets) -> Self {
        Self {
            budgets: BodyBudgets::new(runtime.clone(), memory.clone()),
            unpolled: UnpolledBodies::new(runtime.clone()),
            waiting_uploads: WaitingUploads::new(memory.get_limits()),
            discard_permits: Arc::new(Semaphore::new(DISCARDED_BODY_COUNT_MAX)),
            responses: PendingResponses::new(runtime.clone(), memory).into(),
            has_new_read: AtomicBool::new(false),
            paced_until: Mutex::new(runtime.now()),
            runtime,
        }
    }

    /// Waits for the memory of a body, unless the polls that would release it may follow its request.
    async fn reserve_bytes(
        &self,
        headers: &HeaderMap,
        stage: BodyStage,
        size: usize,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<Permit> {
        let amount = match is_compressed_bulk_write(headers, stage, size, route) {
            true => self.budgets.predict_decompressed_size(size),
            false => size,
        };
        let reserve = pin!(self.budgets.reserve_amount(stage, size, amount, route, ticket));
        if !route.is_write() || !may_await_poll(headers) {
            return reserve.await;
        }
        let refuse = pin!(async {
            let budget = self.budgets.select_budget(stage, size, route);
            let (api_key, retry_count) = (ticket.get_holder().api_key, parse_retry_count(headers));
            Err(self
                .unpolled
                .wait_for_refusal(api_key, budget, size, retry_count.unwrap_or(0))
                .await)
        });
        // `tokio::select!` may yield before the body has joined the queue, which others then pass.
        select(reserve, refuse).await.factor_first().0
    }

    pub(in crate::api) async fn receive_body(
        &self,
        headers: &HeaderMap,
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
        let frames = self.collect_frames(headers, body, stage, route, ticket);
        self.runtime.run_until(deadline, frames).await.map_err(|_| {
            let message = format!("the request body did not arrive within {timeout:?}");
            ApiError::new(ErrorKind::BodyTimeout, message)
        })?
    }

    async fn collect_frames(
        &self,
        headers: &HeaderMap,
        body: &mut Body,
        stage: BodyStage,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<BufferedBody> {
        let declared_size = body.size_hint().exact().map(|size| size as usize);
        check_body_size(declared_size.unwrap_or(0), route)?;
        let reserve_bytes = |size| self.reserve_bytes(headers, stage, size, route, ticket);
        // While the body arrives, it has a `reservation` of all `reserved_size` bytes that it may have.
        // Reserving them piecewise could deadlock, so a stall moves it to a separate budget.
        let (mut reserved_size, mut reservation, mut stall_permit) = (UNRESERVED_BYTES, None, None);
        let (mut buffer, mut progress) = (Vec::new(), None::<UploadProgress>);
        let mut next_pause_size = SMALL_BODY_BYTES;
        // Once a body is polled, its connection reads ahead, into buffers that no budget counts.
        if let Some(size) = declared_size.filter(|&size| size > UNRESERVED_BYTES)
            && self.budgets.select_budget(stage, size, route).has_waiters()
        {
            reservation = Some(reserve_bytes(size).await?);
            buffer = self.allocate_buffer(buffer, size).await;
            (reserved_size, progress) =
                (size, Some(UploadProgress::new(self.runtime.now(), 0, size)));
        }
        loop {
            let frame = match &mut progress {
                Some(progress) => {
                    progress.wait_for_frame(&self.runtime, buffer.len(), body.frame()).await
                }
                // Few connections need no bound, whose lock every request would take.
                None if estimate_connection_bytes() == 0 => Ok(body.frame().await),
                // Without its body, the connection closes right after the response.
                None => Ok((self.waiting_uploads.wait_for_frame(body.frame()).await)
                    .inspect_err(|_| *body = Body::empty())?),
            };
            let frame = match frame {
                Ok(Some(frame)) => frame.map_err(|error| {
                    ApiError::reject_value(format_args!("cannot read the request body: {error}"))
                })?,
                Ok(None) => break,
                Err(stall_duration) => {
                    let budget = self.budgets.select_budget(stage, reserved_size, route);
                    let size = buffer.len() + UNRESERVED_BYTES;
                    stall_permit =
                        self.budgets.admit_stalled_body(size, stall_duration, budget, ticket)?;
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
                let reservation = reserve_bytes(size).await?;
                return Ok(BufferedBody { bytes, _reservation: Some(reservation) });
            }
            if size > reserved_size {
                reserved_size = declared_size.unwrap_or(match size {
                    ..=SMALL_BODY_BYTES => SMALL_BODY_BYTES,
                    _ => size.max(route.get_body_limit()),
                });
                reservation = Some(reserve_bytes(reserved_size).await?);
                drop(stall_permit.take());
                if declared_size.is_some() {
                    buffer = self.allocate_buffer(buffer, reserved_size).await;
                }
                // A chunked body that is too slow for this size always fits the share of stalled ones.
                let expected_size =
                    declared_size.unwrap_or(reserved_size.min(self.budgets.get_stalled_size_max()));
                progress =
                    Some(UploadProgress::new(self.runtime.now(), buffer.len(), expected_size));
            }
            buffer.extend_from_slice(&bytes);
            self.pace_body(size, &mut next_pause_size).await;
        }
        let mut reservation = match reservation {
            Some(reservation) => reservation,
            None => reserve_bytes(buffer.len()).await?,
        };
        // Later uploads would take the surplus before the decompressed size is charged.
        if !is_compressed_bulk_write(headers, stage, buffer.len(), route) {
            reservation.shrink_to(buffer.len() as u64);
        }
        Ok(BufferedBody { _reservation: Some(reservation), bytes: buffer.into() })
    }

    /// Receives a peer's body whose `size` bytes are reserved. Returns `None` if it has another size.
    pub(in crate::api) async fn receive_reserved_body(
        &self,
        mut body: Body,
        size: usize,
    ) -> Option<Bytes> {
        let receive = async {
            let mut buffer = self.allocate_buffer(Vec::new(), size).await;
            let mut next_pause_size = SMALL_BODY_BYTES;
            while let Some(frame) = body.frame().await {
                let Ok(bytes) = frame.ok()?.into_data() else { continue };
                (buffer.len() + bytes.len() <= size).then(|| buffer.extend_from_slice(&bytes))?;
                self.pace_body(buffer.len(), &mut next_pause_size).await;
            }
            (buffer.len() == size).then(|| buffer.into())
        };
        self.runtime.run_until(self.runtime.now() + PEER_RECEIVE_TIMEOUT, receive).await.ok()?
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
    async fn pace_body(&self, received_size: usize, next_pause_size: &mut usize) {
        if received_size <= *next_pause_size {
            return;
        }
        *next_pause_size = received_size + PACED_BYTES_MIN;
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
    pub(in crate::api) fn discard_body(&self, mut body: Body) {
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

    /// Undoes the `Content-Encoding` in `headers`.
    pub(in crate::api) async fn decode_body(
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
        let reservation =
            self.reserve_bytes(headers, BodyStage::Decompressed, size, route, ticket).await?;
        let work_bytes = size.max(bytes.len());
        let decompress = move || {
            let bytes = decompress_gzip(&bytes, size)?;
            Ok(BufferedBody { bytes, _reservation: Some(reservation) })
        };
        run_body_work(&self.runtime, route, work_bytes, decompress).await
    }
}
