//! Immutable files that hold object contents. The index refers to them by id.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

const DIRECTORY_COUNT: u64 = 256;
/// The low bits of a blob id are a counter; the high bits are the store's start count.
const COUNTER_BITS: u32 = 40;
/// One chunk takes 2.9 ms at 90 MB/s, which the 1 ms timer can pace.
const CHUNK_LENGTH: u64 = 256 * 1024;

/// One synced file. Exactly one record owns it; a copy is a hard link with its own id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Blob {
    pub(super) id: u64,
    length: u64,
}

pub(super) struct BlobDirectory {
    root: PathBuf,
    first_id: u64,
    next_id: AtomicU64,
}

impl BlobDirectory {
    pub(super) fn open(data_directory: &Path, start_count: u64) -> io::Result<Self> {
        let first_id = start_count << COUNTER_BITS;
        let root = data_directory.join("blobs");
        let blobs = Self { root, first_id, next_id: AtomicU64::new(first_id) };
        for index in 0..DIRECTORY_COUNT {
            fs::create_dir_all(blobs.get_directory(index))?;
        }
        sync_path(&blobs.root)?;
        sync_path(data_directory)?;
        Ok(blobs)
    }

    /// Writes and syncs a new blob.
    pub(super) fn write_blob(&self, content: &[u8]) -> io::Result<Blob> {
        let blob = Blob { id: self.allocate_id(), length: content.len() as u64 };
        let mut file = File::create_new(self.get_path(blob.id))?;
        file.write_all(content)
            .and_then(|()| file.sync_all())
            .and_then(|()| sync_path(&self.get_directory(blob.id)))
            .inspect_err(|_| self.remove_blobs(&[blob]))?;
        Ok(blob)
    }

    /// Creates and syncs a hard link to each source.
    pub(super) fn link_blobs(&self, sources: &[Blob]) -> io::Result<Vec<Blob>> {
        let links: Vec<_> =
            sources.iter().map(|source| Blob { id: self.allocate_id(), ..*source }).collect();
        // Linking everything first lets one file-system journal commit cover all the syncs.
        std::iter::zip(sources, &links)
            .try_for_each(|(from, to)| fs::hard_link(self.get_path(from.id), self.get_path(to.id)))
            .and_then(|()| links.iter().try_for_each(|to| sync_path(&self.get_directory(to.id))))
            .inspect_err(|_| self.remove_blobs(&links))?;
        Ok(links)
    }

    /// Opens `range` of the concatenation of `blobs`. The reader outlives their removal.
    pub(super) fn open_range(&self, blobs: &[Blob], range: &Range<u64>) -> io::Result<BlobReader> {
        let mut extents = VecDeque::new();
        let mut offset = 0;
        for blob in blobs {
            let start = range.start.saturating_sub(offset);
            let end = range.end.saturating_sub(offset).min(blob.length);
            if start < end {
                extents.push_back((File::open(self.get_path(blob.id))?, start..end));
            }
            offset += blob.length;
        }
        Ok(BlobReader { extents })
    }

    /// Removes unreferenced blobs. One that cannot be removed is left to the next start's sweep.
    pub(super) fn remove_blobs(&self, blobs: &[Blob]) {
        for blob in blobs {
            if let Err(error) = fs::remove_file(self.get_path(blob.id))
                && error.kind() != ErrorKind::NotFound
            {
                tracing::warn!(blob_id = blob.id, %error, "cannot remove a blob");
            }
        }
    }

    /// Removes the blobs of earlier starts that are not in `referenced_ids`. New records only
    /// refer to new ids, so this is safe while requests run.
    pub(super) fn remove_orphans(&self, referenced_ids: &FxHashSet<u64>) -> io::Result<()> {
        for index in 0..DIRECTORY_COUNT {
            for entry in fs::read_dir(self.get_directory(index))? {
                if let Ok(id) = u64::from_str_radix(&entry?.file_name().to_string_lossy(), 16)
                    && id < self.first_id
                    && !referenced_ids.contains(&id)
                {
                    self.remove_blobs(&[Blob { id, length: 0 }]);
                }
            }
        }
        Ok(())
    }

    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn get_directory(&self, id: u64) -> PathBuf {
        self.root.join(format!("{:02x}", id % DIRECTORY_COUNT))
    }

    fn get_path(&self, id: u64) -> PathBuf {
        self.get_directory(id).join(format!("{id:x}"))
    }
}

pub(super) fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// The unread part of an opened range.
#[derive(Default)]
pub(super) struct BlobReader {
    extents: VecDeque<(File, Range<u64>)>,
}

impl BlobReader {
    pub(super) fn is_exhausted(&self) -> bool {
        self.extents.is_empty()
    }

    /// Returns the next chunk, which is empty only at the end of the range.
    pub(super) fn read_chunk(&mut self) -> io::Result<Bytes> {
        let Some((file, range)) = self.extents.front_mut() else {
            return Ok(Bytes::new());
        };
        let length = (range.end - range.start).min(CHUNK_LENGTH) as usize;
        let mut chunk = Vec::with_capacity(length);
        rustix::io::pread(&*file, rustix::buffer::spare_capacity(&mut chunk), range.start)?;
        chunk.truncate(length);
        if chunk.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        range.start += chunk.len() as u64;
        if range.is_empty() {
            self.extents.pop_front();
        }
        Ok(chunk.into())
    }
}
