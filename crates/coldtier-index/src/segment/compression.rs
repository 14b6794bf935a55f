//! String compression with FSST (Boncz, Neumann and Leis, VLDB 2020): each byte of the output is
//! the code of a symbol of up to 8 bytes, so any string decompresses by itself.

use fsst::{Compressor, ESCAPE_CODE};
use serde::{Deserialize, Serialize};

use super::encoding::create_corruption_error;
use crate::model::Result;

const SYMBOL_LENGTH_MAX: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Symbol {
    bytes: [u8; SYMBOL_LENGTH_MAX],
    length: u8,
}

/// The symbols of a segment, by code. It is empty if no string is compressed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SymbolTable(Vec<Symbol>);

impl SymbolTable {
    pub(crate) const EMPTY: Self = Self(Vec::new());

    pub(crate) fn from_compressor(compressor: &Compressor) -> Self {
        let symbols = compressor.symbol_table().iter().zip(compressor.symbol_lengths());
        let symbols = symbols.take(compressor.n_symbols());
        Self(
            symbols
                .map(|(symbol, &length)| Symbol { bytes: symbol.to_u64().to_le_bytes(), length })
                .collect(),
        )
    }

    /// Returns the bytes for which `code` stands, or `None` if it is the escape code or invalid.
    pub(crate) fn get_symbol(&self, code: u8) -> Option<&[u8]> {
        let symbol = self.0.get(usize::from(code))?;
        symbol.bytes.get(..usize::from(symbol.length))
    }

    /// Decompresses `codes` into exactly `length` bytes. The library's decoder is not used because
    /// it panics on invalid input.
    pub(crate) fn decompress_codes(&self, codes: &[u8], length: usize) -> Result<Vec<u8>> {
        self.decode_symbols(codes, length).ok_or_else(|| {
            create_corruption_error(format!(
                "{} codes do not decompress to {length} bytes",
                codes.len()
            ))
        })
    }

    fn decode_symbols(&self, codes: &[u8], length: usize) -> Option<Vec<u8>> {
        if length > codes.len() * SYMBOL_LENGTH_MAX {
            return None;
        }
        // Every symbol is copied as 8 bytes, whatever its length, so the last one needs padding.
        let mut output = vec![0; length + SYMBOL_LENGTH_MAX];
        let (mut codes, mut position) = (codes.iter(), 0);
        while let Some(&code) = codes.next() {
            let destination = output.get_mut(position..position + SYMBOL_LENGTH_MAX)?;
            if let Some(symbol) = self.0.get(usize::from(code)) {
                destination.copy_from_slice(&symbol.bytes);
                position += usize::from(symbol.length);
            } else {
                destination[0] = *codes.next().filter(|_| code == ESCAPE_CODE)?;
                position += 1;
            }
        }
        output.truncate(length);
        (position == length).then_some(output)
    }
}
