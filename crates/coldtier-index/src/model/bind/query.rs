//! Binds queries.

use rustc_hash::{FxHashMap, FxHashSet};

use super::aggregate::{bind_aggregate, bind_group_key};
use super::expression::{ExpressionBinder, ExpressionSize, find_attribute, find_scalar_type};
use super::vector::check_elements;
use super::{add_context, check_limit, check_name, check_positive, check_range};
use crate::model::limits::{
    AGGREGATE_COUNT_MAX, AGGREGATED_ATTRIBUTE_COUNT_MAX, COMPUTED_ATTRIBUTE_COUNT_MAX,
    KEY_ATTRIBUTE_COUNT_MAX, RESULT_ROW_COUNT_MAX, SCORE_PARAMETER_MAX, SUBQUERY_COUNT_MAX,
};
use crate::model::{
    AggregateQuery, ComputedAttribute, Filter, Highlight, ID_ATTRIBUTE, LimitPerKey, PatternPermit,
    Projection, Query, QueryRequest, RankFusion, Ranking, Result, RowExpression, RowQuery, Schema,
    Score, SortKey, ValueType, VectorQuery,
};

/// Checks `request` and coerces the operands of its filters and scores. A bound projection lists
/// only attributes of the schema, each once. `record_size` follows each subquery, and may stop the rest.
pub fn bind_query(
    schema: &Schema,
    request: &QueryRequest,
    permit: &PatternPermit,
    mut record_size: impl FnMut(ExpressionSize) -> Result<()>,
) -> Result<QueryRequest> {
    let query_count = request.queries.len();
    check_count("the subquery count", query_count, SUBQUERY_COUNT_MAX)?;
    if let Some(fusion) = &request.fusion {
        check_fusion(fusion, &request.queries).map_err(|error| add_context(error, "rerank_by"))?;
    }
    let queries = request.queries.iter().enumerate().map(|(index, query)| {
        let binder = &mut ExpressionBinder::new(schema, permit);
        let bound = match query {
            Query::Rows(query) => bind_row_query(schema, binder, query).map(Query::Rows),
            Query::Aggregate(query) => {
                bind_aggregate_query(schema, binder, query).map(Query::Aggregate)
            }
        };
        record_size(binder.get_size())?;
        bound.map_err(|error| match query_count {
            1 => error,
            _ => add_context(error, format_args!("queries[{index}]")),
        })
    });
    let queries: Vec<_> = queries.collect::<Result<_>>()?;
    if request.fusion.is_some() {
        check_fused_labels(schema, &queries).map_err(|error| add_context(error, "rerank_by"))?;
    }
    Ok(QueryRequest { queries, fusion: request.fusion.clone() })
}

/// Checks a query's `filter` and coerces its operands.
pub fn bind_filter(schema: &Schema, filter: &Filter, permit: &PatternPermit) -> Result<Filter> {
    ExpressionBinder::new(schema, permit).bind_filter(filter)
}

fn check_count(quantity: &str, count: usize, maximum: usize) -> Result<()> {
    if !(1..=maximum).contains(&count) {
        reject!("{quantity} is {count}, expected 1 to {maximum}");
    }
    Ok(())
}

fn check_page(limit: usize, offset: usize) -> Result<()> {
    check_count("limit (top_k)", limit, RESULT_ROW_COUNT_MAX)?;
    check_limit("limit plus offset", limit.saturating_add(offset), RESULT_ROW_COUNT_MAX)
}

fn check_fusion(fusion: &RankFusion, queries: &[Query]) -> Result<()> {
    if queries.len() < 2 || queries.iter().any(|query| matches!(query, Query::Aggregate(_))) {
        reject!("RRF requires two or more subqueries, none with aggregate_by");
    }
    if fusion.weights.len() != queries.len() {
        reject!("weights has {} elements, expected {}", fusion.weights.len(), queries.len());
    }
    for weight in &fusion.weights {
        check_positive("weight", *weight, SCORE_PARAMETER_MAX)?;
    }
    check_range("rank_constant", fusion.rank_constant, 0.0, SCORE_PARAMETER_MAX)?;
    check_page(fusion.limit.unwrap_or(1), fusion.offset)
}

