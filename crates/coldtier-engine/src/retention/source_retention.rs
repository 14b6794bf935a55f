//! Keeps collection from deleting the segments that a long copy reads, by restarting their grace period.
//!
//! A purge ignores that period. After it, or if the source's owner stays unreachable, the copy starts again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;

use super::Retention;
use crate::commit::{CommitScope, Mutation};
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::error::CommitResult;
use crate::head::{Garbage, Head};
use crate::{NamespaceName, WriteOutcome};

const RENEWAL_INTERVAL_MIN: Duration = Duration::from_millis(250);

impl Retention {
    /// Retains the segments of `head`, which belongs to namespace `name`, until the future is dropped
    /// or their deleted rows could become overdue for erasure.
    pub(crate) async fn retain_source(
        self: &Arc<Self>,
        name: &NamespaceName,
        head: &Head,
    ) -> Infallible {
        let interval = (self.config.garbage_grace_period / 4).max(RENEWAL_INTERVAL_MIN);
        let age_max = self.config.get_pin_age_max();
        let times_ms = head.contents.iter().flat_map(|c| c.deletion_times_ms.values());
        let lifetime = times_ms.map(|&ms| compute_remaining_time(&self.runtime, ms, age_max)).min();
        let expires_at = self.runtime.now() + lifetime.unwrap_or(age_max);
        while self.runtime.now() + interval < expires_at {
            self.runtime.sleep(interval).await;
            let keys = Vec::from_iter(head.list_live_objects().map(|object| object.get_key(name)));
            if self.ownership.get_activation_time(name.compute_slot()).is_some() {
                self.retain_copied_objects(name, head.log.incarnation, keys);
            } else {
                self.retention_client
                    .request_object_retention(name, head.log.incarnation, &keys)
                    .await;
            }
        }
        std::future::pending().await
    }

    /// Implements [`crate::Engine::retain_copied_objects`].
    pub(crate) fn retain_copied_objects(
        self: &Arc<Self>,
        name: &NamespaceName,
        incarnation: u64,
        keys: Vec<String>,
    ) {
        let (retention, namespace) = (self.clone(), self.registry.open_namespace(name));
        let renewal = GracePeriodRenewal { name: name.clone(), incarnation, keys };
        self.runtime.spawn(async move {
            let context = create_sweep_context(&retention.runtime);
            let Ok(stored) = retention.head_cache.load_current_head(&namespace, &context).await else { return };
            let log = &stored.head.log;
            if log.garbage.iter().any(|garbage| renewal.covers_garbage(log.incarnation, garbage))
                && let Err(error) = retention.committer.commit_mutation(&namespace, Arc::new(renewal), None).await
            {
                tracing::debug!(namespace = %namespace.name, %error, "cannot retain copied objects");
            }
        });
    }
}

struct GracePeriodRenewal {
    name: NamespaceName,
    /// A deletion of the namespace ends the retention.
    incarnation: u64,
    keys: Vec<String>,
}

impl GracePeriodRenewal {
    fn covers_garbage(&self, incarnation: u64, garbage: &Garbage) -> bool {
        let is_purged = garbage.replaced_at_ms == i64::MIN;
        !is_purged
            && incarnation == self.incarnation
            && self.keys.contains(&garbage.object.get_key(&self.name))
    }
}

#[async_trait]
impl Mutation for GracePeriodRenewal {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        for garbage in &mut head.log.garbage {
            if self.covers_garbage(head.log.incarnation, garbage) {
                garbage.replaced_at_ms = scope.now_ms;
            }
        }
        Ok(WriteOutcome::default())
    }
}
