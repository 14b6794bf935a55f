//! Reads the levels and values of one Parquet column chunk.

use std::iter::Peekable;

use anyhow::{Context, Result, ensure};
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{
    BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type,
    Int64Type, Int96Type,
};
use parquet::errors::Result as ParquetResult;
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescPtr;

use super::numbers::FloatWidth;
use super::parquet_scalars::{decode_bytes, decode_int32, decode_int64, decode_int96};
use super::parquet_values::ParquetValue;

const BATCH_ROW_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Levels {
    pub(super) definition: i16,
    pub(super) repetition: i16,
}

pub(super) trait ColumnCursor: Send {
    /// Returns the levels of the next entry, or `None` at the end of the chunk.
    fn peek_levels(&mut self) -> Result<Option<Levels>>;

    /// Consumes the next entry. It is null below the column's maximum definition level.
    fn take_value(&mut self) -> Result<ParquetValue>;
}

pub(super) fn open_cursor(
    row_group: &dyn RowGroupReader,
    index: usize,
) -> Result<Box<dyn ColumnCursor>> {
    let column = row_group.metadata().column(index).column_descr_ptr();
    let pages = row_group.get_column_page_reader(index)?;
    let pages = pages.filter(|page| !page.as_ref().is_ok_and(is_empty_data_page));
    let pages = Box::new(NonEmptyPages(pages.peekable()));
    Ok(match column.physical_type() {
        PhysicalType::BOOLEAN => create_cursor::<BoolType>(column, pages, |_, value| {
            Ok(ParquetValue::Json(value.to_string()))
        }),
        PhysicalType::INT32 => create_cursor::<Int32Type>(column, pages, decode_int32),
        PhysicalType::INT64 => create_cursor::<Int64Type>(column, pages, decode_int64),
        PhysicalType::INT96 => {
            create_cursor::<Int96Type>(column, pages, |_, value| decode_int96(value))
        }
        PhysicalType::FLOAT => create_cursor::<FloatType>(column, pages, |_, value| {
            Ok(ParquetValue::Float(value.into(), FloatWidth::Single))
        }),
        PhysicalType::DOUBLE => create_cursor::<DoubleType>(column, pages, |_, value| {
            Ok(ParquetValue::Float(value, FloatWidth::Double))
        }),
        PhysicalType::BYTE_ARRAY => create_cursor::<ByteArrayType>(column, pages, decode_bytes),
        PhysicalType::FIXED_LEN_BYTE_ARRAY => {
            create_cursor::<FixedLenByteArrayType>(column, pages, |column, value| {
                decode_bytes(column, value.into())
            })
        }
    })
}

type DecodeValue<T> = fn(&ColumnDescPtr, <T as DataType>::T) -> Result<ParquetValue>;

struct TypedCursor<T: DataType> {
    column: ColumnDescPtr,
    reader: ColumnReaderImpl<T>,
    decode_value: DecodeValue<T>,
    /// The levels of the current batch. A column whose maximum level is 0 has none.
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
    entry_count: usize,
    entry_index: usize,
    values: std::vec::IntoIter<T::T>,
}

fn create_cursor<T: DataType>(
    column: ColumnDescPtr,
    pages: Box<dyn PageReader>,
    decode_value: DecodeValue<T>,
) -> Box<dyn ColumnCursor> {
    Box::new(TypedCursor::<T> {
        reader: ColumnReaderImpl::new(column.clone(), pages),
        column,
        decode_value,
        definitions: Vec::new(),
        repetitions: Vec::new(),
        entry_count: 0,
        entry_index: 0,
        values: Default::default(),
    })
}

impl<T: DataType> TypedCursor<T> {
    fn read_batch(&mut self) -> Result<()> {
        let Self { reader, definitions, repetitions, .. } = self;
        definitions.clear();
        repetitions.clear();
        let mut values = Vec::new();
        let (_, _, entry_count) = reader.read_records(
            BATCH_ROW_COUNT,
            Some(definitions),
            Some(repetitions),
            &mut values,
        )?;
        (self.entry_count, self.entry_index, self.values) = (entry_count, 0, values.into_iter());
        Ok(())
    }
}

impl<T: DataType> ColumnCursor for TypedCursor<T> {
    fn peek_levels(&mut self) -> Result<Option<Levels>> {
        if self.entry_index == self.entry_count {
            self.read_batch()?;
        }
        let get_level = |levels: &[i16]| levels.get(self.entry_index).copied().unwrap_or(0);
        Ok((self.entry_index < self.entry_count).then(|| Levels {
            definition: get_level(&self.definitions),
            repetition: get_level(&self.repetitions),
        }))
    }

    fn take_value(&mut self) -> Result<ParquetValue> {
        let levels = self.peek_levels()?;
        let describe_damage = || format!("the file is damaged in column {}", self.column.path());
        let level = levels.with_context(describe_damage)?.definition;
        ensure!(level <= self.column.max_def_level(), describe_damage());
        self.entry_index += 1;
        if level < self.column.max_def_level() {
            return Ok(ParquetValue::Null);
        }
        let value = self.values.next().with_context(describe_damage)?;
        Ok((self.decode_value)(&self.column, value).unwrap_or_else(ParquetValue::Invalid))
    }
}

fn is_empty_data_page(page: &Page) -> bool {
    page.is_data_page() && page.num_values() == 0
}

/// The library's column reader takes a data page without values for the end of the chunk.
struct NonEmptyPages<I: Iterator>(Peekable<I>);

impl<I: Iterator> Iterator for NonEmptyPages<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next()
    }
}

impl<I: Iterator<Item = ParquetResult<Page>> + Send> PageReader for NonEmptyPages<I> {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        self.next().transpose()
    }

    /// Without a row count, the reader allows for a row that continues in that page.
    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        Ok(self.0.peek().map(|page| PageMetadata {
            num_rows: None,
            num_levels: None,
            is_dict: page.as_ref().is_ok_and(Page::is_dictionary_page),
        }))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.get_next_page().map(drop)
    }
}
