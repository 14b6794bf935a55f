//! Finds the values of a column that no one attribute type stores unchanged.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde_json::value::RawValue;

use super::numbers::{NumberKind, classify_number, unquote_number};
use super::row::{Cell, ListShape, classify_list, truncate_text};

/// A property of a value, or of an element of a list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Scalar,
    /// It has an element that is not null.
    List,
    EmptyList,
    NullList,
    ObjectList,
    /// It has a list as an element, or a null or an object among scalars.
    IrregularList,
    Bool,
    String,
    /// A string that is not a number in quotes.
    Text,
    Number,
    Float,
    NegativeInteger,
    /// It exceeds an `int`.
    LargeInteger,
    /// A `float` would round it.
    PreciseInteger,
    RoundedNumber,
    OverflowingNumber,
}

/// The kinds that cannot occur in one column.
const CONFLICTS: [(Kind, Kind, &str); 7] = [
    (Kind::Scalar, Kind::List, "write one of them in the form of the other"),
    (Kind::Scalar, Kind::EmptyList, "write null for a missing value"),
    (Kind::Bool, Kind::String, "write one of them in the form of the other"),
    (Kind::Bool, Kind::Number, "write one of them in the form of the other"),
    (
        Kind::String,
        Kind::Number,
        "write null for a missing number, declare a numeric type or string with --schema",
    ),
    (Kind::NegativeInteger, Kind::LargeInteger, "declare string with --schema"),
    (
        Kind::Float,
        Kind::PreciseInteger,
        "a float would round the integer; declare int, uint or string with --schema",
    ),
];

/// The row number and the text of the first value of each kind in a column.
#[derive(Default)]
pub(super) struct ValueKinds(BTreeMap<Kind, (u64, String)>);

impl ValueKinds {
    /// Records `cell` of row `number`, which is not null.
    pub(super) fn add_value(&mut self, number: u64, cell: &Cell) -> Result<()> {
        let json = match cell {
            Cell::Json(json) | Cell::Decimals(json) => json,
            Cell::Floats(..) => {
                self.add_kinds(
                    &[Kind::List, Kind::Number, Kind::Float],
                    number,
                    "a list of floats",
                );
                return Ok(());
            }
            Cell::Binary(_) => {
                self.add_kinds(&[Kind::Scalar, Kind::String, Kind::Text], number, "binary");
                return Ok(());
            }
        };
        let is_decimal = matches!(cell, Cell::Decimals(_));
        let kinds: &[Kind] = match classify_list(json) {
            None => {
                self.add_scalar(number, json, is_decimal);
                &[Kind::Scalar]
            }
            Some(ListShape::Empty) => &[Kind::EmptyList],
            Some(ListShape::Nulls) => &[Kind::NullList],
            Some(ListShape::Objects) => &[Kind::ObjectList, Kind::Scalar, Kind::String, Kind::Text],
            Some(ListShape::Other) => {
                for element in serde_json::from_str::<Vec<&RawValue>>(json)? {
                    match element.get().starts_with(['n', '[', '{']) {
                        true => self.add_kinds(&[Kind::IrregularList], number, json),
                        false => self.add_scalar(number, element.get(), is_decimal),
                    }
                }
                &[Kind::List]
            }
        };
        self.add_kinds(kinds, number, json);
        Ok(())
    }

    fn add_scalar(&mut self, number: u64, json: &str, is_decimal: bool) {
        let mut add_kinds = |kinds: &[Kind]| self.add_kinds(kinds, number, json);
        match json.as_bytes()[0] {
            b'"' if unquote_number(json).is_some() => add_kinds(&[Kind::String]),
            b'"' => add_kinds(&[Kind::String, Kind::Text]),
            b't' | b'f' => add_kinds(&[Kind::Bool]),
            _ => match classify_number(json, is_decimal) {
                NumberKind::Float => add_kinds(&[Kind::Number, Kind::Float]),
                NumberKind::Rounded => add_kinds(&[Kind::RoundedNumber]),
                NumberKind::Overflow => add_kinds(&[Kind::OverflowingNumber]),
                NumberKind::Integer { value, fits_float } => {
                    for (kind, is_present) in [
                        (Kind::Number, true),
                        (Kind::NegativeInteger, value < 0),
                        (Kind::LargeInteger, value > i64::MAX.into()),
                        (Kind::PreciseInteger, !fits_float),
                    ] {
                        add_kinds(is_present.then_some(kind).as_slice());
                    }
                }
            },
        }
    }

