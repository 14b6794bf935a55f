//! Opens and deletes the files of the disk cache.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::index::{Geometry, SLOT_SIZE};

const DATA_NAME: &str = "blocks.data";
const INDEX_NAME: &str = "blocks.index";
const EXPIRY_NAME: &str = "blocks.expiry";
const STATE_NAME: &str = "blocks.state";

/// The contents of the state file after the other files were synced, and are no longer written.
const SYNCED_STATE: &[u8] = b"synced";
/// Otherwise the state file has the contents of this one, which identifies the kernel's page cache.
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct CacheFiles {
    pub(super) data: File,
    pub(super) index: File,
    /// Holds the wall-clock time of the last expiry.
    pub(super) expiry: File,
    state: File,
}

impl CacheFiles {
    /// Returns the files in `directory` and the contents of the index file.
    pub(super) fn open(directory: &Path, geometry: Geometry) -> io::Result<(Self, Vec<u8>)> {
        fs::create_dir_all(directory)?;
        let data = open_file(&directory.join(DATA_NAME), geometry.data_size)?;
        // Read-ahead would fetch the pages of unrelated rows.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&data, 0, None, rustix::fs::Advice::Random).ok();
        let index_size = geometry.slot_count * SLOT_SIZE as u64;
        let (mut index, mut slots) = (open_file(&directory.join(INDEX_NAME), index_size)?, vec![]);
        index.read_to_end(&mut slots)?;
        // Another release may have written its blocks over any record, where no purge finds them.
        let is_foreign = |slot: &[u8; SLOT_SIZE]| {
            *slot != [0; SLOT_SIZE] && geometry.decode_slot(slot).is_none()
        };
        let (mut state, mut previous_state) =
            (open_file(&directory.join(STATE_NAME), u64::MAX)?, vec![]);
        state.read_to_end(&mut previous_state)?;
        let boot_id = fs::read(BOOT_ID_PATH).unwrap_or_default();
        // A power loss may have kept a slot and lost its pages, which leaves those of another object.
        let has_all_writes =
            previous_state == SYNCED_STATE || (previous_state == boot_id && !boot_id.is_empty());
        if !slots.is_empty() && !has_all_writes || slots.as_chunks().0.iter().any(is_foreign) {
            data.set_len(0)?;
            index.set_len(0)?;
            slots.clear();
        }
        replace_contents(&state, &boot_id)?;
        if previous_state == SYNCED_STATE {
            state.sync_data()?;
        }
        let expiry = open_file(&directory.join(EXPIRY_NAME), u64::MAX)?;
        Ok((Self { data, index, expiry, state }, slots))
    }

    /// Lets the next start keep the blocks after a reboot. No write may follow.
    pub(super) fn sync_files(&self) -> io::Result<()> {
        match self.data.sync_data().and_then(|()| self.index.sync_data()) {
            Ok(()) => replace_contents(&self.state, SYNCED_STATE),
            // The kernel may have dropped the pages that it could not write.
            Err(error) => self.state.set_len(0).and(Err(error)),
        }
    }
}

/// Overwrites `file` in place, which needs no free space.
fn replace_contents(file: &File, contents: &[u8]) -> io::Result<()> {
    file.write_all_at(contents, 0)?;
    file.set_len(contents.len() as u64)
}

fn open_file(path: &Path, max_size: u64) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    if file.metadata()?.len() > max_size {
        file.set_len(max_size)?;
    }
    Ok(file)
}

/// Deletes the cached blocks in `directory`, whose files are not open.
pub(in crate::cache) fn delete_blocks(directory: &Path) -> io::Result<()> {
    for path in [DATA_NAME, INDEX_NAME].map(|name| directory.join(name)) {
        // A read-only file system refuses even the deletion of an absent file.
        match fs::metadata(&path) {
            Ok(metadata) if metadata.is_file() && metadata.len() > 0 => fs::remove_file(path)?,
            Err(error)
                if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Err(error);
            }
            _ => {}
        }
    }
    Ok(())
}
