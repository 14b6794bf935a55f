//! Converts hits to result rows.

use super::context::Context;
use super::highlight::Highlighter;
use super::hits::{Hit, IdSource, read_ids, read_rows};
use super::ranking::is_vector_ranking;
use super::score::Scorer;
use crate::model::{
    AttributeId, ComputedAttribute, Fragment, NamedValues, Projection, Result, ResultRow, RowQuery,
    Schema, Value, VectorType,
};
use crate::plan::try_join_all;
use crate::segment::Row;
use crate::vector::ExactScorer;

/// Returns [`IdSource::Index`] if `query` can be answered without reading any row.
pub(super) fn select_id_source(schema: &Schema, query: &RowQuery) -> IdSource {
    let mut computed_attributes = query.computed_attributes.iter();
    let needs_rows = is_vector_ranking(&query.ranking)
        || !select_attributes(schema, &query.projection).is_empty()
        || computed_attributes.any(|(_, c)| !matches!(c, ComputedAttribute::Score(_)));
    if needs_rows { IdSource::Rows } else { IdSource::Index }
}

fn select_attributes<'a>(
    schema: &'a Schema,
    projection: &Projection,
) -> Vec<(&'a String, AttributeId)> {
    let attributes: Vec<_> = match projection {
        Projection::Include(names) => {
            names.iter().filter_map(|name| schema.attributes.get_key_value(name)).collect()
        }
        Projection::Exclude(names) => {
            schema.attributes.iter().filter(|(name, _)| !names.contains(name)).collect()
        }
    };
    attributes.into_iter().map(|(name, attribute)| (name, attribute.id)).collect()
}

/// The stored and computed attributes that a subquery returns.
pub(super) struct Projector<'a> {
    stored: Vec<(&'a String, AttributeId)>,
    computed: Vec<(&'a String, Computation<'a>)>,
}

enum Computation<'a> {
    Distance(AttributeId, VectorType, &'a [f32]),
    Score(Scorer),
    Highlight(AttributeId, Highlighter<'a>),
}

impl<'a> Projector<'a> {
    /// Reads what the computed attributes need. It does not depend on the hits, so it shares the
    /// first round of the ranking.
    pub(super) async fn read(context: Context<'a>, query: &'a RowQuery) -> Result<Self> {
        let computations = query.computed_attributes.iter().map(|(label, computed)| async move {
            Ok((label, Computation::read(context, computed).await?))
        });
        let computed: Result<_> = try_join_all(computations).await;
        let stored = select_attributes(&context.snapshot.schema, &query.projection);
        Ok(Self { stored, computed: computed? })
    }

    /// Adds the attributes that `results` do not have yet. `rows` is empty with [`IdSource::Index`].
    fn add_attributes(
        &self,
        context: Context<'_>,
        results: &mut [ResultRow],
        hits: &[Hit],
        rows: &[Row<'_>],
    ) -> Result<()> {
        let computed = self.computed.iter().map(|(_, c)| c.compute_values(hits, rows));
        let computed = computed.collect::<Result<Vec<_>>>()?;
        for (index, ResultRow { attributes, highlights, .. }) in results.iter_mut().enumerate() {
            let existing_count = attributes.len();
            let is_new = |attributes: &NamedValues, name: &String| {
                attributes[..existing_count].iter().all(|(existing, _)| existing != name)
            };
            for &(name, attribute_id) in &self.stored {
                if is_new(attributes, name)
                    && let Some(value) = rows[index].get_value(attribute_id)?
                {
                    context.count_result_value(&value)?;
                    attributes.push((name.clone(), value));
                }
            }
            for (&(label, ref computation), values) in self.computed.iter().zip(&computed) {
                if !is_new(attributes, label) || highlights.iter().any(|(name, _)| name == label) {
                    continue;
                }
                if let Computation::Highlight(attribute_id, highlighter) = computation {
                    let text = rows[index].get_value(*attribute_id)?.unwrap_or(Value::Null);
                    let fragments = highlighter.find_fragments(&text);
                    context.count_result_bytes(
                        fragments.iter().map(Fragment::get_logical_size).sum(),
                    )?;
                    highlights.push((label.clone(), fragments));
                } else {
                    attributes.push((label.clone(), Value::Float(values[index])));
                }
            }
        }
        Ok(())
    }
}

impl<'a> Computation<'a> {
    async fn read(context: Context<'_>, computed: &'a ComputedAttribute) -> Result<Self> {
        match computed {
            ComputedAttribute::Score(score) => Ok(Self::Score(Scorer::read(context, score).await?)),
            ComputedAttribute::Highlight(highlight) => {
                let attribute = context.find_attribute(&highlight.attribute)?;
                let highlighter = Highlighter::new(highlight, attribute.get_text_options()?);
                Ok(Self::Highlight(attribute.get_definition()?.id, highlighter))
            }
            ComputedAttribute::VectorDistance(query) => {
                let attribute = context.find_attribute(&query.attribute)?;
                let attribute_id = attribute.get_definition()?.id;
                Ok(Self::Distance(attribute_id, attribute.get_vector_type()?, &query.vector))
            }
        }
    }

    /// Returns the number of each hit; none for a highlight.
    fn compute_values(&self, hits: &[Hit], rows: &[Row<'_>]) -> Result<Vec<f64>> {
        match *self {
            Self::Highlight(..) => Ok(Vec::new()),
            Self::Score(ref scorer) => scorer.score_hits(hits),
            Self::Distance(attribute_id, vector_type, query) => {
                let mut scorer = ExactScorer::new(vector_type, query);
                rows.iter()
                    .map(|row| scorer.compute_distance(row.get_vector_bytes(attribute_id)?))
                    .collect()
            }
        }
    }
}

/// Returns the result of each hit, with the attributes of all `projectors`.
pub(super) async fn read_result_rows(
    context: Context<'_>,
    hits: &[Hit],
    id_source: IdSource,
    has_scores: bool,
    projectors: &[Projector<'_>],
) -> Result<Vec<ResultRow>> {
    let (ids, rows) = match id_source {
        IdSource::Index => (read_ids(context, hits, id_source).await?, Vec::new()),
        IdSource::Rows => {
            let rows = read_rows(context, hits).await?;
            rows.iter().for_each(Row::prefetch_attributes);
            (rows.iter().map(Row::get_id).collect::<Result<_>>()?, rows)
        }
    };
    let create_result = |(hit, id): (&Hit, _)| ResultRow {
        id,
        score: has_scores.then_some(hit.score),
        attributes: Vec::new(),
        highlights: Vec::new(),
    };
    let mut results: Vec<_> = hits.iter().zip(ids).map(create_result).collect();
    for projector in projectors {
        projector.add_attributes(context, &mut results, hits, &rows)?;
    }
    Ok(results)
}
