//! The last phase: converts the hits of a page to result rows.

mod glob_core;
mod highlight;
mod lines;
mod stored_values;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use self::highlight::Highlighter;
use self::lines::LineFinder;
use self::stored_values::{StoredValue, are_fields_cheaper, read_stored_values};
use crate::model::{
    AttributeId, ComputedAttribute, Fragment, NamedValues, Projection, Result, RowQuery, Schema,
    Value, ValueType, VectorType,
};
use crate::plan::try_join_all;
use crate::query::ResultRow;
use crate::query::context::{AttributeRef, Context};
use crate::query::hits::{Hit, IdSource, read_ids, read_rows, split_hits};
use crate::query::packed_values::ValuePacker;
use crate::query::rank::is_vector_ranking;
use crate::query::score::Scorer;
use crate::segment::Row;
use crate::vector::ExactScorer;

/// The rows of a page that one unit has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchedRows {
    /// The rows, without their scores.
    pub rows: Vec<ResultRow>,
    /// What their values count against the size limit of a result.
    pub value_bytes: usize,
}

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
    Lines(AttributeId, Box<LineFinder<'a>>),
}

impl<'a> Projector<'a> {
    /// `scorers` has an element for each computed score of `query`.
    pub(super) async fn new(
        context: Context<'a>,
        query: &'a RowQuery,
        scorers: Vec<Scorer<'a>>,
    ) -> Result<Self> {
        let (mut scorers, mut computed) = (scorers.into_iter(), Vec::new());
        for (label, attribute) in &query.computed_attributes {
            let computation = match attribute {
                ComputedAttribute::Score(_) => {
                    Computation::Score(scorers.next().expect("each score has a scorer"))
                }
                ComputedAttribute::Highlight(highlight) if !highlight.patterns.is_empty() => {
                    let attribute = context.find_attribute(&highlight.attribute)?;
                    let compile = |permit: &_| LineFinder::new(highlight, permit);
                    let finder = context.reader.run_parser(compile).await?;
                    context.reserve_memory(finder.estimate_memory()).await?;
                    Computation::Lines(attribute.get_definition()?.id, Box::new(finder))
                }
                ComputedAttribute::Highlight(highlight) => {
                    let attribute = context.find_attribute(&highlight.attribute)?;
                    let queries = highlight.list_queries(&query.ranking);
                    let highlighter =
                        Highlighter::new(highlight, &queries, attribute.get_text_options()?);
                    context.reserve_memory(highlighter.estimate_memory()).await?;
                    Computation::Highlight(attribute.get_definition()?.id, highlighter)
                }
                ComputedAttribute::VectorDistance(query) => {
                    let attribute = context.find_attribute(&query.attribute)?;
                    let attribute_id = attribute.get_definition()?.id;
                    Computation::Distance(attribute_id, attribute.get_vector_type()?, &query.vector)
                }
            };
            computed.push((label, computation));
        }
        Ok(Self {
            stored: select_attributes(&context.snapshot.schema, &query.projection),
            computed,
        })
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
            let read_text = |id: &AttributeId| {
                Result::<_>::Ok(rows[index].get_value(*id)?.unwrap_or(Value::Null))
            };
            let fragments = match computation {
                Computation::Highlight(id, finder) => {
                    Some(finder.find_fragments(context.reader, &read_text(id)?)?)
                }
                Computation::Lines(id, finder) => {
                    Some(finder.find_fragments(context.reader, &read_text(id)?)?)
                }
                _ => None,
            };
            if let Some(fragments) = fragments {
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

impl Computation<'_> {
    /// Returns the number of each hit, or `None` if it lacks the vector. A highlight has none.
    fn compute_values(&self, hits: &[Hit], rows: &[Row<'_>]) -> Result<Vec<Option<f64>>> {
        match *self {
            Self::Highlight(..) | Self::Lines(..) => Ok(Vec::new()),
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
    projectors: &[Projector<'_>],
) -> Result<FetchedRows> {
    let batches = match id_source {
        IdSource::Index => vec![hits],
        IdSource::Rows => split_hits(context, hits),
    };
    let mut fetched = FetchedRows { rows: Vec::with_capacity(hits.len()), value_bytes: 0 };
    for batch in batches {
        read_result_batch(context, batch, id_source, projectors, &mut fetched).await?;
    }
    Ok(fetched)
}

async fn read_result_batch(
    context: Context<'_>,
    hits: &[Hit],
    id_source: IdSource,
    projectors: &[Projector<'_>],
    fetched: &mut FetchedRows,
) -> Result<()> {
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
    let create_result = |id| ResultRow {
        id,
        score: None,
        attributes: Vec::new(),
        packed_attributes: None,
        packed_arrays: Vec::new(),
        highlights: Vec::new(),
    };
    let computed = projectors.iter().map(|projector| projector.compute_values(hits, &rows));
    let computed: Vec<_> = computed.collect::<Result<_>>()?;
    let packer = LazyLock::new(|| {
        ValuePacker::new(projectors.iter().flat_map(Projector::list_names).collect())
    });
    for (hit_index, id) in ids.into_iter().enumerate() {
        context.reserve_memory(0).await?;
        let (mut result, previous_bytes) = (create_result(id), context.memory.get_result_bytes());
        for (index, (projector, computed)) in projectors.iter().zip(&computed).enumerate() {
            let columns = columns.get(index).map_or(&[][..], Vec::as_slice);
            projector.add_attributes(
                context,
                (hit_index, &mut result),
                &rows,
                columns,
                computed,
            )?;
        }
        if context.is_result_large() {
            context.pack_attributes(&mut result, &packer);
        }
        context.count_packed_arrays(&result)?;
        fetched.value_bytes += context.memory.get_result_bytes() - previous_bytes;
        fetched.rows.push(result);
    }
    Ok(())
}
