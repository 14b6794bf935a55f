//! The row encoding: the id, the vectors, then the other attributes.
//!
//! An attribute is its id and a length-prefixed value, so a reader skips what it does not need.
//! A value is a [`tag`] and a payload that extends to the value's end.

use std::borrow::Cow;

use bytes::Bytes;
use half::f16;

use super::compression::SymbolTable;
use super::encoding::{Decoder, create_corruption_error, decode_zigzag};
use super::key::{convert_to_id, decode_string};
use crate::model::{AttributeId, Document, Id, Result, Value, Vector};
use crate::simd::prefetch_bytes;

pub(crate) mod tag {
    pub(crate) const NULL: u8 = 0;
    pub(crate) const BOOL: u8 = 1;
    pub(crate) const INT: u8 = 2;
    pub(crate) const UINT: u8 = 3;
    pub(crate) const FLOAT: u8 = 4;
    pub(crate) const STRING: u8 = 5;
    pub(crate) const COMPRESSED_STRING: u8 = 6;
    pub(crate) const UUID: u8 = 7;
    pub(crate) const DATETIME: u8 = 8;
    pub(crate) const BYTES: u8 = 9;
    pub(crate) const ARRAY: u8 = 10;
    pub(crate) const F32_VECTOR: u8 = 11;
    pub(crate) const F16_VECTOR: u8 = 12;
    pub(crate) const I8_VECTOR: u8 = 13;
}

fn read_vector<T, const N: usize>(bytes: &[u8], decode: impl Fn([u8; N]) -> T) -> Vec<T> {
    bytes.as_chunks().0.iter().map(|&element| decode(element)).collect()
}

/// A string of a row, without decompression.
pub(crate) struct StoredString<'a> {
    pub(crate) bytes: &'a [u8],
    /// `None` if `bytes` is the string itself, and not its FSST codes.
    pub(crate) decompressed_length: Option<u32>,
}

impl StoredString<'_> {
    pub(crate) fn decompress_string(&self, symbols: &SymbolTable) -> Result<Cow<'_, [u8]>> {
        match self.decompressed_length {
            Some(length) => symbols.decompress_codes(self.bytes, length as usize).map(Cow::Owned),
            None => Ok(Cow::Borrowed(self.bytes)),
        }
    }
}

/// A stored row. Attributes are decoded on demand.
#[derive(Clone)]
pub struct Row<'a> {
    pub(crate) bytes: Bytes,
    pub(crate) symbols: &'a SymbolTable,
}

