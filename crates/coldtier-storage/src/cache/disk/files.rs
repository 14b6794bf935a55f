//! Opens and deletes the files of the disk cache.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use super::index::{Geometry, SLOT_SIZE};

const DATA_NAME: &str = "blocks.data";
const INDEX_NAME: &str = "blocks.index";
const EXPIRY_NAME: &str = "blocks.expiry";

pub(super) struct CacheFiles {
    pub(super) data: File,
    pub(super) index: File,
    /// Holds the wall-clock time of the last expiry.
    pub(super) expiry: File,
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
        if slots.as_chunks().0.iter().any(is_foreign) {
            data.set_len(0)?;
            index.set_len(0)?;
            slots.clear();
        }
        Ok((
            Self { data, index, expiry: open_file(&directory.join(EXPIRY_NAME), u64::MAX)? },
            slots,
        ))
    }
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
