//! Finds the values of a column that no one attribute type stores unchanged.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde_json::value::RawValue;

use super::numbers::{NumberForm, NumberKind, classify_number, unquote_number};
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

/// Calls `add_kinds` with the kinds and the text of `cell`, which is not null, and of its elements.
fn visit_kinds(cell: &Cell, add_kinds: &mut impl FnMut(&[Kind], &str)) -> Result<()> {
    let json = match cell {
        Cell::Json(json) | Cell::Decimals(json) => json,
        Cell::Floats(..) => {
            add_kinds(&[Kind::List, Kind::Number, Kind::Float], "a list of floats");
            return Ok(());
        }
        Cell::Binary(_) => {
            add_kinds(&[Kind::Scalar, Kind::String, Kind::Text], "binary");
            return Ok(());
        }
    };
    let is_decimal = matches!(cell, Cell::Decimals(_));
    let kinds: &[Kind] = match classify_list(json) {
        None => {
            visit_scalar_kinds(json, is_decimal, add_kinds);
            &[Kind::Scalar]
        }
        Some(ListShape::Empty) => &[Kind::EmptyList],
        Some(ListShape::Nulls) => &[Kind::NullList],
        Some(ListShape::Objects) => &[Kind::ObjectList, Kind::Scalar, Kind::String, Kind::Text],
        Some(ListShape::Other) => {
            for element in serde_json::from_str::<Vec<&RawValue>>(json)? {
                match element.get().starts_with(['n', '[', '{']) {
                    true => add_kinds(&[Kind::IrregularList], json),
                    false => visit_scalar_kinds(element.get(), is_decimal, add_kinds),
                }
            }
            &[Kind::List]
        }
    };
    add_kinds(kinds, json);
    Ok(())
}

fn visit_scalar_kinds(json: &str, is_decimal: bool, add_kinds: &mut impl FnMut(&[Kind], &str)) {
    let mut add_kinds = |kinds: &[Kind]| add_kinds(kinds, json);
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

/// A bit for each [`Kind`].
#[derive(Clone, Copy, Default)]
pub(super) struct KindSet(u32);

impl KindSet {
    /// `cell` is not null.
    pub(super) fn classify_cell(cell: &Cell) -> Result<Self> {
        let mut set = Self::default();
        visit_kinds(cell, &mut |kinds, _| set.insert_kinds(kinds))?;
        Ok(set)
    }

    fn insert_kinds(&mut self, kinds: &[Kind]) {
        kinds.iter().for_each(|kind| self.0 |= 1 << *kind as u32);
    }
}

/// The kinds of the values of a column.
#[derive(Default)]
pub(super) struct ValueKinds {
    kinds: KindSet,
    /// The row number and the text of the first value of each kind.
    first_values: BTreeMap<Kind, (u64, String)>,
}

impl ValueKinds {
    /// Records `cell` of row `number`, which is not null and has `kinds`.
    pub(super) fn add_value(&mut self, number: u64, cell: &Cell, kinds: KindSet) -> Result<()> {
        if kinds.0 & !self.kinds.0 == 0 {
            return Ok(());
        }
        visit_kinds(cell, &mut |kinds, text| self.add_kinds(kinds, number, text))
    }

    /// Records that the schema of the file gives objects to the lists of the column.
    pub(super) fn mark_object_list(&mut self) {
        self.add_kinds(&[Kind::ObjectList], 0, "");
    }

    fn add_kinds(&mut self, kinds: &[Kind], number: u64, text: &str) {
        self.kinds.insert_kinds(kinds);
        for kind in kinds {
            self.first_values.entry(*kind).or_insert_with(|| (number, truncate_text(text)));
        }
    }

    /// Reports whether a node can infer a type from the values.
    pub(super) fn has_typed_value(&self) -> bool {
        self.has_kind(Kind::Scalar) || self.has_kind(Kind::List)
    }

    fn has_kind(&self, kind: Kind) -> bool {
        self.first_values.contains_key(&kind)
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

    /// Fails if the column `name` would lose or change a value. Only the `number_form` of
    /// `--schema` permits rounding, since a `declared_type` of the namespace may have been inferred.
    pub(super) fn check_values(
        &self,
        name: &str,
        declared_type: Option<&str>,
        number_form: Option<NumberForm>,
        row_noun: &str,
    ) -> Result<()> {
        let is_text = declared_type.map_or(self.has_object_list(), |name| name == "string");
        let quotes_numbers = number_form == Some(NumberForm::Quoted);
        let is_float = number_form.is_some() && matches!(declared_type, Some("float" | "[]float"));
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
            if let Some((number, text)) = self.first_values.get(&kind).filter(|_| !is_allowed) {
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
                (self.first_values.get(&first), self.first_values.get(&second), is_allowed)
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
