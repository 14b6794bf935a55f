//! The first pass over a file. It checks every row, and chooses the types that a node cannot infer.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use coldtier_server::api::BODY_BYTES_MAX;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::mapping::{Conversion, ID_ATTRIBUTE, RowMapping};
use super::numbers::NumberForm;
use super::parallel::convert_rows;
use super::row::{Cell, ListShape, Rows, SourceRow, classify_list};
use super::value_kinds::ValueKinds;
use super::vector_detection::{ParsedVector, VectorEvidence, parse_undeclared_vector};
use super::vectors::VectorType;
use crate::client::print_notice;

/// Bounds the memory of a scan. A namespace has fewer attributes.
const COLUMN_COUNT_MAX: usize = 5000;
/// A node parses 256 MiB of JSON values for one write, at 32 bytes for each array element.
const WRITE_ELEMENT_COUNT_MAX: usize = 8_000_000;
/// The remainder of a body is for the schema.
const WRITE_ROW_BYTES_MAX: usize = BODY_BYTES_MAX - (1 << 20);

/// What the command line, the file and the namespace say about the columns.
pub(super) struct Declarations {
    pub(super) id_column: String,
    /// The names of `--vector-column`.
    pub(super) vector_columns: Vec<String>,
    /// The type of each attribute that has one.
    pub(super) types: BTreeMap<String, String>,
    /// The types that `--schema` gives, which also convert between numbers and strings.
    pub(super) explicit_types: BTreeMap<String, String>,
    pub(super) allows_missing_vectors: bool,
    pub(super) row_noun: &'static str,
}

impl Declarations {
    /// Reads `cell` as the declared vector type of its column, or as any vector if there is no type.
    fn parse_vector(&self, column_name: &str, cell: &Cell) -> ParsedVector {
        let name = if column_name == self.id_column { ID_ATTRIBUTE } else { column_name };
        match self.types.get(name) {
            _ if cell.is_null() => None,
            Some(type_name) => Some(VectorType::parse_name(type_name)?.read_vector(cell)),
            None => parse_undeclared_vector(name, cell),
        }
    }
}

/// What the second pass needs from the first.
pub(super) struct ImportPlan {
    pub(super) mapping: RowMapping,
    /// Settings for the schema of each write.
    pub(super) attributes: BTreeMap<String, Value>,
    pub(super) row_count: u64,
    /// The number of the first row that exceeds the limits of one write.
    pub(super) oversized_row_number: Option<u64>,
}

struct Column {
    /// The values that are not null.
    value_count: u64,
    vector_type: Option<VectorType>,
    kinds: ValueKinds,
    /// `None` if the column has a declared type, or holds the ids.
    evidence: Option<VectorEvidence>,
}

pub(super) fn scan_rows(rows: Rows, declarations: &Declarations) -> Result<ImportPlan> {
    let mut scan = Scan { declarations, columns: BTreeMap::new(), row_count: 0 };
    let mut oversized_row_number = None;
    let parse_row = |row: SourceRow| {
        let vectors = row.cells.iter().map(|(name, cell)| declarations.parse_vector(name, cell));
        Ok((vectors.collect(), row))
    };
    for row in convert_rows(rows, parse_row) {
        let (vectors, row) = row?;
        scan.add_row(&row, vectors)
            .with_context(|| format!("{} {}", declarations.row_noun, row.number))?;
        oversized_row_number = oversized_row_number.or(is_oversized(&row).then_some(row.number));
    }
    Ok(ImportPlan { oversized_row_number, ..scan.create_plan()? })
}

struct Scan<'a> {
    declarations: &'a Declarations,
    /// By attribute name.
    columns: BTreeMap<String, Column>,
    row_count: u64,
}

