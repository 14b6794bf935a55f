//! Decodes the operations of a write from its body on each pass, so that only one is in memory.

use std::borrow::Cow;
use std::iter;
use std::sync::Arc;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use bytes::{Buf, Bytes};
use coldtier_index::model::bind::TypeSample;
use coldtier_index::model::{
    IndexError, RowIterator, RowKind, RowSource, UntypedRow, VECTOR_ATTRIBUTE, Value, Vector,
};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;

use super::json::{Json, convert_error, parse_element, reset_structure_limit};
use super::number::parse_number;
use super::rows::{
    Attributes, Row, check_columns, count_vector_dimensions, parse_row, parse_value, remove_id,
};
use super::surrogates::replace_lone_surrogates;
use super::vector::VectorField;
use crate::api::error::{ApiError, Result};

pub(super) type RawColumns<'a> = Attributes<&'a RawValue, &'a RawValue>;

type Elements<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// A copy of string ids up to this size is cheaper than the pass that finds their offsets.
const COPIED_ID_BYTES_MAX: usize = 8 << 20;

/// The text of the upserts, patches and deletes.
pub(super) struct BodyRows {
    body: Bytes,
    /// By [`RowKind`].
    lists: [RowLists; 3],
    /// The length of all string ids.
    id_byte_count: usize,
}

/// The id of a row.
#[derive(Deserialize)]
struct RawRow<'a> {
    #[serde(borrow)]
    id: &'a RawValue,
}

/// The text of the operations of one kind.
#[derive(Default)]
struct RowLists {
    columns: Option<ColumnTexts>,
    /// A JSON array of rows, or of ids for deletes.
    rows: Option<Bytes>,
    row_count: usize,
    type_sample: Option<Vec<UntypedRow>>,
}

/// JSON arrays of equal length.
struct ColumnTexts {
    ids: Bytes,
    attributes: Vec<(Arc<str>, Bytes)>,
    vectors: Option<VectorTexts>,
}

enum VectorTexts {
    /// A JSON array with a vector for each row.
    ByRow(Bytes),
    /// A JSON array of all elements, with this many for each row.
    Numbers(Bytes, usize),
    /// Likewise, in base64 and without quotes.
    Base64(Bytes, usize),
}

impl BodyRows {
    /// Checks the `lists` of each kind, which are parts of `body`, and calls `visit` with each row.
    pub(super) fn parse_lists(
        body: &Bytes,
        lists: [(Option<&RawValue>, Option<RawColumns>); 3],
        mut visit: impl FnMut(RowKind, &UntypedRow),
    ) -> Result<Self> {
        let mut parsed = Self { body: body.clone(), lists: Default::default(), id_byte_count: 0 };
        for (kind, (rows, columns)) in RowKind::ALL.into_iter().zip(lists) {
            let columns = (columns.map(|columns| ColumnTexts::new(body, columns)).transpose())
                .map_err(|error| error.add_context(get_field_name(kind, "columns")))?;
            let rows = rows.map(|rows| slice_text(body, rows));
            let mut lists = RowLists { columns, rows, ..RowLists::default() };
            let mut sample = TypeSample::default();
            for row in lists.iter_rows(kind) {
                let row = row?;
                visit(kind, &row);
                sample.add_row(&row);
                lists.row_count += 1;
                if let Value::String(id) = &row.id {
                    parsed.id_byte_count += id.len();
                }
            }
            lists.type_sample = sample.into_rows();
            parsed.lists[kind as usize] = lists;
        }
        Ok(parsed)
    }
}

impl RowSource for BodyRows {
    fn count_rows(&self, kind: RowKind) -> usize {
        self.lists[kind as usize].row_count
    }

    fn get_type_sample(&self, kind: RowKind) -> Option<&[UntypedRow]> {
        self.lists[kind as usize].type_sample.as_deref()
    }

    fn iter_rows<'a>(&self, kind: RowKind) -> RowIterator<'a> {
        let mut rows = self.lists[kind as usize].iter_rows(kind);
        Box::new(iter::from_fn(move || {
            // The first pass has checked that limit, and this one may change threads.
            reset_structure_limit();
            let row = rows.next()?;
            Some(row.map(Cow::Owned).map_err(|error| IndexError::InvalidRequest(error.to_string())))
        }))
    }

    fn iter_id_offsets(&self) -> Box<dyn Iterator<Item = u64> + Send> {
        let mut arrays = Vec::new();
        for (kind, lists) in RowKind::ALL.into_iter().zip(&self.lists) {
            arrays.extend(lists.columns.iter().map(|columns| (columns.ids.clone(), false)));
            arrays.extend(lists.rows.iter().map(|rows| (rows.clone(), kind != RowKind::Delete)));
        }
        arrays.retain(|_| self.id_byte_count > COPIED_ID_BYTES_MAX);
        let body_address = self.body.as_ptr().addr();
        let addresses = arrays
            .into_iter()
            .flat_map(|(text, has_rows)| iter_array(text, move |text| locate_id(text, has_rows)));
        Box::new(addresses.map_while(move |address| Some((address.ok()? - body_address) as u64)))
    }

