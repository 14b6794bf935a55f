//! A write that is prepared inside its commit, so that schema changes cannot starve it.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;

use super::prepare::WriteInput;
use super::{PreparedWrite, Writer};
use crate::build::job::MemoryReservation;
use crate::commit::{CommitScope, Mutation, PreparedMutation};
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::{Result, WriteOptions, WriteOutcome};

pub(super) struct SerialWrite {
    writer: Arc<Writer>,
    /// Released before the write waits, since an earlier write may need that memory.
    input: Mutex<Option<(WriteInput, MemoryReservation)>>,
    /// Kept for the next application, after a rejected swap or backpressure.
    prepared: Mutex<Option<Arc<PreparedWrite>>>,
}

impl SerialWrite {
    pub(super) fn new(
        writer: Arc<Writer>,
        input: WriteInput,
        reservation: MemoryReservation,
    ) -> Self {
        Self { writer, input: Mutex::new(Some((input, reservation))), prepared: Mutex::default() }
    }
}

#[async_trait]
impl PreparedMutation for SerialWrite {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        self.prepared.lock().iter().flat_map(|prepared| prepared.get_new_segments()).collect()
    }

    async fn continue_preparation(
        &self,
        namespace: &Arc<Namespace>,
        options: &mut WriteOptions,
    ) -> Result<()> {
        let Some(prepared) = self.prepared.lock().clone() else { return Ok(()) };
        prepared.continue_preparation(namespace, options).await
    }
}

#[async_trait]
impl Mutation for SerialWrite {
    fn may_wait_for_turn(&self) -> bool {
        self.input.lock().is_none()
    }

    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let result = self.prepare_and_apply(scope, head).await;
        if matches!(result, Err(CommitError::Backpressure | CommitError::Unprepared)) {
            *self.input.lock() = None;
        }
        result
    }
}

impl SerialWrite {
    async fn prepare_and_apply(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<WriteOutcome> {
        let CommitScope { namespace, context, .. } = *scope;
        if head.contents.is_none() {
            scope.check_change()?;
        }
        let earlier = self.prepared.lock().clone();
        if let Some(earlier) = earlier {
            match earlier.apply(scope, head).await {
                Err(CommitError::Stale) => {
                    *self.prepared.lock() = None;
                    self.writer
                        .segment_writer
                        .discard_segments(&namespace.name, &earlier.get_new_segments());
                }
                result => return result,
            }
        }
        // The marker of an incarnation that is not committed yet could outlive a failed swap.
        if head.log.incarnation != namespace.get_cached_head().stored.head.log.incarnation {
            return Err(CommitError::Stale);
        }
        let input = self.input.lock().as_ref().map(|(input, _)| input.clone());
        let input = input.ok_or(CommitError::Stale)?;
        let prepare = self.writer.prepare_write(namespace, head, input, (), context);
        let prepared = Arc::new(prepare.await?);
        *self.prepared.lock() = Some(prepared.clone());
        scope
            .position
            .map_or(Ok(()), |position| self.writer.write_order.check_write_set(position))?;
        prepared.apply(scope, head).await
    }
}
