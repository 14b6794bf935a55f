//! Converts hits to result rows.

use std::sync::LazyLock;

use super::context::{AttributeRef, Context};
use super::highlight::Highlighter;
use super::hits::{Hit, IdSource, read_ids, read_rows, split_hits};
use super::ranking::is_vector_ranking;
use super::score::Scorer;
use super::stored_values::{StoredValue, are_fields_cheaper, read_stored_values};
use crate::model::{
    AttributeId, ComputedAttribute, Fragment, NamedValues, Projection, Ranking, Result, RowQuery,
    Schema, Value, ValueType, VectorType,
};
use crate::plan::try_join_all;
use crate::query::ResultRow;
use crate::query::packed_values::ValuePacker;
use crate::segment::Row;
use crate::vector::ExactScorer;

/// Returns [`IdSource::Index`] if `query` should be answered without reading the rows of its hits.
pub(super) fn select_id_source(context: Context<'_>, query: &RowQuery) -> IdSource {
    let mut computed_attributes = query.computed_attributes.iter();
    let attributes = select_attributes(&context.snapshot.schema, &query.projection);
    let needs_rows = is_vector_ranking(&query.ranking)
        || !(attributes.is_empty() || are_fields_cheaper(context, &attributes, query.limit))
        || computed_attributes.any(|(_, c)| !matches!(c, ComputedAttribute::Score(_)));
    if needs_rows { IdSource::Rows } else { IdSource::Index }
}

fn select_attributes<'a>(schema: &'a Schema, projection: &Projection) -> Vec<AttributeRef<'a>> {
    let create_reference = |(name, attribute): (&'a String, _)| AttributeRef::new(name, attribute);
    match projection {
        Projection::Include(names) => (names.iter())
            .filter_map(|name| schema.attributes.get_key_value(name))
            .map(create_reference)
            .collect(),
        Projection::Exclude(names) => (schema.attributes.iter())
            .filter(|(name, _)| !names.contains(name))
            .map(create_reference)
            .collect(),
    }
}

/// The stored and computed attributes that a subquery returns.
pub(super) struct Projector<'a> {
    stored: Vec<AttributeRef<'a>>,
    computed: Vec<(&'a String, Computation<'a>)>,
}

