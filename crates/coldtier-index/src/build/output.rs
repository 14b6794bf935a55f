//! The destination of a segment's data.

use std::io::{self, Write};

use crate::segment::column::StoredArray;
use crate::segment::encoding::PackedArray;

/// A writer that tracks its offset.
pub(super) struct DataWriter<'a> {
    output: &'a mut (dyn Write + Send),
    offset: u64,
}

impl<'a> DataWriter<'a> {
    pub(super) fn new(output: &'a mut (dyn Write + Send)) -> Self {
        Self { output, offset: 0 }
    }

    pub(super) fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Writes `values` as a packed array and returns its location.
    pub(super) fn write_array<T: Copy + Into<u64>>(
        &mut self,
        values: &[T],
    ) -> io::Result<StoredArray> {
        let (array, start) = (PackedArray::pack(values), self.offset);
        self.write_all(&array.bytes)?;
        Ok(StoredArray { start, length: values.len() as u32, bit_width: array.bit_width })
    }
}

impl Write for DataWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.output.write(bytes)?;
        self.offset += length as u64;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
