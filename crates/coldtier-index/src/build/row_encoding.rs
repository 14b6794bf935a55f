//! Encodes [rows](crate::segment::row), and compresses the strings of encoded ones.

use fsst::Compressor;
use half::f16;

use crate::model::{AttributeId, Id, Result, Value, Vector};
use crate::segment::encoding::{Decoder, encode_zigzag, write_slice, write_varint};
use crate::segment::row::{Row, read_attribute, tag};

/// Appends a row without compression.
pub(crate) fn write_row<'a>(
    output: &mut Vec<u8>,
    id: &Id,
    attributes: impl Iterator<Item = &'a (AttributeId, Value)> + Clone,
) {
    write_value(output, &id.clone().into());
    let is_vector = |(_, value): &&(AttributeId, Value)| matches!(value, Value::Vector(_));
    let vectors = attributes.clone().filter(is_vector);
    for (attribute_id, value) in vectors.chain(attributes.filter(|entry| !is_vector(entry))) {
        write_varint(output, attribute_id.0.into());
        write_value(output, value);
    }
}

/// Appends the length of `value`, its tag and its payload.
pub(crate) fn write_value(output: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => write_bytes(output, tag::NULL, &[]),
        Value::Bool(value) => write_integer(output, tag::BOOL, u64::from(*value), &[]),
        Value::Int(value) => write_integer(output, tag::INT, encode_zigzag(*value), &[]),
        Value::Uint(value) => write_integer(output, tag::UINT, *value, &[]),
        Value::Datetime(value) => write_integer(output, tag::DATETIME, encode_zigzag(*value), &[]),
        Value::Float(value) => write_bytes(output, tag::FLOAT, &value.to_le_bytes()),
        Value::Uuid(value) => write_bytes(output, tag::UUID, &value.to_le_bytes()),
        Value::Bytes(value) => write_bytes(output, tag::BYTES, value),
        Value::String(value) => write_bytes(output, tag::STRING, value.as_bytes()),
        Value::Array(elements) => {
            let mut payload = Vec::new();
            elements.iter().for_each(|element| write_value(&mut payload, element));
            write_array(output, &payload);
        }
        Value::Vector(Vector::F32(vector)) => {
            write_vector(output, tag::F32_VECTOR, vector, f32::to_le_bytes);
        }
        Value::Vector(Vector::F16(vector)) => {
            write_vector(output, tag::F16_VECTOR, vector, f16::to_le_bytes);
        }
        Value::Vector(Vector::I8(vector)) => {
            write_vector(output, tag::I8_VECTOR, vector, i8::to_le_bytes);
        }
    }
}

/// Appends the array whose encoded elements are `payload`.
pub(super) fn write_array(output: &mut Vec<u8>, payload: &[u8]) {
    write_bytes(output, tag::ARRAY, payload);
}

fn write_integer(output: &mut Vec<u8>, tag: u8, value: u64, suffix: &[u8]) {
    let integer_length = (value | 1).ilog2() as usize / 7 + 1;
    write_header(output, tag, integer_length + suffix.len());
    write_varint(output, value);
    output.extend_from_slice(suffix);
}

fn write_bytes(output: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    write_header(output, tag, bytes.len());
    output.extend_from_slice(bytes);
}

fn write_vector<T: Copy, const N: usize>(
    output: &mut Vec<u8>,
    tag: u8,
    elements: &[T],
    encode: impl Fn(T) -> [u8; N],
) {
    write_header(output, tag, N * elements.len());
    let start = output.len();
    output.resize(start + N * elements.len(), 0);
    for (bytes, &element) in output[start..].as_chunks_mut().0.iter_mut().zip(elements) {
        *bytes = encode(element);
    }
}

fn write_header(output: &mut Vec<u8>, tag: u8, payload_length: usize) {
    write_varint(output, 1 + payload_length as u64);
    output.push(tag);
}

/// The codes of the strings of several rows. The library compresses four strings at once.
pub(super) struct CompressedStrings {
    codes: Vec<u8>,
    /// The start of each string's codes, and the end of the last.
    offsets: Vec<u64>,
    next_index: usize,
}

impl CompressedStrings {
    /// Compresses the strings of the uncompressed `rows`.
    pub(super) fn new(compressor: &Compressor, rows: &[Row]) -> Result<Self> {
        let mut strings = Vec::new();
        for row in rows {
            let mut decoder = Decoder::new(&row.bytes);
            collect_strings(decoder.read_slice()?, &mut strings)?;
            while let Some((_, value)) = read_attribute(&mut decoder)? {
                collect_strings(value, &mut strings)?;
            }
        }
        let (mut codes, mut offsets) = (Vec::new(), vec![0]);
        compressor.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(
            &strings,
            &mut codes,
            &mut offsets,
        );
        Ok(Self { codes, offsets, next_index: 0 })
    }

    /// Appends `row`, the next one of those passed to [`Self::new`], with compressed strings.
    pub(super) fn write_row(&mut self, output: &mut Vec<u8>, row: &Row) -> Result<()> {
        let mut decoder = Decoder::new(&row.bytes);
        self.write_value(output, decoder.read_slice()?)?;
        while let Some((attribute_id, value)) = read_attribute(&mut decoder)? {
            write_varint(output, attribute_id.0.into());
            self.write_value(output, value)?;
        }
        Ok(())
    }

    fn write_value(&mut self, output: &mut Vec<u8>, value: &[u8]) -> Result<()> {
        match value {
            [tag::STRING, text @ ..] => {
                let [start, end] = [0, 1].map(|step| self.offsets[self.next_index + step] as usize);
                self.next_index += 1;
                match &self.codes[start..end] {
                    codes if codes.len() + 1 < text.len() => {
                        write_integer(output, tag::COMPRESSED_STRING, text.len() as u64, codes);
                    }
                    _ => write_slice(output, value),
                }
            }
            [tag::ARRAY, elements @ ..] => {
                let (mut decoder, mut payload) = (Decoder::new(elements), Vec::new());
                while !decoder.remaining.is_empty() {
                    self.write_value(&mut payload, decoder.read_slice()?)?;
                }
                write_bytes(output, tag::ARRAY, &payload);
            }
            _ => write_slice(output, value),
        }
        Ok(())
    }
}

/// Appends the uncompressed strings of the encoded `value` to `strings`.
fn collect_strings<'a>(value: &'a [u8], strings: &mut Vec<&'a [u8]>) -> Result<()> {
    match value {
        [tag::STRING, text @ ..] => strings.push(text),
        [tag::ARRAY, elements @ ..] => {
            let mut decoder = Decoder::new(elements);
            while !decoder.remaining.is_empty() {
                collect_strings(decoder.read_slice()?, strings)?;
            }
        }
        _ => {}
    }
    Ok(())
}
