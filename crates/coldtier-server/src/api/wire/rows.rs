//! The documents of a write, by row and by column.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use coldtier_index::model::limits::{ATTRIBUTE_COUNT_MAX, NAME_BYTES_MAX};
use coldtier_index::model::{
    ID_ATTRIBUTE, NamedValues, UntypedRow, VECTOR_ATTRIBUTE, Value, Vector, quote_text,
};
use serde::de::{Deserialize, Deserializer, Error as _, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::json::{Json, List, parse_nested_json, push_counted};
use super::vector::{VectorField, decode_vector_text};
use crate::api::error::{ApiError, Result};

pub(super) type Row = Attributes<VectorField, Json>;
pub(super) type Columns = Attributes<VectorColumn, List<Json>>;

/// A JSON object whose member `vector` has type `V`, and whose other members have type `T`.
pub(super) struct Attributes<V, T> {
    pub(super) vector: Option<V>,
    pub(super) others: Vec<(String, T)>,
}

impl<'de, V: Deserialize<'de>, T: Deserialize<'de>> Deserialize<'de> for Attributes<V, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(AttributesVisitor(PhantomData))
    }
}

struct AttributesVisitor<V, T>(PhantomData<(V, T)>);

impl<'de, V: Deserialize<'de>, T: Deserialize<'de>> Visitor<'de> for AttributesVisitor<V, T> {
    type Value = Attributes<V, T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut attributes = Attributes { vector: None, others: Vec::new() };
        while let Some(name) = map.next_key::<String>()? {
            if name != VECTOR_ATTRIBUTE {
                push_counted(&mut attributes.others, (name, map.next_value()?))?;
            } else if attributes.vector.replace(map.next_value()?).is_some() {
                return Err(A::Error::duplicate_field(VECTOR_ATTRIBUTE));
            }
        }
        Ok(attributes)
    }
}

/// The vectors of all rows.
pub(super) enum VectorColumn {
    Concatenated(Vec<f32>),
    ByRow(Vec<VectorField>),
}

impl<'de> Deserialize<'de> for VectorColumn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        if let Some(elements) = decode_vector_text(text) {
            return Ok(Self::Concatenated(elements));
        }
        parse_nested_json(text).map(|List(vectors)| Self::ByRow(vectors))
    }
}

impl VectorColumn {
    fn split_by_row(self, row_count: usize) -> Result<Vec<Json>> {
        let elements = match self {
            Self::ByRow(vectors) => return Ok(vectors.into_iter().map(|field| field.0).collect()),
            Self::Concatenated(elements) => elements,
        };
        let vectors = elements.chunks(count_vector_dimensions(elements.len(), row_count)?);
        Ok(vectors
            .map(|vector| Json::Scalar(Value::Vector(Vector::F32(vector.to_vec()))))
            .collect())
    }
}

/// Divides the `element_count` elements of concatenated vectors among `row_count` rows.
pub(super) fn count_vector_dimensions(element_count: usize, row_count: usize) -> Result<usize> {
    if element_count == 0 || !element_count.is_multiple_of(row_count) {
        return Err(ApiError::reject_value(format_args!(
            "vector has {element_count} elements, expected a multiple of the {row_count} ids"
        )));
    }
    Ok(element_count / row_count)
}

/// Returns the documents of the fields `<operation>_rows` and `<operation>_columns`.
pub(super) fn parse_rows(
    operation: &str,
    rows: Option<List<Row>>,
    columns: Option<Columns>,
) -> Result<Vec<UntypedRow>> {
    let mut parsed = (columns.map_or(Ok(Vec::new()), transpose_columns))
        .map_err(|error| error.add_context(format_args!("{operation}_columns")))?;
    for (index, row) in rows.into_iter().flat_map(|rows| rows.0).enumerate() {
        let add_context =
            |error: ApiError| error.add_context(format_args!("{operation}_rows[{index}]"));
        parsed.push(parse_row(row).map_err(add_context)?);
    }
    Ok(parsed)
}

pub(super) fn parse_row(mut row: Row) -> Result<UntypedRow> {
    let id = remove_id(&mut row.others)?.into_value().map_err(|error| error.add_context("id"))?;
    row.others.extend(row.vector.map(|vector| (VECTOR_ATTRIBUTE.to_owned(), vector.0)));
    let attributes = row.others.into_iter().map(|(name, value)| parse_value(name.into(), value));
    Ok(UntypedRow { id, attributes: attributes.collect::<Result<_>>()? })
}

pub(super) fn remove_id<T>(members: &mut Vec<(String, T)>) -> Result<T> {
    match members.iter().position(|(name, _)| name == ID_ATTRIBUTE) {
        Some(index) => Ok(members.swap_remove(index).1),
        None => Err(ApiError::reject_shape("missing field `id`")),
    }
}

pub(super) fn parse_values(members: Vec<(String, Json)>) -> Result<NamedValues> {
    members.into_iter().map(|(name, value)| parse_value(name, value)).collect()
}

pub(super) fn parse_value<N: AsRef<str>>(name: N, value: Json) -> Result<(N, Value)> {
    match value.into_value() {
        Ok(value) => Ok((name, value)),
        Err(error) => {
            Err(error.add_context(format_args!("attribute {}", quote_text(name.as_ref()))))
        }
    }
}

fn transpose_columns(mut columns: Columns) -> Result<Vec<UntypedRow>> {
    let List(ids) = remove_id(&mut columns.others)?;
    let row_count = ids.len();
    if let Some(vectors) = columns.vector {
        columns.others.push((VECTOR_ATTRIBUTE.to_owned(), List(vectors.split_by_row(row_count)?)));
    }
    let lengths = columns.others.iter().map(|(name, List(values))| (name.as_str(), values.len()));
    check_columns(&Vec::from_iter(lengths), row_count)?;
    let rows = ids.into_iter().map(|id| {
        let id = id.into_value().map_err(|error| error.add_context("id"))?;
        Ok(UntypedRow { id, attributes: Vec::with_capacity(columns.others.len()) })
    });
    let mut rows: Vec<UntypedRow> = rows.collect::<Result<_>>()?;
    for (name, List(values)) in columns.others {
        let name = Arc::<str>::from(name);
        for (row, value) in rows.iter_mut().zip(values) {
            row.attributes.push(parse_value(name.clone(), value)?);
        }
    }
    Ok(rows)
}

/// Checks the name and the length of each column.
pub(super) fn check_columns(columns: &[(&str, usize)], row_count: usize) -> Result<()> {
    let reject = |message| Err(ApiError::reject_value(message));
    if columns.len() > ATTRIBUTE_COUNT_MAX {
        let count = columns.len();
        return reject(format!(
            "there are {count} columns, expected at most {ATTRIBUTE_COUNT_MAX}"
        ));
    }
    for &(name, count) in columns {
        if name.len() > NAME_BYTES_MAX {
            return reject(format!("the name {} exceeds {NAME_BYTES_MAX} bytes", quote_text(name)));
        }
        if count != row_count {
            return reject(format!("column {name:?} has {count} values, expected {row_count}"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::wire::parse_json;

    #[test]
    fn rows_share_the_name_of_their_column() {
        let columns = parse_json(br#"{"id": [1, 2], "name": [3, 4]}"#).unwrap();
        let rows = transpose_columns(columns).unwrap();
        assert_eq!(rows[0].attributes[0].0.as_ptr(), rows[1].attributes[0].0.as_ptr());
    }
}
