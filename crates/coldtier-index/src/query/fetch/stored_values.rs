//! The attributes of many hits, from value fields where those are smaller than the hits' rows.

use std::sync::Arc;

use crate::model::{AttributeId, Result, ScalarType, Value};
use crate::plan::Reader;
use crate::query::context::{AttributeRef, Context};
use crate::query::hits::{Hit, read_by_segment};
use crate::segment::{Dictionary, Field, Row, Segment, decode_key, get_lossless_key_type};

/// A shorter page always reads its rows.
const HIT_COUNT_MIN: usize = 64;

/// Bounds the memory of the [`StoredValue`]s of a page.
const ATTRIBUTE_COUNT_MAX: usize = 16;

/// Fields are read whole, so beyond this total size the rows are read instead, in batches.
const FIELDS_SIZE_MAX: u64 = 96 << 20;

/// The location of a value. Many hits may share a large one, so each is decoded only when the
/// response has room for it.
pub(super) enum StoredValue<'a> {
    Row(Row<'a>, AttributeId),
    Key(Arc<Dictionary>, ScalarType, Option<u32>),
}

impl StoredValue<'_> {
    pub(super) fn decode_value(&self) -> Result<Option<Value>> {
        match self {
            Self::Row(row, attribute_id) => row.get_value(*attribute_id),
            Self::Key(dictionary, scalar_type, rank) => {
                rank.map(|rank| decode_key(*scalar_type, &dictionary.get_key(rank)?)).transpose()
            }
        }
    }
}

/// Reports whether fields are the cheaper source of the ids and `attributes` of `hit_count` hits.
pub(super) fn are_fields_cheaper<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    hit_count: usize,
) -> bool {
    let is_cheaper = |segment: &'a Segment| {
        let get_size =
            |&attribute| Some(open_field(attribute, segment, context.reader)?.0.get_size());
        let size: Option<u64> = attributes.iter().map(get_size).sum();
        let id_size = segment.open_id_field(context.reader).get_size();
        size.is_some_and(|size| id_size + size <= segment.estimate_row_cost(hit_count))
    };
    let fields = context.iter_segments().flat_map(|segment| {
        attributes
            .iter()
            .filter_map(move |&attribute| open_field(attribute, segment, context.reader))
    });
    hit_count >= HIT_COUNT_MIN
        && attributes.len() <= ATTRIBUTE_COUNT_MAX
        && fields.map(|(field, _)| field.get_size()).sum::<u64>() <= FIELDS_SIZE_MAX
        && context.iter_segments().max_by_key(|s| s.get_row_count()).is_some_and(is_cheaper)
}

/// Locates `attribute` for each hit, in at most one round.
pub(super) async fn read_stored_values<'a>(
    context: Context<'a>,
    attribute: AttributeRef<'a>,
    hits: &[Hit],
) -> Result<Vec<StoredValue<'a>>> {
    let attribute_id = attribute.get_definition()?.id;
    read_by_segment(context, hits, |segment, ordinals| async move {
        let field = open_field(attribute, segment, context.reader)
            .filter(|(field, _)| field.get_size() <= segment.estimate_row_cost(ordinals.len()));
        let Some((field, scalar_type)) = field else {
            let rows = segment.read_rows(context.reader, &ordinals).await?;
            return Ok(rows.into_iter().map(|row| StoredValue::Row(row, attribute_id)).collect());
        };
        let column = field.get_column();
        let (dictionary, ranks) = futures::try_join!(field.read_dictionary(), column.read_all())?;
        let dictionary = Arc::new(dictionary);
        let locate_key =
            |ordinal| StoredValue::Key(dictionary.clone(), scalar_type, ranks.get(ordinal));
        Ok(ordinals.into_iter().map(locate_key).collect())
    })
    .await
}

/// Returns the field from which the values of `attribute` can be restored, and their type.
fn open_field<'a>(
    attribute: AttributeRef<'a>,
    segment: &'a Segment,
    reader: &'a Reader,
) -> Option<(Field<'a>, ScalarType)> {
    let scalar_type = get_lossless_key_type(attribute.value_type)
        .filter(|_| attribute.get_key_conversion(segment).is_none())?;
    Some((attribute.open_value_field(segment, reader).ok()?, scalar_type))
}
