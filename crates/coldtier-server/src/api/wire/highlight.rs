//! `["Highlight", attribute, options?]`.

use coldtier_index::model::{FragmentBoundary, Highlight, Value, list_text_queries};

use super::json::Json;
use super::ranking::parse_score;
use crate::api::error::{ApiError, Result};

const DEFAULT_FRAGMENT_LIMIT: usize = 3;

pub(super) fn parse_highlight(attribute: &str, options: Option<&Json>) -> Result<Highlight> {
    let names = ["fragment_by", "fragment_limit", "include_offsets", "rank_fragments_by"];
    let [boundary, limit, unit, score] =
        options.map_or(Ok([None; 4]), |o| o.read_options(names))?;
    let mut queries = Vec::new();
    if let Some(score) = score {
        queries.extend(
            list_text_queries(&parse_score(score.read_array()?)?, attribute).into_iter().cloned(),
        );
        if queries.is_empty() {
            return Err(ApiError::reject_value(
                "Highlight requires BM25 of its attribute or of $fragment in rank_fragments_by",
            ));
        }
    }
    Ok(Highlight {
        attribute: attribute.to_owned(),
        queries,
        boundary: boundary.map_or(Ok(FragmentBoundary::Sentence), Json::read_variant)?,
        fragment_limit: limit.map_or(Ok(DEFAULT_FRAGMENT_LIMIT), parse_count)?,
        offset_unit: unit.map(Json::read_variant).transpose()?,
    })
}

fn parse_count(count: &Json) -> Result<usize> {
    let parsed = match *count {
        Json::Scalar(Value::Int(count)) => usize::try_from(count).ok(),
        Json::Scalar(Value::Uint(count)) => usize::try_from(count).ok(),
        _ => None,
    };
    parsed.ok_or_else(|| count.reject_type("a non-negative integer"))
}
