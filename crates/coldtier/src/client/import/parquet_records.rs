//! Assembles nested values from the definition and repetition levels of Parquet columns.
//!
//! The library's row reader truncates INT96 to milliseconds, and nests a two-level list twice.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{ConvertedType, Repetition};
use parquet::schema::types::Type;

use super::parquet_columns::{ColumnCursor, Levels};
use super::parquet_values::ParquetValue;

/// A field of the schema, without the groups that only encode a list or a map.
pub(super) struct Node {
    /// The field is null in an entry with a lower definition level.
    definition_level: i16,
    /// The indexes of its leaf columns.
    pub(super) columns: Range<usize>,
    pub(super) shape: Shape,
}

pub(super) enum Shape {
    Scalar,
    Struct(Vec<(String, Node)>),
    /// An entry with `repetition_level` continues the list. The elements of a map are structs of a
    /// key and a value.
    List {
        element: Box<Node>,
        repetition_level: i16,
        is_map: bool,
    },
}

/// Returns the top-level fields of `schema`.
pub(super) fn build_nodes(schema: &Type) -> Result<Vec<(String, Node)>> {
    build_members(schema, Levels { definition: 0, repetition: 0 }, 0)
}

fn build_members(group: &Type, levels: Levels, first_column: usize) -> Result<Vec<(String, Node)>> {
    let mut next_column = first_column;
    let members = group.get_fields().iter().map(|field| {
        let node = build_field(field, levels, next_column)?;
        next_column = node.columns.end;
        Ok((field.name().to_owned(), node))
    });
    members.collect()
}

/// `levels` are those of the parent of `field`.
fn build_field(field: &Type, levels: Levels, first_column: usize) -> Result<Node> {
    match field.get_basic_info().repetition() {
        Repetition::REQUIRED => build_value(field, levels, first_column),
        Repetition::OPTIONAL => {
            build_value(field, Levels { definition: levels.definition + 1, ..levels }, first_column)
        }
        Repetition::REPEATED => {
            build_list(levels, false, |levels| build_value(field, levels, first_column))
        }
    }
}

/// Builds one value of `field`, whose own repetition is included in `levels`.
fn build_value(field: &Type, levels: Levels, first_column: usize) -> Result<Node> {
    use ConvertedType::{LIST, MAP, MAP_KEY_VALUE};
    if field.is_primitive() {
        let columns = first_column..first_column + 1;
        return Ok(Node { definition_level: levels.definition, columns, shape: Shape::Scalar });
    }
    let annotation = field.get_basic_info().converted_type();
    if !matches!(annotation, LIST | MAP | MAP_KEY_VALUE) {
        return build_struct(field, levels, first_column);
    }
    let repeated = match field.get_fields() {
        [repeated] if is_repeated(repeated) => repeated,
        _ => bail!("{annotation} {:?} has other fields than one that is repeated", field.name()),
    };
    let members = if repeated.is_group() { repeated.get_fields() } else { &[] };
    let is_map = annotation != LIST && members.len() == 2;
    // The rules for backward compatibility in the specification's LogicalTypes.md.
    let has_legacy_name = ["array", &format!("{}_tuple", field.name())].contains(&repeated.name());
    build_list(levels, is_map, |levels| match members {
        _ if is_map => build_struct(repeated, levels, first_column),
        [element] if !is_repeated(element) && !has_legacy_name => {
            build_field(element, levels, first_column)
        }
        _ => build_value(repeated, levels, first_column),
    })
}

fn build_struct(group: &Type, levels: Levels, first_column: usize) -> Result<Node> {
    let members = build_members(group, levels, first_column)?;
    let columns = first_column..members.last().map_or(first_column, |(_, node)| node.columns.end);
    Ok(Node { definition_level: levels.definition, columns, shape: Shape::Struct(members) })
}

fn build_list(
    levels: Levels,
    is_map: bool,
    build_element: impl FnOnce(Levels) -> Result<Node>,
) -> Result<Node> {
    let Levels { definition, repetition } = levels;
    let element = build_element(Levels { definition: definition + 1, repetition: repetition + 1 })?;
    let columns = element.columns.clone();
    let shape = Shape::List { element: element.into(), repetition_level: repetition + 1, is_map };
    Ok(Node { definition_level: definition, columns, shape })
}

fn is_repeated(field: &Type) -> bool {
    field.get_basic_info().repetition() == Repetition::REPEATED
}

impl Node {
    /// Reads the next value. `cursors` are those of `self.columns`.
    pub(super) fn read_value(&self, cursors: &mut [Box<dyn ColumnCursor>]) -> Result<ParquetValue> {
        let level = match (&self.shape, cursors.first_mut()) {
            (_, None) => return Ok(ParquetValue::Null),
            (Shape::Scalar, Some(cursor)) => return cursor.take_value(),
            (_, Some(cursor)) => {
                cursor.peek_levels()?.context("the file is damaged: a column ends")?.definition
            }
        };
        match &self.shape {
            Shape::Struct(members) if level >= self.definition_level => {
                let members = members.iter().map(|(name, node)| {
                    let offset = node.columns.start - self.columns.start;
                    let cursors = &mut cursors[offset..][..node.columns.len()];
                    Ok((name.clone(), node.read_value(cursors)?))
                });
                Ok(ParquetValue::Struct(members.collect::<Result<_>>()?))
            }
            Shape::List { element, repetition_level, is_map } if level >= self.definition_level => {
                let mut elements = Vec::new();
                if level == self.definition_level {
                    skip_entry(cursors)?;
                } else {
                    elements.push(element.read_value(cursors)?);
                    while cursors[0]
                        .peek_levels()?
                        .is_some_and(|x| x.repetition == *repetition_level)
                    {
                        elements.push(element.read_value(cursors)?);
                    }
                }
                Ok(if *is_map { ParquetValue::Map(elements) } else { ParquetValue::List(elements) })
            }
            _ => skip_entry(cursors).map(|()| ParquetValue::Null),
        }
    }
}

/// Consumes the one entry that each column has for a null or an empty list.
fn skip_entry(cursors: &mut [Box<dyn ColumnCursor>]) -> Result<()> {
    for cursor in cursors {
        let is_null = matches!(cursor.take_value()?, ParquetValue::Null);
        ensure!(is_null, "the file is damaged: the levels of its columns differ");
    }
    Ok(())
}
