//! Reports events to the maintenance scheduler, which depends on the components that cause them.

use std::sync::{Arc, OnceLock, Weak};

use super::Namespace;
use super::sizes::SizeLog;
use crate::NamespaceName;
use crate::error::CommitResult;
use crate::head::Head;

/// A reason to reconsider the maintenance of a namespace.
pub(crate) enum MaintenanceEvent<'a> {
    /// This node has swapped the head, and still holds the commit lock.
    HeadCommitted(&'a Arc<Namespace>),
    /// A reader has loaded this head from storage.
    HeadLoaded(&'a Namespace, &'a Head),
    /// An earlier owner may have left work unfinished.
    WorkPending(&'a NamespaceName),
    /// A background compaction has ended with this result.
    CompactionEnded(&'a NamespaceName, CommitResult<()>),
}

pub(crate) trait MaintenanceObserver: Send + Sync {
    fn handle_event(self: Arc<Self>, event: MaintenanceEvent<'_>);
}

/// Passes events to an observer that is created later, and does not keep it alive.
#[derive(Clone, Default)]
pub(crate) struct MaintenanceNotifier {
    observer: Arc<OnceLock<Weak<dyn MaintenanceObserver>>>,
    pub(crate) sizes: Arc<SizeLog>,
}

impl MaintenanceNotifier {
    pub(crate) fn set_observer(&self, observer: Weak<impl MaintenanceObserver + 'static>) {
        self.observer.get_or_init(|| observer);
    }

    pub(crate) fn send_event(&self, event: MaintenanceEvent<'_>) {
        match event {
            MaintenanceEvent::HeadCommitted(namespace) => {
                self.sizes.record_head(&namespace.name, &namespace.get_cached_head().stored.head);
            }
            MaintenanceEvent::HeadLoaded(namespace, head) => {
                self.sizes.record_head(&namespace.name, head)
            }
            _ => {}
        }
        if let Some(observer) = self.observer.get().and_then(Weak::upgrade) {
            observer.handle_event(event);
        }
    }
}