/// A fused row has the attributes of all subqueries, so each name must have one definition.
fn check_fused_labels(schema: &Schema, queries: &[Query]) -> Result<()> {
    let queries = queries.iter().filter_map(Query::as_rows);
    let mut definitions = FxHashMap::default();
    for query in queries.clone() {
        for (label, computed) in &query.computed_attributes {
            let definition = match computed {
                ComputedAttribute::Highlight(highlight) => {
                    let Highlight {
                        attribute,
                        queries: _,
                        patterns,
                        boundary,
                        fragment_limit,
                        offset_unit,
                    } = highlight;
                    let texts = highlight.list_queries(&query.ranking);
                    (
                        None,
                        Some((attribute, texts, patterns, boundary, fragment_limit, offset_unit)),
                    )
                }
                _ => (Some(computed), None),
            };
            if *definitions.entry(label).or_insert_with(|| definition.clone()) != definition
                || queries
                    .clone()
                    .any(|other| is_attribute_returned(schema, &other.projection, label))
            {
                reject!("label {label:?} names different values in two subqueries; rename one");
            }
        }
    }
    Ok(())
}

fn is_attribute_returned(schema: &Schema, projection: &Projection, name: &String) -> bool {
    match projection {
        Projection::Include(names) => names.contains(name),
        Projection::Exclude(names) => schema.attributes.contains_key(name) && !names.contains(name),
    }
}

fn bind_row_query(
    schema: &Schema,
    binder: &mut ExpressionBinder<'_>,
    query: &RowQuery,
) -> Result<RowQuery> {
    check_page(query.limit, query.offset)?;
    if let Some(limit_per_key) = &query.limit_per_key {
        check_limit_per_key(schema, limit_per_key)
            .map_err(|error| add_context(error, "limit.per"))?;
    }
    let projection = bind_projection(schema, &query.projection)?;
    Ok(RowQuery {
        ranking: bind_ranking(schema, binder, &query.ranking)
            .map_err(|error| add_context(error, "rank_by"))?,
        filter: query.filter.as_ref().map(|filter| binder.bind_filter(filter)).transpose()?,
        limit: query.limit,
        offset: query.offset,
        limit_per_key: query.limit_per_key.clone(),
        computed_attributes: bind_computed_attributes(schema, binder, query, &projection)
            .map_err(|error| add_context(error, "compute_attributes"))?,
        projection,
    })
}

fn check_limit_per_key(schema: &Schema, limit_per_key: &LimitPerKey) -> Result<()> {
    check_count("limit", limit_per_key.limit, RESULT_ROW_COUNT_MAX)?;
    check_key_attributes(schema, limit_per_key.attributes.iter())
}

fn check_key_attributes<'a>(
    schema: &Schema,
    mut names: impl ExactSizeIterator<Item = &'a String>,
) -> Result<()> {
    check_count("the attribute count", names.len(), KEY_ATTRIBUTE_COUNT_MAX)?;
    names.try_for_each(|name| find_scalar_type(schema, name).map(drop))
}

fn bind_ranking(
    schema: &Schema,
    binder: &mut ExpressionBinder<'_>,
    ranking: &Ranking,
) -> Result<Ranking> {
    match ranking {
        Ranking::ApproximateNearest(query) | Ranking::ExactNearest(query) => {
            check_vector_query(schema, query)?;
        }
        Ranking::Attributes(keys) => {
            check_count("the attribute count", keys.len(), KEY_ATTRIBUTE_COUNT_MAX)?;
            let mut keys = keys.clone();
            keys.retain(|key| !schema.is_untyped(&key.attribute));
            if keys.is_empty() {
                keys.push(SortKey { attribute: ID_ATTRIBUTE.into(), descending: false });
            }
            check_key_attributes(schema, keys.iter().map(|key| &key.attribute))?;
            return Ok(Ranking::Attributes(keys));
        }
        // The parser cannot tell this score from an ordering by an attribute named `Attribute`.
        Ranking::Score(Score::Attribute(name))
            if matches!(name.as_str(), "asc" | "desc")
                && schema.attributes.contains_key("Attribute") =>
        {
            if schema.attributes.contains_key(name) {
                reject!(
                    "[\"Attribute\", {name:?}] is ambiguous; put it in a list of orderings, or in a Sum"
                );
            }
            let key = SortKey { attribute: "Attribute".into(), descending: name == "desc" };
            return bind_ranking(schema, binder, &Ranking::Attributes(vec![key]));
        }
        Ranking::Score(score) => return binder.bind_score(score).map(Ranking::Score),
    }
    Ok(ranking.clone())
}

