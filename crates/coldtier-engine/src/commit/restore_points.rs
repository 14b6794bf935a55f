//! Creates and expires restore points as part of a commit, so they cost no swap of their own.
//!
//! The record of the replaced snapshot is stored before the swap of a destructive write. That of a
//! periodic restore point is stored during the swap, which does not wait for it. So a node that fails
//! then can leave a periodic restore point without a record, and readers skip such a point.

use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::Schema;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestClass, RequestContext, StorageError};
use tokio::sync::oneshot;

use super::{CommitScope, Committer};
use crate::context::{MAINTENANCE_TIMEOUT, create_context};
use crate::head::{Contents, Head, Log, ObjectName, RestorePoint, RestorePointPage};
use crate::{EngineError, NamespaceName, RestorePointReason, Result, RowCounts};

/// These bound a head of format version 4, which keeps its hourly restore points, and this many oldest
/// and newest ones.
const KEPT_POINT_COUNT: usize = 128;

/// Since version 5, older restore points move to a page if there are this many, and as many as pages. So
/// the head grows with the square root of their number.
const PAGED_POINT_COUNT_MIN: usize = 128;
/// The newest restore points, which stay in the head.
const INLINE_POINT_COUNT: usize = 16;

/// A write is destructive if it deletes or patches this share of the rows, and at least the minimum.
const DESTRUCTIVE_PERCENT: u64 = 10;
const DESTRUCTIVE_ROW_COUNT_MIN: u64 = 100;
/// This many rows suffice in a namespace of any size.
const DESTRUCTIVE_ROW_COUNT_MAX: u64 = 100_000;
/// So is a write that changes half of the rows, unless it deletes none and is as small as a save.
const HALF_ROW_COUNT_MIN: u64 = 20;

/// The date of a restore point follows the store's clock only if the wall clock lags it by more.
const CLOCK_LAG_MAX_MS: i64 = 15 * 60 * 1000;

/// What a write may destroy.
pub(super) struct PriorState {
    schema: std::sync::Arc<Schema>,
    row_count: u64,
}

impl PriorState {
    pub(super) fn new(contents: &Contents) -> Self {
        Self { schema: contents.schema.clone(), row_count: contents.count_rows() }
    }

    /// Returns the rows that the writes with `row_counts`, which have produced `head`, have deleted,
    /// overwritten or patched.
    pub(super) fn count_changed_rows(&self, head: &Head, row_counts: RowCounts) -> u64 {
        let row_count = head.contents.as_ref().map_or(0, Contents::count_rows);
        (self.row_count + row_counts.upserted).saturating_sub(row_count) + row_counts.patched
    }

    /// Returns what the write with `row_counts`, which has produced `head`, has destroyed.
    pub(super) fn find_destruction(
        &self,
        head: &Head,
        row_counts: RowCounts,
    ) -> Option<RestorePointReason> {
        let Some(contents) = &head.contents else {
            return Some(RestorePointReason::NamespaceDeletion);
        };
        let attributes = &contents.schema.attributes;
        if (self.schema.attributes.iter())
            .any(|(name, old)| attributes.get(name).is_none_or(|new| new.id != old.id))
        {
            return Some(RestorePointReason::ColumnDeletion);
        }
        let large_count = (self.row_count * DESTRUCTIVE_PERCENT)
            .div_ceil(100)
            .clamp(DESTRUCTIVE_ROW_COUNT_MIN, DESTRUCTIVE_ROW_COUNT_MAX);
        let changed_count = self.count_changed_rows(head, row_counts);
        let has_changed_half = 2 * changed_count >= self.row_count;
        if row_counts.deleted >= large_count || has_changed_half && row_counts.deleted > 0 {
            return Some(RestorePointReason::RowDeletion);
        }
        let is_large = has_changed_half && changed_count >= HALF_ROW_COUNT_MIN;
        if row_counts.deleted + row_counts.patched >= large_count
            || is_large && row_counts.upserted == 0
        {
            return Some(RestorePointReason::RowPatch);
        }
        is_large.then_some(RestorePointReason::RowOverwrite)
    }
}

/// Returns the restore point that exceeds the bound. The first one of each interval is hourly.
fn select_excess_point(points: &[RestorePoint], interval_ms: i64) -> Option<RestorePoint> {
    let get_interval = |point: &RestorePoint| point.replaced_at_ms.div_euclid(interval_ms.max(1));
    let pairs = points.windows(2).filter(|pair| {
        pair[1].reason != RestorePointReason::Periodic
            && get_interval(&pair[0]) == get_interval(&pair[1])
    });
    let removable = Vec::from_iter(pairs.map(|pair| pair[1]));
    (removable.len() > 2 * KEPT_POINT_COUNT).then(|| removable[KEPT_POINT_COUNT])
}

