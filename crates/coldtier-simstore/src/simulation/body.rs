//! Response bodies that are paced to the profile's bandwidth, and truncated or corrupted on demand.

use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tokio::time::Instant;

use super::{ActiveRequest, Direction, RequestTrace, SharedLink, wait_until};
use crate::FaultKind;
use crate::store::ContentReader;

pub(crate) type ResponseBody = UnsyncBoxBody<Bytes, io::Error>;

struct Transfer {
    content: ContentReader,
    request: ActiveRequest,
    links: Vec<Arc<SharedLink>>,
    /// When the bytes sent so far have arrived.
    arrival_time: Instant,
    /// Below the content's length if the body is truncated.
    end_offset: u64,
    corrupt_offset: Option<u64>,
    trace: RequestTrace,
}

/// Sends each chunk when its last byte would arrive. The request ends with the last chunk.
pub(crate) fn build_paced_body(
    content: ContentReader,
    request: ActiveRequest,
    links: Vec<Arc<SharedLink>>,
    first_byte_time: Instant,
    fault: Option<FaultKind>,
    trace: RequestTrace,
) -> ResponseBody {
    let length = content.length;
    if length == 0 {
        return ResponseBody::default();
    }
    let end_offset = if fault == Some(FaultKind::TruncateBody) { length / 2 } else { length };
    let corrupt_offset =
        (fault == Some(FaultKind::CorruptBody)).then(|| rand::random_range(0..length));
    let transfer = Transfer {
        content,
        request,
        links,
        arrival_time: first_byte_time,
        end_offset,
        corrupt_offset,
        trace,
    };
    let frames = futures::stream::try_unfold(Some(transfer), |transfer| async {
        let Some(mut transfer) = transfer else { return Ok(None) };
        let chunk = transfer.read_paced_chunk().await?;
        // Dropping the finished transfer logs the request before the client has the last byte.
        let is_unfinished = transfer.trace.entry.response_bytes < transfer.content.length;
        Ok(Some((Frame::data(chunk), is_unfinished.then_some(transfer))))
    });
    StreamBody::new(frames).boxed_unsync()
}

impl Transfer {
    async fn read_paced_chunk(&mut self) -> io::Result<Bytes> {
        let start = self.trace.entry.response_bytes;
        if start == self.end_offset {
            // Lets the connection flush what it has buffered before the error closes it.
            tokio::task::yield_now().await;
            return Err(io::Error::other("injected truncation"));
        }
        let mut chunk = self.content.read_chunk().await?;
        chunk.truncate((self.end_offset - start) as usize);
        let end = start + chunk.len() as u64;
        if let Some(offset) = self.corrupt_offset.filter(|offset| (start..end).contains(offset)) {
            let mut copy = BytesMut::from(chunk);
            copy[(offset - start) as usize] ^= 1 << rand::random_range(0..8);
            chunk = copy.freeze();
        }
        let (length, ready_time) = (end - start, self.arrival_time);
        self.arrival_time =
            (self.links.iter()).map(|link| link.reserve_transfer(length, ready_time)).fold(
                ready_time + self.request.transfer_bytes(Direction::Download, length),
                Instant::max,
            );
        wait_until(self.arrival_time).await;
        self.trace.entry.response_bytes = end;
        Ok(chunk)
    }
}
