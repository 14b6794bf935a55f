//! The first pass over a file. It checks every row, and chooses the types that a node cannot infer.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, anyhow, ensure};
use coldtier_index::model::bind::check_name;
use coldtier_index::model::limits::ATTRIBUTE_COUNT_MAX;
use coldtier_server::api::BODY_BYTES_MAX;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::mapping::{Conversion, ID_ATTRIBUTE, RowMapping};
use super::parallel::convert_rows;
use super::row::{Cell, ColumnType, ListShape, Rows, SourceRow, classify_list};
use super::row_check::{CheckedRow, Declarations};
use super::value_kinds::{KindSet, ValueKinds};
use super::vector_detection::{ParsedVector, VectorEvidence, has_vector_name};
use super::vectors::VectorType;
use crate::client::print_notice;

/// Bounds the memory of a scan. A namespace has fewer attributes.
const COLUMN_COUNT_MAX: usize = 5000;
/// A node parses 256 MiB of JSON values for one write, at 32 bytes for each array element.
const WRITE_ELEMENT_COUNT_MAX: usize = 8_000_000;
/// The remainder of a body is for the schema.
const WRITE_ROW_BYTES_MAX: usize = BODY_BYTES_MAX - (1 << 20);

/// What the second pass needs from the first.
pub(super) struct ImportPlan {
    pub(super) mapping: RowMapping,
    /// Settings for the schema of each write.
    pub(super) attributes: BTreeMap<String, Value>,
    pub(super) row_count: u64,
    /// The number of the first row that exceeds the limits of one write.
    pub(super) oversized_row_number: Option<u64>,
    /// The attributes whose integer type must widen, each with the error if it cannot.
    pub(super) widenings: BTreeMap<String, anyhow::Error>,
}

struct Column {
    /// The number of columns that had a value before this one.
    index: usize,
    vector_type: Option<VectorType>,
    kinds: ValueKinds,
    /// `None` if the column has a declared type, or holds the ids.
    evidence: Option<VectorEvidence>,
}

pub(super) fn scan_rows(
    rows: Rows,
    declarations: &Declarations,
    column_types: &BTreeMap<String, ColumnType>,
) -> Result<ImportPlan> {
    let mut scan = Scan {
        declarations,
        column_types,
        columns: BTreeMap::new(),
        row_counts: HashMap::new(),
        widenings: BTreeMap::new(),
    };
    let (mut oversized_row_number, mut first_refusal) = (None, None);
    for row in convert_rows(rows, |row| declarations.check_row(row)) {
        let CheckedRow { row, cells, widenings, refusal } = row?;
        let locate_row = || format!("{} {}", declarations.row_noun, row.number);
        scan.add_row(&row, cells).with_context(locate_row)?;
        for (name, error) in widenings {
            scan.widenings.entry(name).or_insert_with(|| error.context(locate_row()));
        }
        first_refusal = first_refusal.or_else(|| Some(refusal?.context(locate_row())));
        oversized_row_number = oversized_row_number.or(is_oversized(&row).then_some(row.number));
    }
    // The errors about a whole column come first, since they name a remedy.
    let plan = ImportPlan { oversized_row_number, ..scan.create_plan()? };
    first_refusal.map_or(Ok(plan), Err)
}

struct Scan<'a> {
    declarations: &'a Declarations,
    column_types: &'a BTreeMap<String, ColumnType>,
    /// By attribute name.
    columns: BTreeMap<String, Column>,
    /// By the indexes of the columns in which a row has what may be a vector.
    row_counts: HashMap<Vec<usize>, u64>,
    widenings: BTreeMap<String, anyhow::Error>,
}