    fn add_kinds(&mut self, kinds: &[Kind], number: u64, text: &str) {
        for kind in kinds {
            self.0.entry(*kind).or_insert_with(|| (number, truncate_text(text)));
        }
    }

    fn has_kind(&self, kind: Kind) -> bool {
        self.0.contains_key(&kind)
    }

    /// A list of objects is stored as JSON text, and so are `[]` and lists of nulls in its column.
    pub(super) fn has_object_list(&self) -> bool {
        self.has_kind(Kind::ObjectList)
    }

    pub(super) fn has_only_quoted_numbers(&self) -> bool {
        self.has_kind(Kind::String) && !self.has_kind(Kind::Text)
    }

    /// Returns the array type that the column must have from its first write: a node stores `[]` as a
    /// missing value until its attribute has a type.
    pub(super) fn infer_required_type(&self) -> Option<&'static str> {
        let types = [
            (Kind::Bool, "[]bool"),
            (Kind::String, "[]string"),
            (Kind::Float, "[]float"),
            (Kind::LargeInteger, "[]uint"),
            (Kind::Number, "[]int"),
        ];
        let (_, type_name) = types.into_iter().find(|(kind, _)| self.has_kind(*kind))?;
        (self.has_kind(Kind::List) && self.has_kind(Kind::EmptyList)).then_some(type_name)
    }

    /// Fails if the column `name` would lose or change a value. A node checks the values of a column
    /// against its `declared_type`.
    pub(super) fn check_values(
        &self,
        name: &str,
        declared_type: Option<&str>,
        quotes_numbers: bool,
        row_noun: &str,
    ) -> Result<()> {
        let is_text = declared_type.map_or(self.has_object_list(), |name| name == "string");
        let is_float = matches!(declared_type, Some("float" | "[]float"));
        for (kind, is_allowed, cause) in [
            (
                Kind::IrregularList,
                false,
                "but an array holds only scalars that are not null; flatten it",
            ),
            (
                Kind::NullList,
                is_text,
                "but only a column with lists of objects holds a list of nulls; write null",
            ),
            (
                Kind::OverflowingNumber,
                quotes_numbers,
                "which exceeds a float; declare string with --schema",
            ),
            (
                Kind::RoundedNumber,
                quotes_numbers || is_float,
                "which has more digits than a float; declare string with --schema to keep them, or float to round them",
            ),
        ] {
            if let Some((number, text)) = self.0.get(&kind).filter(|_| !is_allowed) {
                bail!(
                    "{row_noun} {number}: column {name:?}: value is {text}, {cause}, or add --skip-column"
                );
            }
        }
        for (first, second, remedy) in CONFLICTS.into_iter().filter(|_| declared_type.is_none()) {
            let is_allowed = match (first, second) {
                (_, Kind::EmptyList) => is_text,
                (Kind::NegativeInteger, _) => {
                    !self.has_kind(Kind::PreciseInteger) && self.has_kind(Kind::Float)
                }
                _ => false,
            };
            if let (Some(first), Some(second), false) =
                (self.0.get(&first), self.0.get(&second), is_allowed)
            {
                let ((earlier_number, earlier), (number, text)) =
                    (first.min(second), first.max(second));
                bail!(
                    "{row_noun} {number}: column {name:?}: value is {text}, but {row_noun} \
                     {earlier_number} has {earlier}, and no type holds both; {remedy}, or add --skip-column"
                );
            }
        }
        Ok(())
    }
}