/// The running upload of a restore point's record.
pub(super) struct RecordUpload {
    name: SegmentName,
    /// Of the head whose snapshot it has.
    pub(super) sequence: u64,
    result: oneshot::Receiver<Result<(), StorageError>>,
    guard: RecordGuard,
}

/// Deletes the record of a new restore point, or a new page, when it is dropped.
pub(super) struct RecordGuard(oneshot::Sender<()>);

impl RecordGuard {
    /// Call it if the swap has applied, or may have.
    pub(super) fn keep_record(self) {
        let _ = self.0.send(());
    }
}

impl Committer {
    /// Reports whether a commit to a head with `log` creates restore points.
    pub(crate) fn creates_restore_points(&self, log: &Log) -> bool {
        !self.config.restore_point_retention.is_zero()
            && self.format.get_write_version().max(log.format_version) >= FormatVersion::V4
    }

    /// Returns the time at which `point` expires: after the retention, or before the erasure
    /// deadline of its deleted rows. Rows that were overdue when it was created do not end it at once.
    pub(crate) fn get_restore_point_expiry(&self, point: &RestorePoint) -> i64 {
        let add_period = |ms: i64, period: Duration| ms.saturating_add(period.as_millis() as i64);
        let retention = match point.reason {
            RestorePointReason::LostCommits => self.config.get_pin_age_max(),
            _ => self.config.restore_point_retention,
        };
        let expiry_ms = add_period(point.replaced_at_ms, retention);
        let erasure_ms =
            point.first_deletion_ms.map(|ms| add_period(ms, self.config.get_pin_age_max()));
        let earliest_ms = add_period(point.replaced_at_ms, self.config.erasure_deadline / 16);
        expiry_ms.min(erasure_ms.unwrap_or(expiry_ms).max(earliest_ms))
    }

    /// Returns the time until a commit removes a restore point from `log`, if it has any.
    pub(crate) fn get_restore_point_expiry_delay(
        &self,
        name: &NamespaceName,
        log: &Log,
    ) -> Option<Duration> {
        let points = log.get_restore_points().list_entries();
        let expiry_ms = points.map(|point| self.get_restore_point_expiry(point)).min()?;
        let now_ms = self.read_receipt_time(name.compute_slot()).expiry_ms;
        let now_ms = now_ms.min(self.runtime.get_unix_time_ms());
        Some(Duration::from_millis(expiry_ms.saturating_sub(now_ms).max(0) as u64))
    }

    /// Adds a restore point of `base` to its successor `head` if one is due, or for a `cause`, which
    /// is periodic for a small change of rows. It also removes those that have expired at `expiry_ms`.
    /// An earlier group may have started the `upload` of its record.
    pub(super) async fn update_restore_points(
        &self,
        scope: &CommitScope<'_>,
        base: &Head,
        head: &mut Head,
        cause: Option<RestorePointReason>,
        upload: Option<RecordUpload>,
        expiry_ms: i64,
    ) -> Result<Vec<RecordGuard>> {
        // Neither a wrong wall clock nor a wrong clock of the store may end a restore point early.
        let now_ms = scope.now_ms.max(self.storage.correct_time(scope.now_ms) - CLOCK_LAG_MAX_MS);
        let expiry_ms = expiry_ms.min(self.runtime.get_unix_time_ms());
        let version = self.format.get_write_version().max(base.log.format_version);
        let mut guards = Vec::new();
        if let Some(contents) = &base.contents
            && head.log.snapshot_version > base.log.snapshot_version
            && self.creates_restore_points(&base.log)
        {
            let points = head.log.get_restore_points().get_points();
            let latest_ms = points.last().map_or(contents.created_at_ms, |p| p.replaced_at_ms);
            let interval_ms = self.config.get_restore_point_interval().as_millis() as u64;
            // A clock that is behind must not postpone restore points.
            let is_due = now_ms.abs_diff(latest_ms) >= interval_ms;
            // In its first interval, a namespace gets one before the first change of an existing row.
            let has_own_point = latest_ms > contents.created_at_ms;
            let cause = match cause {
                Some(RestorePointReason::RowOverwrite) if version < FormatVersion::V5 => {
                    Some(RestorePointReason::Periodic)
                }
                cause => cause,
            };
            let reason = match cause {
                Some(RestorePointReason::Periodic) | None if is_due => {
                    Some(RestorePointReason::Periodic)
                }
                Some(RestorePointReason::Periodic)
                    if has_own_point
                        || (version < FormatVersion::V5 && points.len() >= KEPT_POINT_COUNT) =>
                {
                    None
                }
                cause => cause,
            };
            if let Some(reason) = reason {
                let is_periodic = reason == RestorePointReason::Periodic;
                let upload = (upload.filter(|upload| upload.sequence == base.log.sequence))
                    .unwrap_or_else(|| self.start_record_upload(scope, base, is_periodic));
                let point = RestorePoint {
                    snapshot_version: base.log.snapshot_version,
                    record: upload.name,
                    reason,
                    row_count: contents.count_rows(),
                    written_at_ms: contents.updated_at_ms,
                    replaced_at_ms: now_ms,
                    first_deletion_ms: contents.deletion_times_ms.values().min().copied(),
                };
                if !is_periodic {
                    upload.result.await.map_err(|_| EngineError::DeadlineExceeded)??;
                }
                guards.push(upload.guard);
                head.log.extension.checkpoints.restore_points.add_point(point, contents, version);
                self.restore_point_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            }
        }
        head.remove_restore_points(scope.now_ms, |p| self.get_restore_point_expiry(p) <= expiry_ms);
        let interval_ms = self.config.get_restore_point_interval().as_millis() as i64;
        if version >= FormatVersion::V5 {
            if !guards.is_empty() {
                guards.extend(self.store_page(scope, base, head).await);
            }
        } else if let Some(excess) =
            select_excess_point(head.log.get_restore_points().get_points(), interval_ms)
        {
            head.remove_restore_points(scope.now_ms, |point| *point == excess);
        }
        Ok(guards)
    }

