//! Runs the tasks of one namespace for a coordinator that also reads other namespaces.
//!
//! The tasks of a phase arrive together, and take the same way as those of the namespace's own
//! queries. Between phases a group keeps only its routes and the encoded request.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_cluster::encode_message;
use coldtier_engine::{ReadMode, ReadStatistics, Result, ScatteredHead, UnitWorker, WorkerRole};
use coldtier_index::model::IndexError;
use coldtier_index::query::{BoundRequest, HiddenRows, QueryUnit, Task, TaskOutput};
use coldtier_runtime::TaskGroup;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Scatter;
use super::assignment::Candidate;
use super::placement::UnitRoute;
use super::query::ScatteredQuery;
use super::worker::{decode_request, decode_session_request};
use crate::rpc::{ObjectReport, QueryHeader};

/// The units of one snapshot, with the request that they answer.
pub(crate) struct UnitGroup {
    group: Arc<TaskGroup>,
    header: QueryHeader,
    request: Bytes,
    routes: Vec<UnitRoute>,
    /// The tenant of the whole query, if the snapshot is one unit.
    local_tenant: Option<u64>,
    /// For each route, the candidate that has answered last.
    worker_indexes: Mutex<Vec<Option<usize>>>,
}

impl UnitGroup {
    /// `role` applies if the snapshot is one unit.
    pub(crate) async fn new(
        scatter: &Scatter,
        head: &ScatteredHead,
        request: &BoundRequest,
        (group, tenant): (&Arc<TaskGroup>, u64),
        role: WorkerRole,
    ) -> Self {
        let mode = ReadMode::Foreground;
        let routes = if head.is_single_unit() {
            // The engine has told the cache's loader about this use.
            let local =
                Candidate::new(&scatter.peers.cluster.get_identity(), ObjectReport::default());
            let local = Candidate { is_serving: true, role, ..local };
            let unit = Arc::new(head.create_single_unit());
            vec![UnitRoute { unit, part: None, candidates: [local].into() }]
        } else {
            scatter.route_units(head, mode).await
        };
        Self {
            group: group.clone(),
            header: QueryHeader::new(&scatter.runtime, group, mode),
            request: encode_message(request),
            local_tenant: head.is_single_unit().then_some(tenant),
            worker_indexes: vec![None; routes.len()].into(),
            routes,
        }
    }

    /// Returns the same units without the `hidden` rows. Workers take them for another query.
    pub(crate) fn hide_rows(&self, scatter: &Scatter, hidden: HiddenRows) -> Result<Self> {
        let mut request: BoundRequest = decode_request(&self.request)?;
        request.hidden_rows = Some(hidden);
        Ok(self.create_variant(scatter, encode_message(&request), self.routes.clone()))
    }

    /// Like [`Self::hide_rows`]. If the snapshot is one unit, it finds the rows now and keeps no filter.
    /// Also returns what that has read.
    pub(crate) async fn remove_rows(
        &self,
        (scatter, worker): (&Scatter, &UnitWorker),
        hidden: HiddenRows,
    ) -> Result<(Self, ReadStatistics)> {
        let (Some(_), [route]) = (self.local_tenant, &self.routes[..]) else {
            return Ok((self.hide_rows(scatter, hidden)?, ReadStatistics::default()));
        };
        let (unit, statistics) = worker.hide_rows(&route.unit, &hidden).await?;
        let routes = vec![UnitRoute { unit: Arc::new(unit), ..route.clone() }];
        Ok((self.create_variant(scatter, self.request.clone(), routes), statistics))
    }

    fn create_variant(&self, scatter: &Scatter, request: Bytes, routes: Vec<UnitRoute>) -> Self {
        Self {
            group: self.group.clone(),
            header: QueryHeader::new(&scatter.runtime, &self.group, self.header.mode),
            request,
            routes,
            local_tenant: self.local_tenant,
            worker_indexes: self.worker_indexes.lock().clone().into(),
        }
    }

    pub(crate) fn count_units(&self) -> usize {
        self.routes.len()
    }

    pub(crate) fn count_request_bytes(&self) -> u64 {
        self.request.len() as u64
    }

    /// Runs each of `tasks` in the unit with its index, and returns what they have read together.
    /// Outputs beyond `output_bytes_max` are replaced by their size.
    pub(crate) async fn run_tasks(
        &self,
        scatter: &Scatter,
        tasks: Vec<(usize, Task)>,
        output_bytes_max: u64,
    ) -> Result<(Result<Vec<TaskOutput>, u64>, ReadStatistics)> {
        let request = (decode_session_request(&self.request).await?, self.request.clone());
        let query = ScatteredQuery::resume(
            scatter,
            self.group.clone(),
            self.header,
            request,
            self.local_tenant,
        );
        let query = query.with_output_limit(output_bytes_max);
        let units = query.create_units(&self.routes).await?;
        for (unit, index) in units.iter().zip(&*self.worker_indexes.lock()) {
            index.iter().for_each(|&index| unit.set_worker_index(index));
        }
        let start_task = |(index, task): (usize, Task)| {
            let message = || format!("a task names unit {index} of {}", units.len());
            Ok(units.get(index).ok_or_else(|| IndexError::Corrupt(message()))?.run_task(task))
        };
        let tasks: Vec<_> = tasks.into_iter().map(start_task).collect::<Result<_>>()?;
        let outputs = query.run_coordinator(try_join_all(tasks)).await?;
        for (unit, index) in units.iter().zip(&mut *self.worker_indexes.lock()) {
            *index = unit.get_worker_index().or(*index);
        }
        let size = query.get_output_bytes();
        Ok((if size <= output_bytes_max { Ok(outputs) } else { Err(size) }, query.get_statistics()))
    }
}