enum Computation<'a> {
    Distance(AttributeId, VectorType, &'a [f32]),
    Score(Scorer<'a>),
    Highlight(AttributeId, Highlighter<'a>),
}

impl<'a> Projector<'a> {
    /// Reads what the computed attributes need. It does not depend on the hits, so it shares the
    /// first round of the ranking.
    pub(super) async fn read(context: Context<'a>, query: &'a RowQuery) -> Result<Self> {
        let computations = query.computed_attributes.iter().map(|(label, computed)| async move {
            Ok((label, Computation::read(context, computed, &query.ranking).await?))
        });
        let computed: Result<_> = try_join_all(computations).await;
        let stored = select_attributes(&context.snapshot.schema, &query.projection);
        Ok(Self { stored, computed: computed? })
    }

    fn list_names(&self) -> impl Iterator<Item = String> {
        let labels = self.computed.iter().map(|&(label, _)| label.clone());
        self.stored.iter().map(|attribute| attribute.name.to_owned()).chain(labels)
    }

    /// Returns the result of [`Computation::compute_values`] for each computed attribute.
    fn compute_values(&self, hits: &[Hit], rows: &[Row<'_>]) -> Result<Vec<Vec<Option<f64>>>> {
        self.computed.iter().map(|(_, c)| c.compute_values(hits, rows)).collect()
    }

    /// Adds the attributes that the result of hit `index` does not have yet. With [`IdSource::Index`],
    /// `rows` is empty, and `columns` has the values of each stored attribute instead.
    fn add_attributes(
        &self,
        context: Context<'_>,
        (index, ResultRow { attributes, packed_arrays, highlights, .. }): (usize, &mut ResultRow),
        rows: &[Row<'_>],
        columns: &[Vec<StoredValue<'_>>],
        computed: &[Vec<Option<f64>>],
    ) -> Result<()> {
        let existing_count = attributes.len();
        let is_new = |attributes: &NamedValues, name: &str| {
            attributes[..existing_count].iter().all(|(existing, _)| existing != name)
                && packed_arrays.iter().all(|existing| existing.name != name)
        };
        let mut new_arrays = Vec::new();
        for (position, attribute) in self.stored.iter().enumerate() {
            if !is_new(attributes, attribute.name) {
                continue;
            }
            let decode_value = || match columns.get(position) {
                Some(column) => column[index].decode_value(),
                None => rows[index].get_value(attribute.get_definition()?.id),
            };
            if matches!(attribute.value_type, ValueType::Array(_))
                && let Some(row) = rows.get(index)
                && let Some(array) = context.pack_long_array(row, *attribute)?
            {
                context.count_result_bytes(array.logical_size)?;
                new_arrays.push(array);
            } else if let Some(mut value) = decode_value()? {
                if let Value::Array(elements) = &mut value {
                    elements.shrink_to_fit();
                }
                context.count_result_value(attribute.name, &value)?;
                attributes.push((attribute.name.into(), attribute.widen_value(value)));
            }
        }
        for (&(label, ref computation), values) in self.computed.iter().zip(computed) {
            if !is_new(attributes, label) || highlights.iter().any(|(name, _)| name == label) {
                continue;
            }
            if let Computation::Highlight(attribute_id, highlighter) = computation {
                let text = rows[index].get_value(*attribute_id)?.unwrap_or(Value::Null);
                let fragments = highlighter.find_fragments(context.reader, &text)?;
                context.count_result_overhead(label, &Value::Null)?;
                context
                    .count_result_bytes(fragments.iter().map(Fragment::get_logical_size).sum())?;
                highlights.push((label.clone(), fragments));
            } else if let Some(value) = values[index] {
                context.count_result_overhead(label, &Value::Float(value))?;
                attributes.push((label.clone(), Value::Float(value)));
            }
        }
        packed_arrays.extend(new_arrays);
        Ok(())
    }
}

impl<'a> Computation<'a> {
    async fn read(
        context: Context<'a>,
        computed: &'a ComputedAttribute,
        ranking: &Ranking,
    ) -> Result<Self> {
        match computed {
            ComputedAttribute::Score(score) => Ok(Self::Score(Scorer::read(context, score).await?)),
            ComputedAttribute::Highlight(highlight) => {
                let attribute = context.find_attribute(&highlight.attribute)?;
                let highlighter = Highlighter::new(
                    highlight,
                    &highlight.list_queries(ranking),
                    attribute.get_text_options()?,
                );
                context.reserve_memory(highlighter.estimate_memory()).await?;
                Ok(Self::Highlight(attribute.get_definition()?.id, highlighter))
            }
            ComputedAttribute::VectorDistance(query) => {
                let attribute = context.find_attribute(&query.attribute)?;
                let attribute_id = attribute.get_definition()?.id;
                Ok(Self::Distance(attribute_id, attribute.get_vector_type()?, &query.vector))
            }
        }
    }

    /// Returns the number of each hit, or `None` if it lacks the vector. A highlight has none.
    fn compute_values(&self, hits: &[Hit], rows: &[Row<'_>]) -> Result<Vec<Option<f64>>> {
        match *self {
            Self::Highlight(..) => Ok(Vec::new()),
            Self::Score(ref scorer) => Ok(scorer.score_hits(hits)?.into_iter().map(Some).collect()),
            Self::Distance(attribute_id, vector_type, query) => {
                let mut scorer = ExactScorer::new(vector_type, query);
                let compute_distance = |row: &Row<'_>| {
                    let vector = row.find_vector_bytes(attribute_id)?;
                    vector.map(|vector| scorer.compute_distance(vector)).transpose()
                };
                rows.iter().map(compute_distance).collect()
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
    let batches = match id_source {
        IdSource::Index => vec![hits],
        IdSource::Rows => split_hits(context, hits),
    };
    let mut results = Vec::new();
    for batch in batches {
        results.extend(read_result_batch(context, batch, id_source, has_scores, projectors).await?);
    }
    Ok(results)
}

async fn read_result_batch(
    context: Context<'_>,
    hits: &[Hit],
    id_source: IdSource,
    has_scores: bool,
    projectors: &[Projector<'_>],
) -> Result<Vec<ResultRow>> {
    let (ids, rows, columns) = match id_source {
        IdSource::Index => {
            let columns = projectors.iter().map(|projector| {
                try_join_all(projector.stored.iter().map(|&a| read_stored_values(context, a, hits)))
            });
            let (ids, columns) =
                futures::try_join!(read_ids(context, hits, id_source), try_join_all(columns))?;
            (ids, Vec::new(), columns)
        }
        IdSource::Rows => {
            let rows = read_rows(context, hits).await?;
            rows.iter().for_each(Row::prefetch_attributes);
            (rows.iter().map(Row::get_id).collect::<Result<_>>()?, rows, Vec::new())
        }
    };
    let create_result = |(hit, id): (&Hit, _)| ResultRow {
        id,
        score: has_scores.then_some(hit.score),
        attributes: Vec::new(),
        packed_attributes: None,
        packed_arrays: Vec::new(),
        highlights: Vec::new(),
    };
    let mut results: Vec<_> = hits.iter().zip(ids).map(create_result).collect();
    let computed = projectors.iter().map(|projector| projector.compute_values(hits, &rows));
    let computed: Vec<_> = computed.collect::<Result<_>>()?;
    let packer = LazyLock::new(|| {
        ValuePacker::new(projectors.iter().flat_map(Projector::list_names).collect())
    });
    for (hit_index, result) in results.iter_mut().enumerate() {
        context.reserve_memory(0).await?;
        for (index, (projector, computed)) in projectors.iter().zip(&computed).enumerate() {
            let columns = columns.get(index).map_or(&[][..], Vec::as_slice);
            projector.add_attributes(context, (hit_index, result), &rows, columns, computed)?;
        }
        if context.is_result_large() {
            context.pack_attributes(result, &packer);
        }
        context.count_packed_arrays(result)?;
    }
    Ok(results)
}
