//! The cache directory of a node, which outlives its processes.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::random::Random;

/// The state in which a restarted process finds its disk.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DiskState {
    Intact,
    Empty,
    /// Some files are as they were at the previous restart.
    Old,
    Corrupt,
}

/// Real files. The cache's I/O is synchronous, so it does not affect the order of tasks.
pub(crate) struct Disk {
    directory: TempDir,
    previous_files: Vec<(PathBuf, Vec<u8>)>,
}

impl Disk {
    pub(crate) fn create() -> io::Result<Self> {
        Ok(Self { directory: tempfile::tempdir()?, previous_files: Vec::new() })
    }

    pub(crate) fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Brings the files into `state`. No process may have them open.
    pub(crate) fn apply_state(&mut self, state: DiskState, random: &Random) -> io::Result<()> {
        let files = self.read_files()?;
        match state {
            DiskState::Intact => {}
            DiskState::Empty => files.iter().try_for_each(|(path, _)| fs::remove_file(path))?,
            DiskState::Old => (self.previous_files.iter())
                .filter(|_| random.sample_bool(0.7))
                .try_for_each(|(path, bytes)| fs::write(path, bytes))?,
            DiskState::Corrupt => {
                for (path, mut bytes) in files.iter().cloned() {
                    (0..random.sample_range(1..16)).for_each(|_| flip_bit(&mut bytes, random));
                    fs::write(path, bytes)?;
                }
            }
        }
        self.previous_files = files;
        Ok(())
    }

    fn read_files(&self) -> io::Result<Vec<(PathBuf, Vec<u8>)>> {
        let entries = fs::read_dir(self.get_path())?.map(|entry| entry.map(|entry| entry.path()));
        let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        paths.into_iter().map(|path| fs::read(&path).map(|bytes| (path, bytes))).collect()
    }
}

pub(crate) fn flip_bit(bytes: &mut [u8], random: &Random) {
    if !bytes.is_empty() {
        bytes[random.sample_range(0..bytes.len())] ^= 1 << random.sample_range(0..8);
    }
}