impl Scan<'_> {
    fn add_row(&mut self, row: &SourceRow, cells: Vec<(ParsedVector, KindSet)>) -> Result<()> {
        let id_column = &self.declarations.id_column;
        ensure!(
            row.cells.iter().any(|(name, cell)| name == id_column && !cell.is_null()),
            "column {id_column:?} is absent or null; --id-column names the column of ids"
        );
        let mut vector_indexes = Vec::new();
        for ((name, cell), (vector, kinds)) in row.cells.iter().zip(cells) {
            let is_vector = matches!(vector, Some(Ok(_)));
            self.add_cell(row.number, name, cell, vector, kinds)
                .with_context(|| format!("column {name:?}"))?;
            if is_vector {
                vector_indexes.push(self.columns[self.declarations.get_attribute_name(name)].index);
            }
        }
        vector_indexes.sort_unstable();
        *self.row_counts.entry(vector_indexes).or_default() += 1;
        Ok(())
    }

    fn add_cell(
        &mut self,
        number: u64,
        name: &str,
        cell: &Cell,
        vector: ParsedVector,
        kinds: KindSet,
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
                index: self.columns.len(),
                vector_type: types.get(name).and_then(|name| VectorType::parse_name(name)),
                kinds: self.create_kinds(name),
                evidence: (!is_id && !types.contains_key(name))
                    .then(|| VectorEvidence::new(name, is_requested)),
            };
            self.columns.insert(name.to_owned(), column);
        }
        let column = self.columns.get_mut(name).expect("it was inserted");
        if column.vector_type.is_some() {
            return vector.transpose().map(drop);
        }
        if let Some(evidence) = &mut column.evidence {
            evidence.add_value(number, cell, vector);
            if evidence.is_certain() {
                return Ok(());
            }
        }
        column.kinds.add_value(number, cell, kinds)
    }

    fn create_kinds(&self, name: &str) -> ValueKinds {
        let mut kinds = ValueKinds::default();
        if self.get_list_type(name) == Some("string") {
            kinds.mark_object_list();
        }
        kinds
    }

    /// Returns the type that the file gives to the lists of `name`, unless it has a declared one.
    fn get_list_type(&self, name: &str) -> Option<&str> {
        let has_type = self.declarations.types.contains_key(name);
        self.column_types.get(name).filter(|_| !has_type)?.list_type.as_deref()
    }

    fn create_plan(self) -> Result<ImportPlan> {
        let Declarations { id_column, types, row_noun, .. } = self.declarations;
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
            let number_form = self.declarations.get_number_form(name);
            let column_name = if name == ID_ATTRIBUTE { id_column } else { name };
            let stable_type = self.declarations.fixed_types.get(name).map(String::as_str);
            let stable_type =
                stable_type.or(declared_type.filter(|_| !self.widenings.contains_key(name)));
            column.kinds.check_values(column_name, stable_type, number_form, row_noun)?;
            // An array type would prevent the detection of vectors in a later file.
            let has_only_empty_lists = !column.kinds.has_typed_value() && !has_vector_name(name);
            let file_type = self
                .get_list_type(name)
                .filter(|type_name| has_only_empty_lists && *type_name != "[]float");
            if let (None, Some(type_name)) =
                (declared_type, column.kinds.infer_required_type().or(file_type))
            {
                attributes.insert(name.clone(), json!({"type": type_name, "inferred": true}));
            }
            self.print_notices(name, column_name, column);
            let is_text = declared_type == Some("string") || column.kinds.has_object_list();
            conversions.insert(name.clone(), Conversion::Attribute { is_text, number_form });
        }
        self.check_vector_columns(&conversions)?;
        self.check_attributes(&attributes)?;
        let mapping = RowMapping { id_column: id_column.clone(), conversions };
        Ok(ImportPlan {
            mapping,
            attributes,
            row_count: self.row_counts.values().sum(),
            oversized_row_number: None,
            widenings: self.widenings,
        })
    }

    /// Prints how the values of the attribute `name` differ from what the user may expect.
    fn print_notices(&self, name: &str, column_name: &str, column: &Column) {
        let types = &self.declarations.types;
        if !types.contains_key(name) && column.kinds.has_only_quoted_numbers() {
            print_notice(format_args!(
                "Column {column_name:?} has numbers in quotes, which are imported as strings; \
                 --schema can declare a numeric type."
            ));
        }
        if self.column_types.get(column_name).is_some_and(|column| column.has_base64)
            && types.get(name).is_none_or(|type_name| type_name != "bytes")
        {
            print_notice(format_args!(
                "Column {column_name:?} has binary values, which are imported in base64; --schema \
                 can declare string for UTF-8 text, or bytes."
            ));
        }
        let mut parents = name.match_indices('.').map(|(offset, _)| &name[..offset]);
        if !types.contains_key(name)
            && let Some(parent) = parents.find(|parent| types.contains_key(*parent))
        {
            print_notice(format_args!(
                "Column {name:?} is imported beside the attribute {parent:?}; --schema can declare \
                 that as string, to store its objects as JSON."
            ));
        }
    }

    /// Checks the names and the number of the attributes. Each write declares those in `planned`.
    fn check_attributes(&self, planned: &BTreeMap<String, Value>) -> Result<()> {
        let columns = self.columns.iter().filter(|(_, column)| column.kinds.has_typed_value());
        let names = columns.map(|(name, _)| name).chain(planned.keys());
        let mut names = BTreeSet::from_iter(names.chain(self.declarations.types.keys()));
        names.retain(|name| *name != ID_ATTRIBUTE);
        for name in &names {
            check_name(name)
                .map_err(|error| anyhow!("{error}; rename it, or add --skip-column"))?;
        }
        ensure!(
            names.len() <= ATTRIBUTE_COUNT_MAX,
            "the attribute count is {}, expected at most {ATTRIBUTE_COUNT_MAX}; add --skip-column \
             for an object whose keys vary, or declare it as string with --schema",
            names.len()
        );
        Ok(())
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
        let indexes =
            Vec::from_iter(names.iter().filter_map(|name| Some(self.columns.get(*name)?.index)));
        let missing =
            self.row_counts.iter().filter(|(row, _)| !row.iter().any(|x| indexes.contains(x)));
        let missing_count: u64 = missing.map(|(_, row_count)| row_count).sum();
        ensure!(
            missing_count == 0 || names.is_empty() || self.declarations.allows_missing_vectors,
            "{missing_count} of {} rows have no vector in the columns {names:?}; add \
             --allow-missing-vectors",
            self.row_counts.values().sum::<u64>()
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
