//! Keeps the records that are in use from being overwritten.
//!
//! The ring overwrites its oldest records. A read of one that is about to be overwritten copies it
//! to the newest position, which approximates least-recently-used eviction without reference bits.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use coldtier_runtime::BlockingClass;

use super::DiskCache;
use super::index::{Record, get_encoded_length};

impl DiskCache {
    /// Moves `records` in the background, unless an earlier call is still doing so.
    pub(super) fn retain_records(self: &Arc<Self>, records: Vec<Record>) {
        let Ok(permit) = self.retention.clone().try_acquire_owned() else { return };
        let disk = self.clone();
        let move_all = move || {
            if let Err(error) = records.iter().try_for_each(|record| disk.move_record(record)) {
                disk.report_error("copy", &error);
            }
            drop(permit);
        };
        let runtime = self.runtime.clone();
        self.runtime
            .spawn(async move { runtime.run_blocking(BlockingClass::Disk, move_all).await });
    }

    /// Copies pages without verifying them, since each later read does.
    fn move_record(&self, record: &Record) -> io::Result<()> {
        if !self.index.lock().contains_record(record.position) {
            return Ok(());
        }
        let mut encoded = vec![0; get_encoded_length(record) as usize];
        self.data_file.read_exact_at(&mut encoded, record.position % self.geometry.data_size)?;
        // The record is absent if it was overwritten or removed, or the cache cleared, meanwhile.
        self.append_record(record.object_id, record.range.clone(), [encoded], |index| {
            let is_present = index.contains_record(record.position);
            index.remove_record(record.position);
            is_present
        })
    }
}
