//! The part of the first pass that needs no other row, and therefore runs on all cores.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, ensure};
use coldtier_index::model::limits::{DIMENSION_COUNT_MAX, DOCUMENT_BYTES_MAX, VALUE_BYTES_MAX};
use coldtier_index::model::{DeclaredType, ScalarType};

use super::mapping::{ID_ATTRIBUTE, convert_attribute};
use super::numbers::NumberForm;
use super::row::{Cell, SourceRow};
use super::value_check::{check_id, check_value};
use super::value_kinds::KindSet;
use super::vector_detection::{ParsedVector, parse_undeclared_vector, proves_vector_column};
use super::vectors::VectorType;

/// A list of one-digit numbers has 8 bytes in a document for 2 bytes of JSON.
const DOCUMENT_BYTES_PER_JSON_BYTE_MAX: usize = 4;

/// What the command line, the file and the namespace say about the columns.
pub(super) struct Declarations {
    pub(super) id_column: String,
    /// The names of `--vector-column`.
    pub(super) vector_columns: Vec<String>,
    /// The type of each attribute that has one.
    pub(super) types: BTreeMap<String, String>,
    /// The types that `--schema` gives, which also convert between numbers and strings.
    pub(super) explicit_types: BTreeMap<String, String>,
    /// The types that each write declares, so that no value widens them.
    pub(super) fixed_types: BTreeMap<String, String>,
    pub(super) allows_missing_vectors: bool,
    pub(super) row_noun: &'static str,
}

pub(super) struct CheckedRow {
    pub(super) row: SourceRow,
    /// For each cell, its elements if it is a vector, and its kinds if it may be none.
    pub(super) cells: Vec<(ParsedVector, KindSet)>,
    /// The attributes whose integer type must widen, each with the error if it cannot.
    pub(super) widenings: Vec<(String, anyhow::Error)>,
    /// Why a node would refuse the row.
    pub(super) refusal: Option<anyhow::Error>,
}

impl Declarations {
    pub(super) fn get_attribute_name<'a>(&self, column_name: &'a str) -> &'a str {
        if column_name == self.id_column { ID_ATTRIBUTE } else { column_name }
    }

    pub(super) fn get_number_form(&self, name: &str) -> Option<NumberForm> {
        NumberForm::select_for_type(self.explicit_types.get(name)?)
    }

    pub(super) fn check_row(&self, row: SourceRow) -> Result<CheckedRow> {
        let cells = row.cells.iter().map(|(name, cell)| self.classify_cell(name, cell));
        let cells = cells.collect::<Result<Vec<_>>>()?;
        let mut widenings = Vec::new();
        let refusal = self.check_values(&row, &cells, &mut widenings).err();
        Ok(CheckedRow { row, cells, widenings, refusal })
    }

    /// Reads `cell` as the declared vector type of its column, or as any vector if there is no type.
    fn classify_cell(&self, column_name: &str, cell: &Cell) -> Result<(ParsedVector, KindSet)> {
        let name = self.get_attribute_name(column_name);
        Ok(match self.types.get(name).map(|type_name| VectorType::parse_name(type_name)) {
            _ if cell.is_null() => (None, KindSet::default()),
            Some(Some(vector_type)) => (Some(vector_type.read_vector(cell)), KindSet::default()),
            Some(None) => (None, KindSet::classify_cell(cell)?),
            None => {
                let vector = parse_undeclared_vector(name, cell);
                let is_requested = self.vector_columns.iter().any(|requested| requested == name);
                match proves_vector_column(name, is_requested, &vector) {
                    true => (vector, KindSet::default()),
                    false => (vector, KindSet::classify_cell(cell)?),
                }
            }
        })
    }

    fn check_values(
        &self,
        row: &SourceRow,
        cells: &[(ParsedVector, KindSet)],
        widenings: &mut Vec<(String, anyhow::Error)>,
    ) -> Result<()> {
        let is_small =
            row.estimate_json_bytes() * DOCUMENT_BYTES_PER_JSON_BYTE_MAX <= VALUE_BYTES_MAX;
        let (mut names, mut document_bytes) = (HashSet::with_capacity(cells.len()), 0);
        for ((column_name, cell), (vector, _)) in row.cells.iter().zip(cells) {
            ensure!(names.insert(column_name), "column {column_name:?} occurs twice");
            let name = self.get_attribute_name(column_name);
            let type_name = self.fixed_types.get(name).or(self.types.get(name));
            let value_type = type_name.and_then(|type_name| DeclaredType::parse_name(type_name));
            let is_vector = match (value_type, vector) {
                (None, Some(Ok(elements))) => elements.len() <= DIMENSION_COUNT_MAX,
                _ => matches!(value_type, Some(DeclaredType::Vector(..))),
            };
            let needs_check =
                name == ID_ATTRIBUTE || !is_vector && (value_type.is_some() || !is_small);
            if cell.is_null() || !needs_check {
                continue;
            }
            let describe_column = || format!("column {column_name:?}");
            let is_text = value_type == Some(DeclaredType::Scalar(ScalarType::String));
            let json = cell.to_json()?;
            let json = convert_attribute(&json, is_text, self.get_number_form(name))?;
            if name == ID_ATTRIBUTE {
                check_id(&json, value_type).with_context(describe_column)?;
                continue;
            }
            document_bytes += match check_value(&json, value_type).with_context(describe_column) {
                Ok(size) => size,
                Err(error) if self.fixed_types.contains_key(name) => return Err(error),
                Err(error) => {
                    let mut wider_types = value_type.into_iter().flat_map(list_wider_types);
                    let size = wider_types.find_map(|wider| check_value(&json, Some(wider)).ok());
                    let Some(size) = size else { return Err(error) };
                    widenings.push((name.to_owned(), error));
                    size
                }
            };
        }
        ensure!(
            document_bytes <= DOCUMENT_BYTES_MAX,
            "the document's size in bytes is {document_bytes}, expected at most {DOCUMENT_BYTES_MAX}"
        );
        Ok(())
    }
}

/// Returns the types that an attribute of `value_type` can take, if that type was inferred.
fn list_wider_types(value_type: DeclaredType) -> Vec<DeclaredType> {
    use DeclaredType::{Array, Scalar};
    use ScalarType::{Float, Int, Uint};
    match value_type {
        Scalar(Int | Uint) => vec![Scalar(Uint), Scalar(Float)],
        Array(Int | Uint) => vec![Array(Uint), Array(Float)],
        _ => Vec::new(),
    }
}
