//! Passes the parts of an upload from the thread that produces them, in bounded memory.

use std::io::{self, Write};

use futures::stream::{self, Stream};
use tokio::sync::mpsc;

use super::pages::{BLOCK_SIZE, Block};
use super::upload::compute_part_length;
use crate::StorageError;

/// Consecutive blocks that one request uploads.
struct Part {
    blocks: Vec<Block>,
    is_last: bool,
}

/// The source of an upload whose length is not known in advance.
pub struct PipeReader(mpsc::Receiver<Part>);

/// Writes the contents of an upload. It blocks while the upload is behind, and fails once that has
/// failed. Dropping it before [`Self::finish`] aborts the upload.
pub struct PipeWriter {
    sender: mpsc::Sender<Part>,
    part_length: u64,
    /// The complete blocks of the current part.
    blocks: Vec<Block>,
    /// The current block and its offset.
    buffer: Vec<u8>,
    offset: u64,
}

/// Creates a pipe for at most `length_max` bytes.
pub fn create_upload_pipe(length_max: u64) -> (PipeWriter, PipeReader) {
    let ((sender, receiver), part_length) = (mpsc::channel(1), compute_part_length(length_max));
    let (blocks, buffer) = Default::default();
    (PipeWriter { sender, part_length, blocks, buffer, offset: 0 }, PipeReader(receiver))
}

impl PipeReader {
    /// Returns the blocks of each part of the object `key`.
    pub(crate) fn receive_parts(
        self,
        key: &str,
    ) -> impl Stream<Item = Result<Vec<Block>, StorageError>> {
        stream::unfold(Some(self), move |reader| async move {
            let mut reader = reader?;
            Some(match reader.0.recv().await {
                Some(Part { blocks, is_last }) => (Ok(blocks), (!is_last).then_some(reader)),
                None => (Err(StorageError::IncompleteSource { key: key.to_owned() }), None),
            })
        })
    }
}

impl PipeWriter {
    /// Lets the upload complete.
    pub fn finish(mut self) -> io::Result<()> {
        // The cache counts the length of a block, not its capacity.
        self.buffer.shrink_to_fit();
        self.close_block(true)
    }

    fn close_block(&mut self, is_last: bool) -> io::Result<()> {
        let block = Block { start: self.offset, bytes: std::mem::take(&mut self.buffer).into() };
        self.offset = block.get_range().end;
        self.blocks.push(block);
        if is_last || self.offset.is_multiple_of(self.part_length) {
            let part = Part { blocks: std::mem::take(&mut self.blocks), is_last };
            self.sender.blocking_send(part).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    }
}

impl Write for PipeWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == BLOCK_SIZE as usize && !bytes.is_empty() {
            self.close_block(false)?;
        }
        let spare_length = BLOCK_SIZE as usize - self.buffer.len();
        let length = bytes.len().min(spare_length);
        self.buffer.reserve_exact(spare_length);
        self.buffer.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