    fn read_id(&self, offset: u64) -> Option<Value> {
        let mut text = serde_json::Deserializer::from_slice(&self.body[offset as usize..]);
        String::deserialize(&mut text).ok().map(Value::String)
    }
}

/// Returns the address of the id in the row or id at the start of `text`, and the length of that element.
fn locate_id(text: &[u8], is_row: bool) -> Result<(usize, usize)> {
    fn parse_start<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<(T, usize)> {
        let mut values = serde_json::Deserializer::from_slice(text).into_iter();
        let value = values.next().expect("the first pass has read an element");
        Ok((value.map_err(convert_error)?, values.byte_offset()))
    }
    let (id, length) = match is_row {
        true => parse_start(text).map(|(RawRow { id }, length)| (id, length))?,
        false => parse_start(text)?,
    };
    Ok((id.get().as_ptr().addr(), length))
}

fn get_field_name(kind: RowKind, form: &str) -> String {
    match kind {
        RowKind::Upsert => format!("upsert_{form}"),
        RowKind::Patch => format!("patch_{form}"),
        RowKind::Delete => "deletes".into(),
    }
}

impl RowLists {
    fn iter_rows(&self, kind: RowKind) -> Elements<UntypedRow> {
        let columns = self.columns.as_ref().map(ColumnTexts::iter_rows).into_iter().flatten();
        let columns = columns.map(move |row| {
            row.map_err(|error| error.add_context(get_field_name(kind, "columns")))
        });
        let rows: Elements<_> = match (self.rows.clone(), kind) {
            (None, _) => Box::new(iter::empty()),
            (Some(ids), RowKind::Delete) => Box::new(
                iter_elements::<Json>(ids)
                    .map(|id| Ok(UntypedRow { id: id?.into_value()?, attributes: Vec::new() })),
            ),
            (Some(rows), _) => Box::new(iter_elements::<Row>(rows).map(|row| parse_row(row?))),
        };
        Box::new(columns.chain(rows.enumerate().map(move |(index, row)| {
            row.map_err(|error| {
                error.add_context(format_args!("{}[{index}]", get_field_name(kind, "rows")))
            })
        })))
    }
}

impl ColumnTexts {
    fn new(body: &Bytes, mut columns: RawColumns) -> Result<Self> {
        let ids = slice_text(body, remove_id(&mut columns.others)?);
        let row_count = count_elements(&ids).map_err(|error| error.add_context("id"))?;
        let (mut attributes, mut lengths) = (Vec::new(), Vec::new());
        for (name, values) in &columns.others {
            let values = slice_text(body, values);
            lengths.push((name.as_str(), count_elements(&values)?));
            attributes.push((name.as_str().into(), values));
        }
        let vectors =
            columns.vector.map(|text| VectorTexts::new(slice_text(body, text), row_count));
        let (vectors, vector_count) = vectors.transpose()?.unzip();
        lengths.extend(vector_count.map(|count| (VECTOR_ATTRIBUTE, count)));
        check_columns(&lengths, row_count)?;
        Ok(Self { ids, attributes, vectors })
    }

    fn iter_rows(&self) -> Elements<UntypedRow> {
        let iter_column = |(name, text): &(Arc<str>, Bytes)| {
            (name.clone(), Box::new(iter_elements(text.clone())) as Elements<Json>)
        };
        let vectors =
            self.vectors.iter().map(|text| (VECTOR_ATTRIBUTE.into(), text.iter_vectors()));
        let mut columns = Vec::from_iter(self.attributes.iter().map(iter_column).chain(vectors));
        Box::new(iter_elements::<Json>(self.ids.clone()).map(move |id| {
            let id = id?.into_value().map_err(|error| error.add_context("id"))?;
            let mut attributes = Vec::with_capacity(columns.len());
            for (name, values) in &mut columns {
                let value = values.next().expect("the columns have equal lengths")?;
                attributes.push(parse_value(name.clone(), value)?);
            }
            Ok(UntypedRow { id, attributes })
        }))
    }
}

impl VectorTexts {
    /// Also returns the number of vectors in `text`.
    fn new(text: Bytes, row_count: usize) -> Result<(Self, usize)> {
        if text.starts_with(b"\"") {
            let text = text.slice(1..text.len() - 1);
            let (mut remaining, mut digit_count, mut padding_length) = (text.clone(), 0, 0);
            while !remaining.is_empty() {
                let digits = take_base64_digits(&mut remaining, 1 << 16);
                digit_count += digits.len();
                padding_length = digits.iter().rev().take(2).filter(|&&byte| byte == b'=').count();
            }
            let byte_count = (digit_count / 4 * 3).saturating_sub(padding_length);
            if !digit_count.is_multiple_of(4) || !byte_count.is_multiple_of(size_of::<f32>()) {
                return Err(create_base64_error());
            }
            let dimension_count =
                count_vector_dimensions(byte_count / size_of::<f32>(), row_count)?;
            return Ok((Self::Base64(text, dimension_count), row_count));
        }
        let element_count = count_elements(&text)?;
        Ok(match text[1..].trim_ascii_start() {
            [b'-' | b'0'..=b'9', ..] => {
                (Self::Numbers(text, count_vector_dimensions(element_count, row_count)?), row_count)
            }
            _ => (Self::ByRow(text), element_count),
        })
    }

