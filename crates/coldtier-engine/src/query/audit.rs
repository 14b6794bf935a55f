//! Compares a sample of live vector queries with the full scan, and adapts a namespace's search depth.
//!
//! A node runs one audit at a time, from cached data and at low priority. Two cumulative sums
//! (CUSUM) collect the evidence for each namespace: that its recall is below the minimum, and that
//! the next lower depth would be well above it. The owner commits a change, so that a result still
//! depends only on its snapshot. See `journal/recall-audit.md`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{
    Filter, Projection, Query, QueryRequest, Ranking, RowQuery, SearchDepth,
};
use coldtier_index::query::QueryResult;
use coldtier_runtime::{Budget, Instant, catch_panic};
use futures::FutureExt;

use super::QueryService;
use crate::commit::{CommitScope, Mutation};
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, StoredHead};
use crate::{NamespaceName, ReadMode, ReadStatistics, RecallHistogram, Result, WriteOutcome};

/// Each level multiplies the search depth by this.
const DEPTH_FACTOR: f32 = 4.0;
const DEPTH_LEVEL_MAX: u8 = 6;

/// The pause after an audit is at least this multiple of its duration.
const PAUSE_FACTOR: u32 = 100;
const ROW_COUNT_MAX: usize = 100;

/// The summed shortfall of recall that raises the depth: 7 audits at 0.6, or 67 at 0.9.
const SHORTFALL_MAX: f64 = 2.0;
/// The lower depth must exceed the minimum recall by this margin, by a sum of [`SURPLUS_MAX`].
const RECALL_MARGIN: f64 = 0.03;
const SURPLUS_MAX: f64 = 8.0;

const NAMESPACE_COUNT_MAX: usize = 4096;

/// The audits of one node.
#[derive(Default)]
pub(super) struct AuditState {
    is_running: bool,
    next_start: Option<Instant>,
    started_count: usize,
    /// The held namespaces that have had their turn, and whether each was skipped since the latest turn.
    turns: BTreeMap<NamespaceName, bool>,
    histogram: RecallHistogram,
    /// A namespace without evidence has no entry.
    evidence: BTreeMap<NamespaceName, Evidence>,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    level: u8,
    shortfall: f64,
    surplus: f64,
}

/// The result of one audit.
#[derive(Clone, Copy)]
struct Sample {
    level: u8,
    recall: f64,
    /// The recall at `level - 1`.
    lower_recall: Option<f64>,
}

impl AuditState {
    /// Returns the namespace's new level, if `sample` completes the evidence for one.
    fn add_sample(&mut self, name: &NamespaceName, sample: Sample, recall_min: f64) -> Option<u8> {
        let Sample { level, recall, lower_recall } = sample;
        self.histogram.add_recall(recall);
        let earlier = self.evidence.remove(name).filter(|evidence| evidence.level == level);
        let Evidence { shortfall, surplus, .. } = earlier.unwrap_or_default();
        let shortfall = (shortfall + recall_min - recall).max(0.0);
        let surplus = lower_recall
            .map_or(0.0, |lower| (surplus + lower - recall_min - RECALL_MARGIN).max(0.0));
        if shortfall >= SHORTFALL_MAX {
            return (level < DEPTH_LEVEL_MAX).then_some(level + 1);
        }
        if surplus >= SURPLUS_MAX {
            return Some(level - 1);
        }
        if self.evidence.len() >= NAMESPACE_COUNT_MAX {
            self.remove_weakest_evidence();
        }
        if shortfall + surplus > 0.0 {
            self.evidence.insert(name.clone(), Evidence { level, shortfall, surplus });
        }
        None
    }

    /// Reports whether it is the turn of namespace `name`. Those of one query arrive together and in the
    /// same order, so the first would otherwise get every audit.
    fn take_turn(&mut self, name: &NamespaceName) -> bool {
        match self.turns.insert(name.clone(), true) {
            Some(false) => return false,
            None if self.turns.len() <= NAMESPACE_COUNT_MAX => {}
            _ => self.turns.retain(|other, _| other == name),
        }
        self.turns.values_mut().for_each(|is_skipped| *is_skipped = false);
        true
    }

    fn remove_weakest_evidence(&mut self) {
        let get_strength = |evidence: &Evidence| evidence.shortfall + evidence.surplus;
        let weakest =
            self.evidence.iter().min_by(|a, b| get_strength(a.1).total_cmp(&get_strength(b.1)));
        if let Some(name) = weakest.map(|(name, _)| name.clone()) {
            self.evidence.remove(&name);
        }
    }
}