impl Scan<'_> {
    fn add_row(&mut self, row: &SourceRow, vectors: Vec<ParsedVector>) -> Result<()> {
        let id_column = &self.declarations.id_column;
        ensure!(
            row.cells.iter().any(|(name, cell)| name == id_column && !cell.is_null()),
            "column {id_column:?} is absent or null; --id-column names the column of ids"
        );
        for ((name, cell), vector) in row.cells.iter().zip(vectors) {
            self.add_cell(row.number, name, cell, vector)
                .with_context(|| format!("column {name:?}"))?;
        }
        self.row_count += 1;
        Ok(())
    }

    fn add_cell(
        &mut self,
        number: u64,
        name: &str,
        cell: &Cell,
        vector: ParsedVector,
    ) -> Result<()> {
        let Declarations { id_column, vector_columns, types, .. } = self.declarations;
        let is_id = name == id_column;
        ensure!(
            is_id || name != ID_ATTRIBUTE,
            "it conflicts with --id-column; add --skip-column id"
        );
        if cell.is_null() {
            return Ok(());
        }
        let name = if is_id { ID_ATTRIBUTE } else { name };
        if !self.columns.contains_key(name) {
            ensure!(
                self.columns.len() < COLUMN_COUNT_MAX,
                "the file has over {COLUMN_COUNT_MAX} columns; add --skip-column for an object \
                 whose keys vary"
            );
            let is_requested = vector_columns.iter().any(|requested| requested == name);
            let column = Column {
                value_count: 0,
                vector_type: types.get(name).and_then(|name| VectorType::parse_name(name)),
                kinds: ValueKinds::default(),
                evidence: (!is_id && !types.contains_key(name))
                    .then(|| VectorEvidence::new(name, is_requested)),
            };
            self.columns.insert(name.to_owned(), column);
        }
        let column = self.columns.get_mut(name).expect("it was inserted");
        column.value_count += 1;
        if column.vector_type.is_some() {
            return vector.transpose().map(drop);
        }
        if let Some(evidence) = &mut column.evidence {
            evidence.add_value(number, cell, vector);
            if evidence.is_certain() {
                return Ok(());
            }
        }
        column.kinds.add_value(number, cell)
    }

    fn create_plan(&self) -> Result<ImportPlan> {
        let Declarations { id_column, types, explicit_types, row_noun, .. } = self.declarations;
        let (mut conversions, mut attributes) = (BTreeMap::new(), BTreeMap::new());
        for (name, type_name) in types {
            let vector_type = VectorType::parse_name(type_name);
            conversions
                .extend(vector_type.map(|vector| (name.clone(), Conversion::Vector(vector))));
        }
        for (name, column) in self.columns.iter().filter(|(_, column)| column.vector_type.is_none())
        {
            if let Some(evidence) =
                column.evidence.as_ref().filter(|_| !self.is_sparse_vector(name))
                && let Some(vector_type) = evidence.detect_type(name, row_noun)?
            {
                if !evidence.is_conventional() {
                    print_notice(format_args!(
                        "Column {name:?} is imported as {vector_type}; --schema can declare another type."
                    ));
                }
                attributes
                    .insert(name.clone(), json!({"type": vector_type.to_string(), "ann": true}));
                conversions.insert(name.clone(), Conversion::Vector(vector_type));
                continue;
            }
            let declared_type = types.get(name).map(String::as_str);
            let number_form =
                explicit_types.get(name).and_then(|name| NumberForm::select_for_type(name));
            let quotes_numbers = number_form == Some(NumberForm::Quoted);
            let column_name = if name == ID_ATTRIBUTE { id_column } else { name };
            column.kinds.check_values(column_name, declared_type, quotes_numbers, row_noun)?;
            if let (None, Some(type_name)) = (declared_type, column.kinds.infer_required_type()) {
                attributes.insert(name.clone(), json!({"type": type_name, "inferred": true}));
            }
            if declared_type.is_none() && column.kinds.has_only_quoted_numbers() {
                print_notice(format_args!(
                    "Column {column_name:?} has numbers in quotes, which are imported as strings; \
                     --schema can declare a numeric type."
                ));
            }
            let is_text = declared_type == Some("string") || column.kinds.has_object_list();
            conversions.insert(name.clone(), Conversion::Attribute { is_text, number_form });
        }
        self.check_vector_columns(&conversions)?;
        let mapping = RowMapping { id_column: id_column.clone(), conversions };
        Ok(ImportPlan {
            mapping,
            attributes,
            row_count: self.row_count,
            oversized_row_number: None,
        })
    }

    /// Reports whether `name` is a field of an object with `indices`, such as its `values`.
    fn is_sparse_vector(&self, name: &str) -> bool {
        let has_indices = |(object, _)| self.columns.contains_key(&format!("{object}.indices"));
        name.rsplit_once('.').is_some_and(has_indices)
            && !self.declarations.vector_columns.iter().any(|requested| requested == name)
    }

    fn check_vector_columns(&self, conversions: &BTreeMap<String, Conversion>) -> Result<()> {
        let vectors = conversions.iter().filter(|(_, kind)| matches!(kind, Conversion::Vector(_)));
        let names = Vec::from_iter(vectors.map(|(name, _)| name));
        for name in &self.declarations.vector_columns {
            ensure!(
                names.contains(&name),
                "--vector-column {name:?} has another declared type, or no value in the file"
            );
        }
        let columns = names.iter().filter_map(|name| self.columns.get(*name));
        let missing_count = self.row_count.saturating_sub(columns.map(|c| c.value_count).sum());
        ensure!(
            missing_count == 0 || names.is_empty() || self.declarations.allows_missing_vectors,
            "{missing_count} of {} rows have no vector in the columns {names:?}; add \
             --allow-missing-vectors",
            self.row_count
        );
        Ok(())
    }
}

/// Reports whether `row` may exceed the limits of one write, as a row can that patches have grown.
fn is_oversized(row: &SourceRow) -> bool {
    let cells = || row.cells.iter().map(|(_, cell)| cell);
    let count_elements = |cell: &Cell| match cell {
        Cell::Floats(elements, _) => elements.len(),
        Cell::Json(json) | Cell::Decimals(json)
            if classify_list(json) == Some(ListShape::Other) =>
        {
            serde_json::from_str::<Vec<IgnoredAny>>(json).map_or(0, |elements| elements.len())
        }
        _ => 0,
    };
    let byte_count = row.estimate_json_bytes();
    byte_count > WRITE_ROW_BYTES_MAX
        || byte_count > WRITE_ELEMENT_COUNT_MAX
            && cells().map(count_elements).sum::<usize>() > WRITE_ELEMENT_COUNT_MAX
}
