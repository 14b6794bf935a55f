//! The bodies of the query and recall routes.

use std::time::Duration;

use coldtier_engine::RecallRequest;
use coldtier_index::model::limits::RESULT_ROW_COUNT_MAX;
use coldtier_index::model::{
    AggregateQuery, DistanceMetric, ID_ATTRIBUTE, LimitPerKey, Projection, Query, QueryRequest,
    RankFusion, Ranking, RowQuery, SearchDepth, SortKey,
};
use serde::Deserialize;

use super::aggregate::{parse_aggregate, parse_group_key};
use super::filter::parse_filter_field;
use super::json::{Json, List, Members, Shorthand, parse_json};
use super::ranking::{Expression, parse_computed_attribute, parse_ranking};
use super::response::VectorEncoding;
use super::union::{OverlayBody, TargetList, parse_overlay, parse_targets};
use super::vector::rewrite_query_vectors;
use crate::api::error::{ApiError, Result};
use crate::api::union::{Overlay, UnionTarget};

const DEFAULT_STALENESS_SECONDS: u64 = 60;
const STALENESS_SECONDS_MAX: u64 = 3600;
const DEFAULT_RANK_CONSTANT: f64 = 60.0;
const DEFAULT_RECALL_TOP_K: usize = 10;
const DEFAULT_RECALL_SAMPLE_COUNT: usize = 25;
/// Each sample is an exhaustive search.
const RECALL_SAMPLE_COUNT_MAX: usize = 200;

/// A query or multi-query.
pub(in crate::api) struct ParsedQuery {
    pub(in crate::api) request: QueryRequest,
    pub(in crate::api) consistency: coldtier_engine::Consistency,
    pub(in crate::api) vector_encoding: VectorEncoding,
    pub(in crate::api) is_multi_query: bool,
    /// The vector columns whose metric the client stated.
    pub(in crate::api) expected_metrics: Vec<(String, DistanceMetric)>,
    pub(in crate::api) targets: Option<Vec<UnionTarget>>,
    pub(in crate::api) overlay: Option<Overlay>,
}