/// Multiplies the depth of each approximate search of `request` by the factor of `level`.
pub(super) fn apply_depth_level(
    request: &Arc<QueryRequest>,
    level: u8,
) -> Cow<'_, Arc<QueryRequest>> {
    if level == 0 || iterate_approximate_queries(request).next().is_none() {
        return Cow::Borrowed(request);
    }
    let mut request = QueryRequest::clone(request);
    for query in &mut request.queries {
        if let Query::Rows(RowQuery { ranking: Ranking::ApproximateNearest(target), .. }) = query {
            target.depth.0 *= DEPTH_FACTOR.powi(level.into());
        }
    }
    Cow::Owned(Arc::new(request))
}

/// Iterates over the subqueries that may skip codes, with their numbers of dimensions.
fn iterate_approximate_queries(request: &QueryRequest) -> impl Iterator<Item = (&RowQuery, usize)> {
    request.queries.iter().filter_map(|query| match query {
        Query::Rows(query @ RowQuery { ranking: Ranking::ApproximateNearest(target), .. })
            if target.depth != SearchDepth::WHOLE_SCAN =>
        {
            Some((query, target.vector.len()))
        }
        _ => None,
    })
}

impl QueryService {
    /// Audits a subquery of `request` on the `visible_rows` of `stored`, if it is time for an audit. With
    /// `is_held`, the query also reads other namespaces.
    pub(super) fn start_audit(
        self: &Arc<Self>,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        (request, visible_rows): (&QueryRequest, Option<&Filter>),
        is_held: bool,
    ) {
        let query_count = iterate_approximate_queries(request).count();
        // The tail is too small for a search to skip rows.
        if query_count == 0 || stored.head.get_segments().iter().all(|segment| segment.is_inline())
        {
            return;
        }
        let started_at = self.runtime.now();
        let query_index = {
            let mut state = self.audit_state.lock();
            let interval = self.config.recall_audit_interval;
            if state.is_running
                || started_at < *state.next_start.get_or_insert(started_at + interval)
                || is_held && !state.take_turn(name)
            {
                return;
            }
            (state.is_running, state.started_count) = (true, state.started_count + 1);
            (state.started_count - 1) % query_count
        };
        let (query, dimension_count) = (iterate_approximate_queries(request).nth(query_index))
            .expect("query_index is below query_count");
        let query = RowQuery {
            ranking: query.ranking.clone(),
            filter: query.filter.clone(),
            limit: (query.offset + query.limit).min(ROW_COUNT_MAX),
            offset: 0,
            limit_per_key: None,
            projection: Projection::Include(Vec::new()),
            computed_attributes: Vec::new(),
        };
        let (service, name, stored) = (self.clone(), name.clone(), stored.clone());
        let visible_rows = visible_rows.cloned();
        self.runtime.spawn(async move {
            let query = (&query, visible_rows.as_ref());
            let comparison = service.compare_depths(&name, stored, query, dimension_count);
            let result = catch_panic(comparison).await;
            let (now, config) = (service.runtime.now(), &service.config);
            let new_level = {
                let mut state = service.audit_state.lock();
                let pause = config.recall_audit_interval.max((now - started_at) * PAUSE_FACTOR);
                (state.is_running, state.next_start) = (false, Some(now + pause));
                let Ok(Ok(Some(sample))) = result else { return };
                let new_level = state.add_sample(&name, sample, config.audited_recall_min);
                new_level.map(|level| DepthChange { previous_level: sample.level, level })
            };
            if let Some(change) = new_level {
                service.commit_depth(&name, change).await;
            }
        });
    }

    /// Returns the recalls that this node's audits have measured.
    pub(crate) fn get_recall_histogram(&self) -> RecallHistogram {
        self.audit_state.lock().histogram
    }

