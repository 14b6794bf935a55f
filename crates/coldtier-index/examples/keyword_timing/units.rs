//! Runs a query with a unit for each segment, all on one thread.

use std::sync::Arc;

use coldtier_index::model::{PatternPermit, QueryRequest, Result};
use coldtier_index::plan::Reader;
use coldtier_index::query::{
    BoundRequest, QueryResponse, QueryUnit, Task, TaskOutput, UnitSession, coordinate_query,
};
use coldtier_index::segment::{LiveSegment, Snapshot};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// A request has one subquery, so the tasks of a unit do not overlap.
struct SessionUnit(Mutex<Option<UnitSession>>);

impl QueryUnit for SessionUnit {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput>> {
        async move {
            let session = self.0.lock().take().expect("the previous task has ended");
            let (output, session) = session.run_task(task).await?;
            *self.0.lock() = Some(session);
            Ok(output)
        }
        .boxed()
    }
}

pub(crate) async fn execute_in_units(
    snapshot: &Snapshot,
    reader: &Reader,
    request: &QueryRequest,
) -> Result<QueryResponse> {
    let request = Arc::new(BoundRequest::bind(
        &snapshot.schema,
        request,
        &PatternPermit::assume_pool_thread(),
        || Ok(()),
    )?);
    let create_unit = |live: &LiveSegment| {
        let unit = Snapshot { schema: snapshot.schema.clone(), segments: vec![live.clone()] };
        SessionUnit(Some(UnitSession::new(Arc::new(unit), reader.clone(), request.clone())).into())
    };
    let units = Vec::from_iter(snapshot.segments.iter().map(create_unit));
    coordinate_query(&request, &Vec::from_iter(units.iter().map(|unit| unit as &dyn QueryUnit)))
        .await
}
