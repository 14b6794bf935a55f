//! An output of `export`, which replaces an earlier file only when it is complete and synced.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::format::STANDARD_STREAM;
use super::print_notice;

/// The limit of Linux.
const LINK_COUNT_MAX: usize = 40;
const OWNER_WRITE_MODE: u32 = 0o200;

pub(super) struct OutputFile {
    pub(super) file: File,
    /// `None` for a stream, which is written directly.
    final_path: Option<PathBuf>,
}

impl OutputFile {
    pub(super) fn create(path: &Path) -> Result<Self> {
        let create_file = || {
            let final_path = resolve_regular_file(path)?;
            let file = match &final_path {
                Some(path) => lock_partial_file(path)?,
                None if path == STANDARD_STREAM => {
                    io::stdout().as_fd().try_clone_to_owned()?.into()
                }
                None => File::create(path)?,
            };
            anyhow::Ok(Self { file, final_path })
        };
        create_file().with_context(|| format!("cannot create {}", path.display()))
    }

    pub(super) fn sync_contents(&self) -> io::Result<()> {
        if self.file.metadata()?.is_file() { self.file.sync_all() } else { Ok(()) }
    }

    /// Gives the file its final name, durably.
    pub(super) fn publish_file(self) -> Result<()> {
        let Some(path) = &self.final_path else { return Ok(()) };
        let replace_file = || {
            let earlier = path.metadata();
            fs::rename(get_partial_path(path), path)?;
            earlier.and_then(|earlier| self.file.set_permissions(earlier.permissions())).ok();
            match File::open(path.with_file_name(".")) {
                // Only a readable directory can be synced.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    self.file.sync_all()
                }
                directory => directory?.sync_all(),
            }
        };
        replace_file().with_context(|| format!("cannot replace {}", path.display()))
    }
}

impl Drop for OutputFile {
    fn drop(&mut self) {
        let partial_path = self.final_path.as_deref().map(get_partial_path);
        if let Some(path) = partial_path.filter(|path| is_same_file(&self.file, path)) {
            fs::remove_file(path).ok();
        }
    }
}

/// Returns the path without symbolic links of a file that is regular or absent, and `None` for a
/// stream: a pipe, a device, or an open descriptor such as `/dev/stdout`.
pub(super) fn resolve_regular_file(path: &Path) -> Result<Option<PathBuf>> {
    if path == STANDARD_STREAM || path.metadata().is_ok_and(|entry| !entry.is_file()) {
        return Ok(None);
    }
    let mut path = std::path::absolute(path)?;
    for _ in 0..LINK_COUNT_MAX {
        let directory = path.with_file_name(".").canonicalize()?;
        if directory.starts_with("/proc") {
            return Ok(None);
        }
        if !path.is_symlink() {
            return Ok(Some(directory.join(path.file_name().context("it has no file name")?)));
        }
        path = directory.join(path.read_link()?);
    }
    bail!("it has more than {LINK_COUNT_MAX} levels of symbolic links")
}

fn get_partial_path(final_path: &Path) -> PathBuf {
    final_path.with_added_extension("partial")
}

/// Exports to one path take turns, so the last snapshot is also the newest.
fn lock_partial_file(final_path: &Path) -> io::Result<File> {
    let path = get_partial_path(final_path);
    loop {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                print_notice(format_args!(
                    "Waiting for another export to {}.",
                    final_path.display()
                ));
                file.lock()?;
            }
            result => result?,
        }
        // The previous holder has renamed or removed its file.
        if !is_same_file(&file, &path) {
            continue;
        }
        if file.metadata()?.len() > 0 {
            file.set_len(0)?;
        }
        if let Ok(earlier) = final_path.metadata() {
            // The next export must be able to open the file of a killed one.
            let mode = earlier.mode() | OWNER_WRITE_MODE;
            // Some file systems have no permissions.
            file.set_permissions(Permissions::from_mode(mode)).ok();
        }
        return Ok(file);
    }
}

fn is_same_file(file: &File, path: &Path) -> bool {
    let get_identity = |entry: io::Result<fs::Metadata>| entry.ok().map(|e| (e.dev(), e.ino()));
    get_identity(file.metadata()) == get_identity(path.metadata())
}