/// The root of a request, or a subquery.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a query object")]
struct QueryBody {
    #[serde(alias = "order_by")]
    rank_by: Option<Expression>,
    filters: Option<List<Json>>,
    top_k: Option<usize>,
    limit: Option<Shorthand<usize, Limit>>,
    offset: Option<usize>,
    include_attributes: Option<Shorthand<bool, List<String>>>,
    exclude_attributes: Option<List<String>>,
    compute_attributes: Option<Members<Expression>>,
    distance_metric: Option<DistanceMetric>,
    full_scan: Option<bool>,
    aggregate_by: Option<Members<List<Json>>>,
    group_by: Option<List<Json>>,
    queries: Option<List<QueryBody>>,
    rerank_by: Option<Json>,
    consistency: Option<Consistency>,
    vector_encoding: Option<VectorEncoding>,
    namespaces: Option<TargetList>,
    overlay: Option<OverlayBody>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Limit {
    total: usize,
    per: Option<LimitPer>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitPer {
    attributes: List<String>,
    limit: usize,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Consistency {
    level: Option<ConsistencyLevel>,
    max_staleness_seconds: Option<u64>,
    min_snapshot_version: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConsistencyLevel {
    Strong,
    Eventual,
}

pub(in crate::api) fn parse_query(body: &[u8]) -> Result<ParsedQuery> {
    // An error must refer to the client's own text, so it comes from the original body.
    parse_rewritten_query(body).map_or_else(|| parse_query_body(body), Ok)
}

fn parse_rewritten_query(body: &[u8]) -> Option<ParsedQuery> {
    let (rewritten, vectors) = rewrite_query_vectors(body)?;
    let mut parsed = parse_query_body(&rewritten).ok()?;
    let mut vectors = vectors.into_iter();
    for query in &mut parsed.request.queries {
        if let Query::Rows(RowQuery { ranking: Ranking::ApproximateNearest(query), .. }) = query {
            query.vector = vectors.next().filter(|vector| vector[..1] == query.vector)?;
        }
    }
    // Otherwise an array that is not a query vector has become a string.
    vectors.next().is_none().then_some(parsed)
}

fn parse_query_body(body: &[u8]) -> Result<ParsedQuery> {
    let mut root: QueryBody = parse_json(body)?;
    let consistency = parse_consistency(root.consistency.take().unwrap_or_default())?;
    let vector_encoding = root.vector_encoding.take().unwrap_or_default();
    let targets = root.namespaces.take().map(parse_targets).transpose()?;
    let overlay = root.overlay.take().map(parse_overlay).transpose()?;
    let is_multi_query = root.queries.is_some();
    let mut expected_metrics = Vec::new();
    let request = match root.queries.take() {
        None => {
            QueryRequest { queries: vec![root.into_query(&mut expected_metrics)?], fusion: None }
        }
        Some(List(subqueries)) => {
            let queries = subqueries.into_iter().enumerate().map(|(index, subquery)| {
                let query = subquery.into_query(&mut expected_metrics);
                query.map_err(|error| error.add_context(format_args!("queries[{index}]")))
            });
            let queries: Vec<Query> = queries.collect::<Result<_>>()?;
            QueryRequest { fusion: root.into_fusion(queries.len())?, queries }
        }
    };
    Ok(ParsedQuery {
        request,
        consistency,
        vector_encoding,
        is_multi_query,
        expected_metrics,
        targets,
        overlay,
    })
}

fn parse_consistency(consistency: Consistency) -> Result<coldtier_engine::Consistency> {
    let max_staleness_seconds = match (consistency.level, consistency.max_staleness_seconds) {
        (Some(ConsistencyLevel::Eventual), None) => Some(DEFAULT_STALENESS_SECONDS),
        (Some(ConsistencyLevel::Eventual), Some(seconds @ ..=STALENESS_SECONDS_MAX)) => {
            Some(seconds)
        }
        (_, None) => None,
        (_, Some(seconds)) => {
            return Err(ApiError::reject_value(format_args!(
                "consistency.max_staleness_seconds is {seconds}, expected at most \
                 {STALENESS_SECONDS_MAX} and the level \"eventual\""
            )));
        }
    };
    Ok(coldtier_engine::Consistency {
        max_staleness: max_staleness_seconds.map(Duration::from_secs),
        min_snapshot_version: consistency.min_snapshot_version.unwrap_or(0),
        confirmed_sequence: None,
        pinned_version: None,
    })
}

/// Each `take_*` method removes the fields that it uses, so that the others can be rejected.
impl QueryBody {
    fn into_query(mut self, expected_metrics: &mut Vec<(String, DistanceMetric)>) -> Result<Query> {
        if let Some(Members(aggregates)) = self.aggregate_by.take() {
            let query = self.take_aggregate_query(aggregates)?;
            self.reject_remaining_fields("a query with aggregate_by")?;
            return Ok(Query::Aggregate(query));
        }
        let mut query = self.take_row_query()?;
        if let Some(is_full_scan) = self.full_scan.take() {
            let Ranking::ApproximateNearest(target) = &mut query.ranking else {
                return Err(ApiError::reject_value("full_scan requires rank_by with ANN"));
            };
            target.depth =
                if is_full_scan { SearchDepth::WHOLE_SCAN } else { SearchDepth::DEFAULT };
        }
        if let (Some(metric), Ranking::ApproximateNearest(target) | Ranking::ExactNearest(target)) =
            (self.distance_metric.take(), &query.ranking)
        {
            expected_metrics.push((target.attribute.clone(), metric));
        }
        self.reject_remaining_fields("a subquery or a single query with rank_by")?;
        Ok(Query::Rows(query))
    }

    fn into_fusion(mut self, query_count: usize) -> Result<Option<RankFusion>> {
        let Some(rerank_by) = self.rerank_by.take() else {
            self.reject_remaining_fields("the root of a multi-query without rerank_by")?;
            return Ok(None);
        };
        let (rank_constant, weights) = parse_fusion_options(&rerank_by, query_count)
            .map_err(|error| error.add_context("rerank_by"))?;
        let limit = self.take_total_limit()?;
        let offset = self.offset.take().unwrap_or(0);
        self.reject_remaining_fields("the root of a multi-query")?;
        Ok(Some(RankFusion { rank_constant, weights, limit, offset }))
    }

    fn take_row_query(&mut self) -> Result<RowQuery> {
        let require = |fields| ApiError::reject_value(format_args!("a query requires {fields}"));
        let ranking = match self.rank_by.take() {
            Some(rank_by) => {
                parse_ranking(&rank_by).map_err(|error| error.add_context("rank_by"))?
            }
            // `get_by_ids` of langchain-turbopuffer sends filters without an order.
            None if self.filters.is_some() => Ranking::Attributes(vec![SortKey {
                attribute: ID_ATTRIBUTE.into(),
                descending: false,
            }]),
            None => return Err(require("rank_by, aggregate_by or filters")),
        };
        let filter = parse_filter_field("filters", self.filters.take())?;
        if matches!(ranking, Ranking::ExactNearest(_)) && filter.is_none() {
            return Err(ApiError::reject_value("rank_by: kNN requires filters"));
        }
        let Limit { total, per } = self.take_limit()?.ok_or_else(|| require("top_k or limit"))?;
        let computed = self.compute_attributes.take().into_iter().flat_map(|members| members.0);
        let computed = computed.map(|(label, expression)| {
            let computed = parse_computed_attribute(&expression);
            Ok((label, computed.map_err(|error| error.add_context("compute_attributes"))?))
        });
        let computed_attributes = computed.collect::<Result<_>>()?;
        Ok(RowQuery {
            ranking,
            filter,
            limit: total,
            offset: self.offset.take().unwrap_or(0),
            limit_per_key: per
                .map(|per| LimitPerKey { attributes: per.attributes.0, limit: per.limit }),
            projection: self.take_projection()?,
            computed_attributes,
        })
    }

    fn take_aggregate_query(
        &mut self,
        aggregates: Vec<(String, List<Json>)>,
    ) -> Result<AggregateQuery> {
        let aggregates = aggregates.into_iter().map(|(label, List(items))| {
            Ok((label, parse_aggregate(&items).map_err(|error| error.add_context("aggregate_by"))?))
        });
        let group_by = self.group_by.take().map_or(Vec::new(), |keys| keys.0);
        let group_by: Result<_> = group_by.iter().map(parse_group_key).collect();
        Ok(AggregateQuery {
            aggregates: aggregates.collect::<Result<_>>()?,
            filter: parse_filter_field("filters", self.filters.take())?,
            group_by: group_by.map_err(|error| error.add_context("group_by"))?,
            limit: self.take_total_limit()?.unwrap_or(RESULT_ROW_COUNT_MAX),
        })
    }

    fn take_limit(&mut self) -> Result<Option<Limit>> {
        match (self.top_k.take(), self.limit.take()) {
            (Some(_), Some(_)) => {
                Err(ApiError::reject_value("top_k cannot be combined with limit"))
            }
            (Some(total), _) | (_, Some(Shorthand::Scalar(total))) => {
                Ok(Some(Limit { total, per: None }))
            }
            (_, Some(Shorthand::Full(limit))) => Ok(Some(limit)),
            (None, None) => Ok(None),
        }
    }

    fn take_total_limit(&mut self) -> Result<Option<usize>> {
        match self.take_limit()? {
            Some(Limit { per: Some(_), .. }) => {
                Err(ApiError::reject_value("limit.per requires rank_by"))
            }
            limit => Ok(limit.map(|limit| limit.total)),
        }
    }

    fn take_projection(&mut self) -> Result<Projection> {
        match (self.include_attributes.take(), self.exclude_attributes.take()) {
            (Some(_), Some(_)) => Err(ApiError::reject_value(
                "include_attributes cannot be combined with exclude_attributes",
            )),
            (_, Some(List(names))) => Ok(Projection::Exclude(names)),
            (Some(Shorthand::Full(List(names))), _) => Ok(Projection::Include(names)),
            (Some(Shorthand::Scalar(true)), _) => Ok(Projection::Exclude(Vec::new())),
            (Some(Shorthand::Scalar(false)) | None, _) => Ok(Projection::Include(Vec::new())),
        }
    }

    fn reject_remaining_fields(&self, position: &str) -> Result<()> {
        let fields = [
            ("rank_by", self.rank_by.is_some()),
            ("filters", self.filters.is_some()),
            ("top_k", self.top_k.is_some()),
            ("limit", self.limit.is_some()),
            ("offset", self.offset.is_some()),
            ("include_attributes", self.include_attributes.is_some()),
            ("exclude_attributes", self.exclude_attributes.is_some()),
            ("compute_attributes", self.compute_attributes.is_some()),
            ("distance_metric", self.distance_metric.is_some()),
            ("full_scan", self.full_scan.is_some()),
            ("aggregate_by", self.aggregate_by.is_some()),
            ("group_by", self.group_by.is_some()),
            ("queries", self.queries.is_some()),
            ("rerank_by", self.rerank_by.is_some()),
            ("consistency", self.consistency.is_some()),
            ("vector_encoding", self.vector_encoding.is_some()),
            ("namespaces", self.namespaces.is_some()),
            ("overlay", self.overlay.is_some()),
        ];
        match fields.iter().find(|(_, is_present)| *is_present) {
            Some((field, _)) => {
                Err(ApiError::reject_unsupported(format_args!("{field} in {position}")))
            }
            None => Ok(()),
        }
    }
}

/// Returns the rank constant and the weights.
fn parse_fusion_options(rerank_by: &Json, query_count: usize) -> Result<(f64, Vec<f64>)> {
    if matches!(rerank_by, Json::Object(_)) {
        return Err(ApiError::reject_unsupported("reranking with a model"));
    }
    let items = rerank_by.read_array()?;
    let [rank_constant, weights] = match (items.first().and_then(Json::as_str), items) {
        (Some("RRF"), [_]) => [None, None],
        (Some("RRF"), [_, options]) => options.read_options(["rank_constant", "weights"])?,
        _ => return Err(ApiError::reject_shape("expected [\"RRF\"] or [\"RRF\", options]")),
    };
    let weights = match weights {
        Some(weights) => {
            weights.read_array()?.iter().map(Json::read_number).collect::<Result<_>>()?
        }
        None => vec![1.0; query_count],
    };
    Ok((rank_constant.map_or(Ok(DEFAULT_RANK_CONSTANT), Json::read_number)?, weights))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RecallBody {
    num: Option<usize>,
    top_k: Option<usize>,
    filters: Option<List<Json>>,
    rank_by: Option<Expression>,
    include_ground_truth: Option<bool>,
}

/// Returns the request, and whether the response includes the true neighbors.
pub(in crate::api) fn parse_recall(body: &[u8]) -> Result<(RecallRequest, bool)> {
    let body: RecallBody = parse_json(if body.is_empty() { b"{}" } else { body })?;
    let ranking = body.rank_by.as_ref().map(parse_ranking).transpose();
    let (query, default_count, max_count) = match ranking.map_err(|e| e.add_context("rank_by"))? {
        None => (None, DEFAULT_RECALL_SAMPLE_COUNT, RECALL_SAMPLE_COUNT_MAX),
        Some(Ranking::ApproximateNearest(query)) => (Some(query), 1, 1),
        Some(_) => return Err(ApiError::reject_unsupported("rank_by other than ANN")),
    };
    let sample_count = body.num.unwrap_or(default_count);
    if !(1..=max_count).contains(&sample_count) {
        let message = format_args!("num is {sample_count}, expected 1 to {max_count}");
        return Err(ApiError::reject_value(message));
    }
    let request = RecallRequest {
        sample_count,
        query,
        top_k: body.top_k.unwrap_or(DEFAULT_RECALL_TOP_K),
        filter: parse_filter_field("filters", body.filters)?,
        operand_bytes: 0,
    };
    Ok((request, body.include_ground_truth == Some(true)))
}
