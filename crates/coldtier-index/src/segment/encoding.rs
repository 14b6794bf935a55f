//! Primitives of the stored format: variable-length integers and bit-packed arrays.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::{IndexError, Result};

/// Returns the error for stored bytes that violate the format.
#[cold]
pub(crate) fn create_corruption_error(message: impl Into<String>) -> IndexError {
    IndexError::Corrupt(message.into())
}

#[cold]
fn create_overflow_error(value: u64) -> IndexError {
    create_corruption_error(format!("{value} exceeds 32 bits"))
}

/// Appends `value` in LEB128.
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Maps integers of small magnitude to small codes.
#[inline]
pub(crate) fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63).cast_unsigned()
}

#[inline]
pub(crate) fn decode_zigzag(code: u64) -> i64 {
    (code >> 1).cast_signed() ^ -(code & 1).cast_signed()
}

/// Appends the length of `bytes`, then `bytes`.
pub(crate) fn write_slice(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Reads element `index` of an array of little-endian `u32` offsets at the start of `bytes`.
#[inline]
pub(crate) fn read_offset(bytes: &[u8], index: usize) -> Result<usize> {
    let offset = Decoder::open_at(bytes, index * size_of::<u32>())?.read_array()?;
    Ok(u32::from_le_bytes(offset) as usize)
}

/// Returns `offset` as a little-endian `u32`.
pub(crate) fn encode_offset(offset: usize) -> Result<[u8; 4]> {
    let encoded = u32::try_from(offset).map(u32::to_le_bytes);
    encoded.map_err(|_| IndexError::Io(format!("block offset {offset} exceeds 32 bits")))
}

/// A bounds-checked cursor over stored bytes.
#[derive(Clone, Copy)]
pub(crate) struct Decoder<'a> {
    pub(crate) remaining: &'a [u8],
}

impl<'a> Decoder<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    /// Returns a cursor at `offset` of `bytes`.
    #[inline]
    pub(crate) fn open_at(bytes: &'a [u8], offset: usize) -> Result<Self> {
        let mut decoder = Self::new(bytes);
        decoder.read_bytes(offset)?;
        Ok(decoder)
    }

    #[inline]
    pub(crate) fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.remaining.split_off(..length).ok_or_else(|| self.truncation_error(length))
    }

    #[inline]
    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, remaining) =
            self.remaining.split_first_chunk().ok_or_else(|| self.truncation_error(N))?;
        self.remaining = remaining;
        Ok(*array)
    }

    #[inline(always)]
    pub(crate) fn read_varint(&mut self) -> Result<u64> {
        if let [byte @ ..0x80, remaining @ ..] = self.remaining {
            self.remaining = remaining;
            return Ok((*byte).into());
        }
        // The copy lets the caller keep `self` in registers.
        let mut decoder = *self;
        let value = decoder.read_long_varint()?;
        *self = decoder;
        Ok(value)
    }

    fn read_long_varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.read_array()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(create_corruption_error("varint exceeds 64 bits"))
    }

    #[inline(always)]
    pub(crate) fn read_varint_u32(&mut self) -> Result<u32> {
        let value = self.read_varint()?;
        u32::try_from(value).map_err(move |_| create_overflow_error(value))
    }

    /// Reads the output of [`write_slice`].
    #[inline(always)]
    pub(crate) fn read_slice(&mut self) -> Result<&'a [u8]> {
        let length = self.read_varint_u32()?;
        self.read_bytes(length as usize)
    }

    #[cold]
    fn truncation_error(self, length: usize) -> IndexError {
        create_corruption_error(format!("expected {length} bytes, found {}", self.remaining.len()))
    }
}

/// Integers of one bit width, least significant bit first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedArray {
    pub(crate) bit_width: u8,
    pub(crate) bytes: Bytes,
}

impl PackedArray {
    /// The widest element that one unaligned 64-bit load covers.
    pub(crate) const BIT_WIDTH_MAX: u8 = 56;

    pub(crate) const EMPTY: Self = Self { bit_width: 0, bytes: Bytes::new() };

    /// Packs `values`, which must fit in [`Self::BIT_WIDTH_MAX`] bits.
    pub(crate) fn pack<T: Copy + Into<u64>>(values: &[T]) -> Self {
        let all_bits = values.iter().fold(0, |bits, &value| bits | value.into());
        let bit_width = u64::BITS - all_bits.leading_zeros();
        debug_assert!(bit_width <= u32::from(Self::BIT_WIDTH_MAX));
        let mut bytes = Vec::with_capacity((values.len() * bit_width as usize).div_ceil(8));
        let (mut buffer, mut buffered_bits) = (0u64, 0);
        for &value in values {
            buffer |= value.into() << buffered_bits;
            buffered_bits += bit_width;
            while buffered_bits >= 8 {
                bytes.push(buffer as u8);
                buffer >>= 8;
                buffered_bits -= 8;
            }
        }
        if buffered_bits > 0 {
            bytes.push(buffer as u8);
        }
        Self { bit_width: bit_width as u8, bytes: bytes.into() }
    }

    /// Checks that the array has `length` elements.
    pub(crate) fn validate_layout(&self, length: u64) -> Result<()> {
        let (bit_width, byte_count) = (self.bit_width, self.bytes.len() as u64);
        if bit_width > Self::BIT_WIDTH_MAX
            || byte_count != (length * u64::from(bit_width)).div_ceil(8)
        {
            return Err(create_corruption_error(format!(
                "{byte_count} bytes do not hold {length} elements of {bit_width} bits"
            )));
        }
        Ok(())
    }

    /// Returns element `index`, or 0 beyond the end.
    #[inline]
    pub(crate) fn get(&self, index: u32) -> u64 {
        read_bits(&self.bytes, u64::from(index) * u64::from(self.bit_width), self.bit_width)
    }
}

/// Reads `bit_width` bits at `bit_offset`. Bits beyond the end of `bytes` are 0.
#[inline]
pub(crate) fn read_bits(bytes: &[u8], bit_offset: u64, bit_width: u8) -> u64 {
    let start = (bit_offset / 8) as usize;
    let word = match bytes.get(start..start + 8).and_then(<[u8]>::as_array) {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().skip(start).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    (word >> (bit_offset % 8)) & ((1 << bit_width) - 1)
}

/// Returns the first index in `0..length` for which `is_before` is false.
#[inline]
pub(crate) fn find_partition_point(
    length: u32,
    mut is_before: impl FnMut(u32) -> Result<bool>,
) -> Result<u32> {
    let (mut low, mut high) = (0, length);
    while low < high {
        let middle = low.midpoint(high);
        if is_before(middle)? {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    Ok(low)
}