    /// Returns `None` if no row matches.
    async fn compare_depths(
        &self,
        name: &NamespaceName,
        stored: Arc<StoredHead>,
        query: (&RowQuery, Option<&Filter>),
        dimension_count: usize,
    ) -> Result<Option<Sample>> {
        let contents = stored.head.get_contents(name)?;
        let local_row_count = contents.count_rows().min(self.config.scattered_row_count_min);
        let code_bytes = local_row_count * dimension_count.div_ceil(8) as u64;
        let _memory =
            self.memory[Budget::Queries].acquire_permit(&self.runtime, 0, code_bytes).await;
        let search = async |depth| self.list_distances(name, &stored, query, depth).await;
        let expected = search(SearchDepth::WHOLE_SCAN).await?;
        let Some(&distance_max) = expected.last() else { return Ok(None) };
        let measure_recall = async |depth| {
            let distances = search(depth).await?;
            let found_count =
                distances.iter().filter(|&&distance| distance <= distance_max).count();
            Result::<f64>::Ok(found_count.min(expected.len()) as f64 / expected.len() as f64)
        };
        let level = contents.search_depth_level;
        let lower_recall = match level {
            0 => None,
            _ => Some(measure_recall(SearchDepth(1.0 / DEPTH_FACTOR)).await?),
        };
        Ok(Some(Sample {
            level,
            recall: measure_recall(SearchDepth::DEFAULT).await?,
            lower_recall,
        }))
    }

    /// `depth` is relative to the namespace's own.
    async fn list_distances(
        &self,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        (query, visible_rows): (&RowQuery, Option<&Filter>),
        depth: SearchDepth,
    ) -> Result<Vec<f64>> {
        let mut query = query.clone();
        if let Ranking::ApproximateNearest(target) = &mut query.ranking {
            target.depth = depth;
        }
        let request = Arc::new(QueryRequest { queries: vec![Query::Rows(query)], fusion: None });
        let (context, mode) =
            (self.head_cache.create_query_context(name), ReadMode::CachedBackground);
        let statistics = &mut ReadStatistics::default();
        match self
            .run_visible_query(name, stored, (&request, visible_rows), mode, &context, statistics)
            .boxed()
            .await?
            .results
            .pop()
        {
            Some(QueryResult::Rows(rows)) => Ok(rows.iter().filter_map(|row| row.score).collect()),
            _ => unreachable!("a row query returns rows"),
        }
    }

    /// A replica leaves the change to the owner, whose audits sample the same traffic.
    async fn commit_depth(&self, name: &NamespaceName, change: DepthChange) {
        let (namespace, level) = (self.registry.open_namespace(name), change.level);
        if self.ownership.get_activation_time(namespace.slot).is_none()
            || self.format.get_write_version() < FormatVersion::V4
        {
            return;
        }
        match self.committer.commit_mutation(&namespace, Arc::new(change), None).await {
            Ok(_) => tracing::info!(namespace = %name, level, "changed the vector search depth"),
            Err(error) => {
                tracing::debug!(namespace = %name, %error, "cannot change the search depth")
            }
        }
    }
}

struct DepthChange {
    previous_level: u8,
    level: u8,
}

#[async_trait]
impl Mutation for DepthChange {
    async fn apply(&self, _: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let contents = head.contents.as_mut();
        let contents =
            contents.filter(|contents| contents.search_depth_level == self.previous_level);
        contents.ok_or(CommitError::Stale)?.search_depth_level = self.level;
        Ok(WriteOutcome::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of samples until the level changes, and the new level.
    fn count_samples(level: u8, recalls: &[f64], lower_recall: Option<f64>) -> Option<(usize, u8)> {
        let (mut state, name) = (AuditState::default(), NamespaceName::parse("code").unwrap());
        recalls.iter().cycle().take(10_000).enumerate().find_map(|(index, &recall)| {
            let level = state.add_sample(&name, Sample { level, recall, lower_recall }, 0.93)?;
            Some((index + 1, level))
        })
    }

    #[test]
    fn depth_rises_only_if_the_mean_recall_is_below_the_minimum() {
        assert_eq!(count_samples(0, &[0.6], None), Some((7, 1)));
        assert_eq!(count_samples(2, &[0.9], Some(0.8)), Some((67, 3)));
        assert_eq!(
            count_samples(0, &[1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 0.4], None),
            None
        );
        assert_eq!(count_samples(DEPTH_LEVEL_MAX, &[0.6], Some(0.6)), None);
    }

    #[test]
    fn depth_falls_only_if_the_lower_one_has_a_margin() {
        assert_eq!(count_samples(1, &[1.0], Some(0.99)), Some((267, 0)));
        assert_eq!(count_samples(1, &[1.0], Some(0.95)), None);
    }
}