    /// If `head` has many older restore points, moves the most that expire in one interval to a page.
    /// After a failure they stay.
    async fn store_page(
        &self,
        scope: &CommitScope<'_>,
        base: &Head,
        head: &mut Head,
    ) -> Option<RecordGuard> {
        // A page expires with its last point.
        let interval = self.config.restore_point_retention / 8;
        let interval_ms = interval.min(self.config.get_restore_point_interval()).as_millis() as i64;
        let table = head.log.get_restore_points();
        let older_count = table.get_points().len().saturating_sub(INLINE_POINT_COUNT);
        if older_count < PAGED_POINT_COUNT_MIN.max(table.get_pages().len()) {
            return None;
        }
        let mut older = table.get_points()[..older_count].to_vec();
        older.retain(|point| point.reason != RestorePointReason::LostCommits);
        older.sort_by_key(|point| self.get_restore_point_expiry(point));
        let get_interval =
            |point: &RestorePoint| self.get_restore_point_expiry(point) / interval_ms.max(1);
        let groups = older.chunk_by(|left, right| get_interval(left) == get_interval(right));
        let points = groups.max_by_key(|group| group.len())?;
        let name = self.create_record_name(base);
        let (page, body) = RestorePointPage::encode(name, points, table);
        let upload = self.start_upload(scope, base, name, move || body, scope.context.clone());
        upload.result.await.ok()?.ok()?;
        head.move_restore_points(points, page);
        Some(upload.guard)
    }

    /// The name is of the generation of `base`, so no earlier sweep deletes its object.
    fn create_record_name(&self, base: &Head) -> SegmentName {
        SegmentName { generation: base.log.upload_generation, nonce: self.runtime.generate_u128() }
    }

    /// Stores the contents of `base` as a record.
    pub(super) fn start_record_upload(
        &self,
        scope: &CommitScope<'_>,
        base: &Head,
        is_periodic: bool,
    ) -> RecordUpload {
        let name = scope.namespace.name.clone();
        let mut record = Head { contents: base.contents.clone(), ..Head::default() };
        (record.log.sequence, record.log.snapshot_version) =
            (base.log.sequence, base.log.snapshot_version);
        let context = match is_periodic {
            true => {
                create_context(&name, RequestClass::Bulk, self.runtime.now() + MAINTENANCE_TIMEOUT)
            }
            false => scope.context.clone(),
        };
        let encode = move || record.encode(&name, FormatVersion::V4);
        self.start_upload(scope, base, self.create_record_name(base), encode, context)
    }

    /// Stores a record or a page for a successor of `base`, in a task that a purge waits for.
    fn start_upload(
        &self,
        scope: &CommitScope<'_>,
        base: &Head,
        record_name: SegmentName,
        encode: impl FnOnce() -> Bytes + Send + 'static,
        context: RequestContext,
    ) -> RecordUpload {
        let name = scope.namespace.name.clone();
        let (key, storage) =
            (ObjectName::CheckpointPage(record_name).get_key(&name), self.storage.clone());
        let segment_writer = self.segment_writer.clone();
        let token = segment_writer.cleaner.register_upload(&name);
        let ((reply, result), (guard, is_kept)) = (oneshot::channel(), oneshot::channel());
        self.runtime.spawn(async move {
            let body = encode();
            if let Err(Err(error)) = reply.send(storage.put_object(&key, body, &context).await) {
                tracing::warn!(namespace = %name, %error, "cannot store a periodic restore point");
            }
            if is_kept.await.is_err() {
                segment_writer.cleaner.start_cleanup(&name, vec![key], Duration::ZERO, token);
            }
        });
        RecordUpload {
            name: record_name,
            sequence: base.log.sequence,
            result,
            guard: RecordGuard(guard),
        }
    }
}