impl Row<'_> {
    pub(crate) fn from_uncompressed(bytes: Bytes) -> Self {
        Self { bytes, symbols: const { &SymbolTable::EMPTY } }
    }

    /// Starts loading the id and the end of the row, where the attributes other than vectors are.
    pub(crate) fn prefetch_attributes(&self) {
        const PREFETCHED_BYTES_MAX: usize = 384;
        prefetch_bytes(self.bytes.get(..1).unwrap_or_default());
        prefetch_bytes(&self.bytes[self.bytes.len().saturating_sub(PREFETCHED_BYTES_MAX)..]);
    }

    /// Returns the stored size in bytes.
    pub(crate) fn get_stored_size(&self) -> usize {
        self.bytes.len()
    }

    /// Decodes the id.
    pub(crate) fn get_id(&self) -> Result<Id> {
        convert_to_id(self.decode_element(Decoder::new(&self.bytes).read_slice()?)?)
    }

    /// Returns the little-endian elements of a vector attribute, without copying. They may be
    /// unaligned.
    pub fn get_vector_bytes(&self, attribute_id: AttributeId) -> Result<&[u8]> {
        self.find_vector_bytes(attribute_id)?.ok_or_else(|| {
            create_corruption_error(format!("row has no vector attribute {}", attribute_id.0))
        })
    }

    /// Like [`Self::get_vector_bytes`], for a row that may lack the vector.
    pub(crate) fn find_vector_bytes(&self, attribute_id: AttributeId) -> Result<Option<&[u8]>> {
        Ok(match self.find_value(attribute_id)? {
            Some([tag::F32_VECTOR | tag::F16_VECTOR | tag::I8_VECTOR, elements @ ..]) => {
                Some(elements)
            }
            _ => None,
        })
    }

    /// Decodes the value of `attribute_id`, if the row has one.
    pub(crate) fn get_value(&self, attribute_id: AttributeId) -> Result<Option<Value>> {
        self.find_value(attribute_id)?.map(|bytes| self.decode_value(bytes)).transpose()
    }

    /// Returns the encoded elements of `attribute_id`, if it is an array with over `length_min` of them.
    pub(crate) fn find_long_array(
        &self,
        attribute_id: AttributeId,
        length_min: usize,
    ) -> Result<Option<&[u8]>> {
        let Some([tag::ARRAY, payload @ ..]) = self.find_value(attribute_id)? else {
            return Ok(None);
        };
        Ok(is_long_array(payload, length_min).then_some(payload))
    }

    /// Returns the encoded elements of each array with over `length_min` of them.
    pub(crate) fn list_long_arrays(&self, length_min: usize) -> Result<Vec<(AttributeId, &[u8])>> {
        let (mut arrays, mut decoder) = (Vec::new(), self.open_attributes()?);
        while decoder.remaining.len() > length_min
            && let Some((attribute_id, bytes)) = read_attribute(&mut decoder)?
        {
            if let [tag::ARRAY, payload @ ..] = bytes
                && is_long_array(payload, length_min)
            {
                arrays.push((attribute_id, payload));
            }
        }
        Ok(arrays)
    }

    /// Decodes the first `element_count_max` strings of each attribute for which `is_selected` is true.
    pub(crate) fn visit_strings(
        &self,
        is_selected: impl Fn(AttributeId) -> bool,
        element_count_max: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        let mut visit_element = |bytes| -> Result<()> {
            let Some(string) = parse_string(bytes)? else { return Ok(()) };
            string.decompress_string(self.symbols).map(|text| visit(&text))
        };
        let mut decoder = self.open_attributes()?;
        while let Some((attribute_id, bytes)) = read_attribute(&mut decoder)? {
            match bytes {
                _ if !is_selected(attribute_id) => {}
                [tag::ARRAY, payload @ ..] => (iter_slices(payload).take(element_count_max))
                    .try_for_each(|element| visit_element(element?))?,
                _ => visit_element(bytes)?,
            }
        }
        Ok(())
    }

    /// Returns the table with which the row's strings are compressed.
    pub(crate) fn get_symbols(&self) -> &SymbolTable {
        self.symbols
    }

    /// Appends the string of `attribute_id`, or each string of its array, to `strings`.
    pub(crate) fn collect_strings<'a>(
        &'a self,
        attribute_id: AttributeId,
        strings: &mut Vec<StoredString<'a>>,
    ) -> Result<()> {
        match self.find_value(attribute_id)? {
            Some([tag::ARRAY, payload @ ..]) => {
                let mut decoder = Decoder::new(payload);
                while !decoder.remaining.is_empty() {
                    strings.extend(parse_string(decoder.read_slice()?)?);
                }
            }
            value => strings.extend(parse_string(value.unwrap_or_default())?),
        }
        Ok(())
    }

    /// Decodes the id and the attributes for which `is_selected` is true.
    pub fn decode_document(&self, is_selected: impl Fn(AttributeId) -> bool) -> Result<Document> {
        let mut attributes = Vec::new();
        let mut decoder = self.open_attributes()?;
        while let Some((attribute_id, bytes)) = read_attribute(&mut decoder)? {
            if is_selected(attribute_id) {
                attributes.push((attribute_id, self.decode_value(bytes)?));
            }
        }
        attributes.sort_unstable_by_key(|(attribute_id, _)| *attribute_id);
        Ok(Document { id: self.get_id()?, attributes })
    }

    fn open_attributes(&self) -> Result<Decoder<'_>> {
        let mut decoder = Decoder::new(&self.bytes);
        let _id = decoder.read_slice()?;
        Ok(decoder)
    }

    fn find_value(&self, attribute_id: AttributeId) -> Result<Option<&[u8]>> {
        let mut decoder = self.open_attributes()?;
        while let Some((current_id, bytes)) = read_attribute(&mut decoder)? {
            if current_id == attribute_id {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    fn decode_value(&self, bytes: &[u8]) -> Result<Value> {
        let [tag::ARRAY, payload @ ..] = bytes else { return self.decode_element(bytes) };
        let (mut decoder, mut elements) = (Decoder::new(payload), Vec::new());
        while !decoder.remaining.is_empty() {
            elements.push(self.decode_element(decoder.read_slice()?)?);
        }
        Ok(Value::Array(elements))
    }

    /// Decodes any value but an array, since arrays do not nest.
    pub(crate) fn decode_element(&self, bytes: &[u8]) -> Result<Value> {
        let mut decoder = Decoder::new(bytes);
        let [tag] = decoder.read_array()?;
        let payload = decoder.remaining;
        Ok(match tag {
            tag::NULL => Value::Null,
            tag::BOOL => Value::Bool(decoder.read_varint()? != 0),
            tag::INT => Value::Int(decode_zigzag(decoder.read_varint()?)),
            tag::UINT => Value::Uint(decoder.read_varint()?),
            tag::DATETIME => Value::Datetime(decode_zigzag(decoder.read_varint()?)),
            tag::FLOAT => Value::Float(f64::from_le_bytes(decoder.read_array()?)),
            tag::UUID => Value::Uuid(u128::from_le_bytes(decoder.read_array()?)),
            tag::BYTES => Value::Bytes(payload.to_vec()),
            tag::STRING => Value::String(decode_string(payload.to_vec())?),
            tag::COMPRESSED_STRING => {
                let length = decoder.read_varint_u32()? as usize;
                Value::String(decode_string(
                    self.symbols.decompress_codes(decoder.remaining, length)?,
                )?)
            }
            tag::F32_VECTOR => Value::Vector(Vector::F32(read_vector(payload, f32::from_le_bytes))),
            tag::F16_VECTOR => Value::Vector(Vector::F16(read_vector(payload, f16::from_le_bytes))),
            tag::I8_VECTOR => Value::Vector(Vector::I8(read_vector(payload, i8::from_le_bytes))),
            _ => return Err(create_corruption_error(format!("unexpected value tag {tag}"))),
        })
    }
}

fn is_long_array(payload: &[u8], length_min: usize) -> bool {
    payload.len() > length_min && iter_slices(payload).nth(length_min).is_some()
}

/// Splits the `payload` of an array into its encoded elements.
pub(crate) fn iter_slices(payload: &[u8]) -> impl Iterator<Item = Result<&[u8]>> {
    let mut decoder = Decoder::new(payload);
    std::iter::from_fn(move || (!decoder.remaining.is_empty()).then(|| decoder.read_slice()))
}

/// Returns `None` if `value` is not a string.
#[inline]
fn parse_string(value: &[u8]) -> Result<Option<StoredString<'_>>> {
    Ok(match value {
        [tag::STRING, bytes @ ..] => Some(StoredString { bytes, decompressed_length: None }),
        [tag::COMPRESSED_STRING, payload @ ..] => {
            let mut decoder = Decoder::new(payload);
            let decompressed_length = Some(decoder.read_varint_u32()?);
            Some(StoredString { bytes: decoder.remaining, decompressed_length })
        }
        _ => None,
    })
}

pub(crate) fn read_attribute<'a>(
    decoder: &mut Decoder<'a>,
) -> Result<Option<(AttributeId, &'a [u8])>> {
    if decoder.remaining.is_empty() {
        return Ok(None);
    }
    Ok(Some((AttributeId(decoder.read_varint_u32()?), decoder.read_slice()?)))
}