    fn iter_vectors(&self) -> Elements<Json> {
        let convert = |elements| Json::Scalar(Value::Vector(Vector::F32(elements)));
        match *self {
            Self::ByRow(ref text) => {
                Box::new(iter_elements::<VectorField>(text.clone()).map(|field| Ok(field?.0)))
            }
            Self::Numbers(ref text, dimension_count) => {
                let mut numbers = iter_array(text.clone(), |text| {
                    parse_number(text).filter(|(number, _)| number.is_finite()).ok_or_else(|| {
                        ApiError::reject_value("vector has an element that is no finite number")
                    })
                });
                Box::new(iter::repeat_with(move || {
                    numbers.by_ref().take(dimension_count).collect::<Result<_>>().map(convert)
                }))
            }
            Self::Base64(ref text, dimension_count) => {
                let (mut text, length) = (text.clone(), dimension_count * size_of::<f32>());
                // Between two rows, it has up to two bytes of the second.
                let mut bytes = Vec::new();
                Box::new(iter::repeat_with(move || {
                    let digits =
                        take_base64_digits(&mut text, (length - bytes.len()).div_ceil(3) * 4);
                    bytes.extend(BASE64_STANDARD.decode(digits).unwrap_or_default());
                    let elements =
                        bytes.get(..length).ok_or_else(create_base64_error)?.as_chunks().0;
                    let elements = elements.iter().copied().map(f32::from_le_bytes).collect();
                    bytes.drain(..length);
                    Ok(convert(elements))
                }))
            }
        }
    }
}

/// Removes and returns up to `count` characters of `text`, the inside of a valid JSON string. An escape
/// that is no base64 digit stays invalid. The JSON parser would copy the whole string.
fn take_base64_digits(text: &mut Bytes, count: usize) -> Vec<u8> {
    let mut digits = Vec::with_capacity(count.min(text.len()));
    while digits.len() < count {
        let length = match &text[..] {
            [] => break,
            [b'\\', b'u', rest @ ..] => {
                let code = str::from_utf8(&rest[..4]).unwrap_or_default();
                digits.push(u8::from_str_radix(code, 16).unwrap_or(0));
                6
            }
            [b'\\', character, ..] => {
                digits.push(if *character == b'/' { b'/' } else { 0 });
                2
            }
            plain => {
                let plain = &plain[..plain.len().min(count - digits.len())];
                let length =
                    memchr::memchr(b'\\', &plain[1..]).map_or(plain.len(), |index| index + 1);
                digits.extend_from_slice(&plain[..length]);
                length
            }
        };
        text.advance(length);
    }
    digits
}

fn create_base64_error() -> ApiError {
    ApiError::reject_shape("vector is a string, expected base64 of 4 bytes for each element")
}

fn slice_text(body: &Bytes, value: &RawValue) -> Bytes {
    body.slice_ref(value.get().as_bytes())
}

/// Returns the length of the valid JSON `text`, or fails if that is no array.
fn count_elements(text: &[u8]) -> Result<usize> {
    let elements: Vec<IgnoredAny> = serde_json::from_slice(text).map_err(convert_error)?;
    Ok(elements.len())
}

fn iter_elements<T: DeserializeOwned>(text: Bytes) -> impl Iterator<Item = Result<T>> {
    iter_array(text, |text| {
        parse_element(text).or_else(|error| {
            let Ok((IgnoredAny, length)) = parse_element(text) else { return Err(error) };
            match replace_lone_surrogates(&text[..length]) {
                Cow::Borrowed(_) => Err(error),
                Cow::Owned(element) => parse_element(&element),
            }
        })
    })
}

/// Iterates over the valid JSON `text`, and fails if that is no array. `parse` returns the value at
/// the start of its text, and its length.
fn iter_array<T>(
    text: Bytes,
    parse: impl Fn(&[u8]) -> Result<(T, usize)>,
) -> impl Iterator<Item = Result<T>> {
    let mut offset = 0;
    iter::from_fn(move || {
        let element = match text[offset..].trim_ascii_start() {
            [b'[' | b',', rest @ ..] => rest.trim_ascii_start(),
            [b']'] | [] => return None,
            _ => {
                offset = text.len();
                return count_elements(&text).err().map(Err);
            }
        };
        let result = (element != b"]").then(|| parse(element))?;
        offset = text.len() - result.as_ref().map_or(0, |(_, length)| element.len() - length);
        Some(result.map(|(value, _)| value))
    })
}
