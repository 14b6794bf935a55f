//! `["Highlight", attribute, options?]`.

use coldtier_index::model::limits::FRAGMENT_COUNT_MAX;
use coldtier_index::model::{FragmentBoundary, Highlight, list_score_patterns, list_text_queries};

use super::json::Json;
use super::ranking::parse_score;
use crate::api::error::{ApiError, Result};

const DEFAULT_FRAGMENT_LIMIT: usize = 3;

pub(super) fn parse_highlight(attribute: &str, options: Option<&Json>) -> Result<Highlight> {
    let names = ["fragment_by", "fragment_limit", "include_offsets", "rank_fragments_by"];
    let [boundary, limit, unit, score] =
        options.map_or(Ok([None; 4]), |o| o.read_options(names))?;
    let (mut queries, mut patterns) = (Vec::new(), Vec::new());
    if let Some(score) = score {
        let score = &parse_score(score.read_array()?)?;
        queries.extend(list_text_queries(score, attribute).into_iter().cloned());
        if queries.is_empty() {
            patterns = list_score_patterns(score, attribute);
        }
        if queries.is_empty() && patterns.is_empty() {
            return Err(ApiError::reject_value(
                "Highlight requires BM25, Regex or Glob of its attribute or of $fragment in \
                 rank_fragments_by",
            ));
        }
    }
    let boundary = boundary.map_or(Ok(FragmentBoundary::Sentence), Json::read_variant)?;
    let default_limit = match boundary {
        FragmentBoundary::Line => FRAGMENT_COUNT_MAX,
        _ => DEFAULT_FRAGMENT_LIMIT,
    };
    Ok(Highlight {
        attribute: attribute.to_owned(),
        queries,
        patterns,
        boundary,
        fragment_limit: limit.map_or(Ok(default_limit), Json::read_count)?,
        offset_unit: unit.map(Json::read_variant).transpose()?,
    })
}
