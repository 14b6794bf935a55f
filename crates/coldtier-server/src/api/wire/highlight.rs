//! `["Highlight", attribute, options?]`.

use coldtier_index::model::{FragmentBoundary, Highlight, Ranking, Score, TextQuery, Value};
use serde::de::{DeserializeOwned, IntoDeserializer};

use super::json::Json;
use super::ranking::parse_score;
use crate::api::error::{ApiError, Result};

const DEFAULT_FRAGMENT_LIMIT: usize = 3;
/// Stands for the highlighted attribute in `rank_fragments_by`.
const FRAGMENT_ATTRIBUTE: &str = "$fragment";

/// `ranking` is the query's, and is the default of `rank_fragments_by`.
pub(super) fn parse_highlight(
    attribute: &str,
    options: Option<&Json>,
    ranking: &Ranking,
) -> Result<Highlight> {
    let names = ["fragment_by", "fragment_limit", "include_offsets", "rank_fragments_by"];
    let [boundary, limit, unit, score] =
        options.map_or(Ok([None; 4]), |o| o.read_options(names))?;
    let mut queries = Vec::new();
    match (score, ranking) {
        (Some(score), _) => {
            collect_text_queries(&parse_score(score.read_array()?)?, attribute, &mut queries);
        }
        (None, Ranking::Score(score)) => collect_text_queries(score, attribute, &mut queries),
        (None, _) => {}
    }
    if queries.is_empty() {
        return Err(ApiError::reject_value(
            "Highlight requires BM25 of its attribute in rank_by, or rank_fragments_by",
        ));
    }
    Ok(Highlight {
        attribute: attribute.to_owned(),
        queries,
        boundary: boundary.map_or(Ok(FragmentBoundary::Sentence), parse_variant)?,
        fragment_limit: limit.map_or(Ok(DEFAULT_FRAGMENT_LIMIT), parse_count)?,
        offset_unit: unit.map(parse_variant).transpose()?,
    })
}

fn collect_text_queries(score: &Score, attribute: &str, queries: &mut Vec<TextQuery>) {
    match score {
        Score::Bm25(name, query) if name == attribute || name == FRAGMENT_ATTRIBUTE => {
            queries.push(query.clone());
        }
        Score::Sum(scores) | Score::Max(scores) => {
            scores.iter().for_each(|score| collect_text_queries(score, attribute, queries));
        }
        Score::Product(_, score)
        | Score::Distance(score, _)
        | Score::Saturate(score, _)
        | Score::Decay(score, _) => collect_text_queries(score, attribute, queries),
        Score::Bm25(..) | Score::Filter(_) | Score::Attribute(_) => {}
    }
}

fn parse_variant<T: DeserializeOwned>(name: &Json) -> Result<T> {
    T::deserialize(name.read_string()?.into_deserializer())
        .map_err(|error: serde_json::Error| ApiError::reject_shape(error))
}

fn parse_count(count: &Json) -> Result<usize> {
    let parsed = match *count {
        Json::Scalar(Value::Int(count)) => usize::try_from(count).ok(),
        Json::Scalar(Value::Uint(count)) => usize::try_from(count).ok(),
        _ => None,
    };
    parsed.ok_or_else(|| count.reject_type("a non-negative integer"))
}