fn check_vector_query(schema: &Schema, query: &VectorQuery) -> Result<()> {
    let name = &query.attribute;
    match find_attribute(schema, name)?.value_type {
        ValueType::Vector(vector_type) => check_elements(&query.vector, vector_type)
            .map_err(|error| add_context(error, format_args!("attribute {name:?}"))),
        other => reject!("attribute {name:?} has type {other}, expected a vector type"),
    }
}

fn bind_projection(schema: &Schema, projection: &Projection) -> Result<Projection> {
    let (Projection::Include(names) | Projection::Exclude(names)) = projection;
    let is_inclusion = matches!(projection, Projection::Include(_));
    let (mut bound, mut unique_names) = (Vec::new(), FxHashSet::default());
    for name in names.iter().filter(|name| *name != ID_ATTRIBUTE) {
        match find_attribute(schema, name) {
            Ok(_) if unique_names.insert(name) => bound.push(name.clone()),
            Err(_) if schema.is_untyped(name) => {}
            Err(error) if is_inclusion => return Err(add_context(error, "include_attributes")),
            _ => {}
        }
    }
    Ok(if is_inclusion { Projection::Include(bound) } else { Projection::Exclude(bound) })
}

fn bind_computed_attributes(
    schema: &Schema,
    binder: &mut ExpressionBinder<'_>,
    query: &RowQuery,
    projection: &Projection,
) -> Result<Vec<(String, ComputedAttribute)>> {
    let computed_attributes = &query.computed_attributes;
    check_limit("the attribute count", computed_attributes.len(), COMPUTED_ATTRIBUTE_COUNT_MAX)?;
    check_labels(computed_attributes.iter().map(|(label, _)| label))?;
    let bound = computed_attributes.iter().map(|(label, computed)| {
        if is_attribute_returned(schema, projection, label) || label == ID_ATTRIBUTE {
            reject!("label {label:?} is also the name of a returned attribute");
        }
        let computed = match computed {
            ComputedAttribute::VectorDistance(query) => {
                check_vector_query(schema, query)?;
                computed.clone()
            }
            ComputedAttribute::Highlight(highlight) => {
                ComputedAttribute::Highlight(binder.bind_highlight(highlight, query)?)
            }
            ComputedAttribute::Score(score) => ComputedAttribute::Score(binder.bind_score(score)?),
        };
        Ok((label.clone(), computed))
    });
    bound.collect()
}

fn check_labels<'a>(labels: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut unique_labels = Vec::new();
    for label in labels {
        check_name(label)?;
        if unique_labels.contains(&label) {
            reject!("label {label:?} occurs twice");
        }
        unique_labels.push(label);
    }
    Ok(())
}

fn bind_aggregate_query(
    schema: &Schema,
    binder: &mut ExpressionBinder<'_>,
    query: &AggregateQuery,
) -> Result<AggregateQuery> {
    check_count("the aggregate count", query.aggregates.len(), AGGREGATE_COUNT_MAX)?;
    check_limit("the group_by key count", query.group_by.len(), KEY_ATTRIBUTE_COUNT_MAX)?;
    if !query.group_by.is_empty() {
        check_page(query.limit, 0)?;
    }
    let aggregate_labels = query.aggregates.iter().map(|(label, _)| label);
    check_labels(aggregate_labels.chain(query.group_by.iter().map(|key| &key.label)))?;
    let aggregates = query.aggregates.iter().map(|(label, aggregate)| {
        let bound = bind_aggregate(schema, aggregate);
        Ok((label.clone(), bound.map_err(|error| add_context(error, "aggregate_by"))?))
    });
    let aggregates: Vec<_> = aggregates.collect::<Result<_>>()?;
    let group_by = query.group_by.iter().map(|key| bind_group_key(schema, key));
    let group_by: Vec<_> =
        group_by.collect::<Result<_>>().map_err(|error| add_context(error, "group_by"))?;
    let expressions = (aggregates.iter().filter_map(|(_, aggregate)| aggregate.get_expression()))
        .chain(group_by.iter().map(|key| &key.expression));
    let names = FxHashSet::from_iter(expressions.flat_map(RowExpression::list_attributes));
    check_limit("the aggregated attribute count", names.len(), AGGREGATED_ATTRIBUTE_COUNT_MAX)?;
    let filter = query.filter.as_ref().map(|filter| binder.bind_filter(filter)).transpose()?;
    Ok(AggregateQuery { aggregates, filter, group_by, limit: query.limit })
}
