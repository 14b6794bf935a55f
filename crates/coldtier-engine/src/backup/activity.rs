//! Records in the primary store which backups its nodes write, so that no purge misses one.

use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Runtime;
use coldtier_storage::{ObjectEntry, RequestContext, Storage};
use twox_hash::XxHash3_64;

use super::Backup;
use super::records::CLOCK_KEY;
use super::rounds::create_error;
use super::source::{ForeignCause, read_modification_time};
use crate::Result;
use crate::backup_queue::CLOCK_MARGIN_MS;
use crate::context::create_sweep_context;

/// A backup counts as abandoned if no node has run a round for this long.
const ABANDONMENT_DELAY: Duration = Duration::from_secs(600);
/// An empty object, whose time of modification dates the others. A write of the clock would count
/// as a round.
const PROBE_KEY: &str = "store/backup-probe";

/// Fails if other nodes keep a backup of `primary`, which a purge on this node would not reach.
pub(crate) async fn check_absent_backup(primary: &Storage, runtime: &Runtime) -> Result<()> {
    let context = &create_sweep_context(runtime);
    if !primary.contains_object(CLOCK_KEY, context).await? {
        return Ok(());
    }
    let entries = primary.list_objects(CLOCK_KEY, None, usize::MAX, context).await?;
    check_abandonment(primary, &entries, "no", context).await
}

async fn check_abandonment(
    primary: &Storage,
    entries: &[ObjectEntry],
    determiner: &str,
    context: &RequestContext,
) -> Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    primary.put_object(PROBE_KEY, Bytes::new(), context).await?;
    let now_ms = read_modification_time(primary, PROBE_KEY, context).await?;
    let is_old = |entry: &ObjectEntry| {
        let times_ms = entry.modified_at_ms.zip(now_ms);
        times_ms.is_some_and(|(ms, now_ms)| now_ms - ms >= ABANDONMENT_DELAY.as_millis() as i64)
    };
    match entries.iter().all(is_old) {
        true => Ok(()),
        false => Err(create_error(format!(
            "the cluster has kept a backup within the last 10 minutes, but the namespace's owner has \
             {determiner} --backup-store; repeat the purge"
        ))),
    }
}

impl Backup {
    /// Returns the key of the empty object that each round of this backup writes. Nodes may reach one
    /// backup through different endpoints.
    pub(super) fn get_activity_key(&self) -> String {
        let buckets = self.config.backup_location.buckets.join(",");
        format!("{CLOCK_KEY}-{:016x}", XxHash3_64::oneshot(buckets.as_bytes()))
    }

    pub(super) async fn record_activity(&self, context: &RequestContext) -> Result<()> {
        Ok(self.primary.put_object(&self.get_activity_key(), Bytes::new(), context).await?)
    }

    /// Keeps an unreachable backup from counting as abandoned, unless it is foreign.
    pub(super) async fn renew_activity(&self) -> Result<()> {
        let context = &create_sweep_context(&self.runtime);
        if !self.is_foreign()
            && self.primary.contains_object(&self.get_activity_key(), context).await?
        {
            self.record_activity(context).await?;
        }
        Ok(())
    }

    /// Fails if other nodes keep another backup of the primary store than this node's.
    pub(super) async fn check_other_backups(&self) -> Result<()> {
        let (context, own_key) = (&create_sweep_context(&self.runtime), self.get_activity_key());
        let mut entries = self.primary.list_objects(CLOCK_KEY, None, usize::MAX, context).await?;
        let (cause, complete_ms) = {
            let view = self.view.lock();
            let watermarks = view.state.as_ref().map(|state| &state.progress.watermarks);
            (view.foreign_cause.clone(), watermarks.and_then(|w| w.get_complete_time()))
        };
        // A store has the records of its original, and those from before the promotion of its backup.
        if cause != Some(ForeignCause::OtherStore) {
            entries.retain(|entry| entry.key != own_key && entry.key != CLOCK_KEY);
        }
        // Since that time, the owner of every slot has had this backup.
        if let Some(complete_ms) = complete_ms.filter(|_| cause.is_none()) {
            entries
                .retain(|e| e.modified_at_ms.is_none_or(|ms| ms + CLOCK_MARGIN_MS >= complete_ms));
        }
        check_abandonment(&self.primary, &entries, "another", context).await
    }
}
