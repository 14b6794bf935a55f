//! Writes the queued frames of a channel in batches, and reads its peer's.

use std::convert::Infallible;
use std::io::{self, ErrorKind};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::frame::{FRAME_HEADER_BYTES, Frame, FrameKind, decode_frame, encode_frame};

/// The free space for each read, and the capacity that an empty buffer may keep.
const READ_BYTES_MIN: usize = 16 << 10;
const RETAINED_BYTES_MAX: usize = 64 << 10;

/// From this many unwritten bytes on, a channel takes no further request.
const BACKLOG_BYTES_MAX: usize = 1 << 20;

/// The frames that wait for the connection.
#[derive(Default)]
pub(super) struct Outbox {
    state: Mutex<OutboxState>,
    filled: Notify,
    emptied: Notify,
}

#[derive(Default)]
struct OutboxState {
    buffer: Vec<u8>,
    /// The length of the batch that is being written.
    batch_length: usize,
}

impl Outbox {
    pub(super) fn push_frame(
        &self,
        kind: FrameKind,
        request_number: u64,
        encode_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let mut state = self.state.lock();
        let was_empty = state.buffer.is_empty();
        encode_frame(&mut state.buffer, kind, request_number, encode_payload);
        drop(state);
        if was_empty {
            self.filled.notify_one();
        }
    }

    pub(super) fn push_empty_frame(&self, kind: FrameKind, request_number: u64) {
        self.push_frame(kind, request_number, |_| {});
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.count_unwritten_bytes() >= BACKLOG_BYTES_MAX
    }

    pub(super) async fn wait_until_empty(&self) {
        loop {
            let emptied = self.emptied.notified();
            if self.count_unwritten_bytes() == 0 {
                return;
            }
            emptied.await;
        }
    }

    /// A batch is what has been queued before this task runs, or during the previous write.
    pub(super) async fn write_frames(
        &self,
        mut stream: impl AsyncWrite + Unpin,
    ) -> io::Result<Infallible> {
        let mut batch = Vec::new();
        loop {
            self.filled.notified().await;
            {
                let mut state = self.state.lock();
                std::mem::swap(&mut state.buffer, &mut batch);
                state.batch_length = batch.len();
            }
            stream.write_all(&batch).await?;
            stream.flush().await?;
            batch.clear();
            batch.shrink_to(RETAINED_BYTES_MAX);
            self.state.lock().batch_length = 0;
            self.emptied.notify_waiters();
        }
    }

    fn count_unwritten_bytes(&self) -> usize {
        let state = self.state.lock();
        state.buffer.len() + state.batch_length
    }
}

pub(super) struct FrameReader<S> {
    stream: S,
    buffer: Vec<u8>,
    /// The bytes of `buffer` that have been decoded.
    offset: usize,
    length_max: usize,
}

impl<S: AsyncRead + Unpin> FrameReader<S> {
    /// Creates a reader of payloads of up to `length_max` bytes.
    pub(super) fn new(stream: S, length_max: usize) -> Self {
        Self { stream, buffer: Vec::new(), offset: 0, length_max }
    }

    pub(super) async fn read_frame(&mut self) -> io::Result<Frame> {
        loop {
            if let Some(frame) = decode_frame(&self.buffer[self.offset..], self.length_max)? {
                self.offset += FRAME_HEADER_BYTES + frame.payload.len();
                return Ok(frame);
            }
            self.buffer.drain(..std::mem::take(&mut self.offset));
            if self.buffer.is_empty() {
                self.buffer.shrink_to(RETAINED_BYTES_MAX);
            }
            self.buffer.reserve(READ_BYTES_MIN);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the channel was closed"));
            }
        }
    }
}

/// Reads `expected` from `stream`, and fails at the first other byte.
pub(super) async fn read_expected_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    mut expected: &[u8],
) -> io::Result<()> {
    let mut buffer = vec![0; expected.len()];
    while !expected.is_empty() {
        let length = stream.read(&mut buffer[..expected.len()]).await?;
        expected = (expected.strip_prefix(&buffer[..length]).filter(|_| length > 0))
            .ok_or_else(|| io::Error::other("the peer has not upgraded the connection"))?;
    }
    Ok(())
}
