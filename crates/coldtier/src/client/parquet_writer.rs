//! Writing JSON rows as Parquet, with one column per attribute.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use half::f16;
use parquet::basic::{Compression, ConvertedType, Repetition, Type as PhysicalType};
use parquet::data_type::{BoolType, ByteArrayType, DataType, DoubleType, FloatType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use serde_json::Value;
use serde_json::value::RawValue;

use super::format::SCHEMA_METADATA_KEY;
use super::parquet_checksum::{CHECKSUM_METADATA_KEY, ChecksumWriter, PLACEHOLDER, WRITER_NAME};
use super::parse_json;

pub(super) struct ParquetWriter<W: Write + Send> {
    writer: SerializedFileWriter<ChecksumWriter<W>>,
    columns: Vec<Column>,
}

type DecodeVector = fn(&[u8]) -> Vec<Value>;

struct Column {
    name: String,
    is_list: bool,
    /// Present if the column is a vector.
    decode_vector: Option<DecodeVector>,
    physical_type: PhysicalType,
    converted_type: ConvertedType,
}

impl<W: Write + Send> ParquetWriter<W> {
    /// `schema` is the namespace's. An attribute without a type has no values, and no column.
    pub(super) fn new(output: W, schema: &Value) -> Result<Self> {
        let attributes = schema.as_object().context("the namespace has no schema")?;
        let columns: Vec<_> = attributes
            .iter()
            .filter_map(|(name, options)| Some(Column::new(name, options["type"].as_str()?)))
            .collect();
        let fields = columns.iter().map(Column::build_field).collect::<Result<_>>()?;
        let message = Type::group_type_builder("rows").with_fields(fields).build()?;
        let output = ChecksumWriter::new(output);
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_created_by(format!("{WRITER_NAME} version {}", env!("CARGO_PKG_VERSION")))
            .build();
        Ok(Self {
            writer: SerializedFileWriter::new(output, message.into(), properties.into())?,
            columns,
        })
    }

    /// The vectors of `rows` are in base64.
    pub(super) fn write_row_group(&mut self, rows: &[&RawValue]) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let rows: Vec<_> =
            rows.iter().map(|row| parse_json(row.get())).collect::<Result<_, _>>()?;
        let mut row_group = self.writer.next_row_group()?;
        for column in &self.columns {
            let writer = row_group.next_column()?.context("the file has too few columns")?;
            column
                .write_rows(writer, &rows)
                .with_context(|| format!("attribute {:?}", column.name))?;
        }
        row_group.close()?;
        Ok(())
    }

    /// Writes the footer, with `schema` and the checksum.
    pub(super) fn finish_file(mut self, schema: &Value) -> Result<()> {
        for (key, value) in
            [(SCHEMA_METADATA_KEY, schema.to_string()), (CHECKSUM_METADATA_KEY, PLACEHOLDER.into())]
        {
            self.writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value));
        }
        self.writer.inner_mut().start_footer();
        self.writer.into_inner()?.finish_file()
    }
}

impl Column {
    /// `type_name` is such as `int`, `[]string` or `[768]f16`.
    fn new(name: &str, type_name: &str) -> Self {
        let list_element = type_name.split_once(']').map(|(_, element)| element);
        let (physical_type, converted_type) = match list_element.unwrap_or(type_name) {
            "bool" => (PhysicalType::BOOLEAN, ConvertedType::NONE),
            "int" | "i8" => (PhysicalType::INT64, ConvertedType::NONE),
            "uint" => (PhysicalType::INT64, ConvertedType::UINT_64),
            "float" => (PhysicalType::DOUBLE, ConvertedType::NONE),
            "f32" | "f16" => (PhysicalType::FLOAT, ConvertedType::NONE),
            // UUIDs, datetimes and bytes keep the text form that the API gives them.
            _ => (PhysicalType::BYTE_ARRAY, ConvertedType::UTF8),
        };
        let decode_vector: Option<DecodeVector> = match list_element {
            Some("f32") => Some(|bytes| decode_elements(bytes, f32::from_le_bytes)),
            Some("f16") => {
                Some(|bytes| decode_elements(bytes, |pair| f16::from_le_bytes(pair).to_f32()))
            }
            Some("i8") => Some(|bytes| decode_elements(bytes, i8::from_le_bytes)),
            _ => None,
        };
        Self {
            decode_vector,
            name: name.to_owned(),
            is_list: list_element.is_some(),
            physical_type,
            converted_type,
        }
    }

    fn build_field(&self) -> Result<Arc<Type>> {
        let build_primitive = |name, repetition| {
            let builder = Type::primitive_type_builder(name, self.physical_type);
            builder.with_converted_type(self.converted_type).with_repetition(repetition).build()
        };
        if !self.is_list {
            return Ok(build_primitive(&self.name, Repetition::OPTIONAL)?.into());
        }
        let entries = Type::group_type_builder("list")
            .with_repetition(Repetition::REPEATED)
            .with_fields(vec![build_primitive("element", Repetition::REQUIRED)?.into()]);
        let list = Type::group_type_builder(&self.name)
            .with_converted_type(ConvertedType::LIST)
            .with_repetition(Repetition::OPTIONAL)
            .with_fields(vec![entries.build()?.into()]);
        Ok(list.build()?.into())
    }

    fn write_rows(&self, writer: SerializedColumnWriter, rows: &[Value]) -> Result<()> {
        match self.physical_type {
            PhysicalType::BOOLEAN => self.write_values::<BoolType>(writer, rows, Value::as_bool),
            PhysicalType::DOUBLE => self.write_values::<DoubleType>(writer, rows, Value::as_f64),
            PhysicalType::FLOAT => {
                self.write_values::<FloatType>(writer, rows, |value| Some(value.as_f64()? as f32))
            }
            PhysicalType::INT64 => self.write_values::<Int64Type>(writer, rows, |value| {
                value.as_i64().or(value.as_u64().map(u64::cast_signed))
            }),
            _ => self.write_values::<ByteArrayType>(writer, rows, |value| {
                value.as_str().map(Into::into)
            }),
        }
    }

    /// Definition levels: 0 is null, 1 a scalar or an empty list, 2 a list element.
    fn write_values<T: DataType>(
        &self,
        mut writer: SerializedColumnWriter,
        rows: &[Value],
        convert: impl Fn(&Value) -> Option<T::T>,
    ) -> Result<()> {
        let (mut values, mut definitions, mut repetitions) = (Vec::new(), Vec::new(), Vec::new());
        for row in rows {
            let vector: Vec<Value>;
            let (elements, definition) = match &row[&self.name] {
                Value::String(text) if let Some(decode_vector) = self.decode_vector => {
                    vector = decode_vector(&BASE64_STANDARD.decode(text)?);
                    (&vector[..], 2)
                }
                Value::Null => (&[][..], 0),
                Value::Array(elements) => (&elements[..], if elements.is_empty() { 1 } else { 2 }),
                scalar => (std::slice::from_ref(scalar), 1),
            };
            for element in elements {
                values
                    .push(convert(element).with_context(|| format!("{element} has another type"))?);
            }
            for index in 0..elements.len().max(1) {
                definitions.push(definition);
                repetitions.push(i16::from(index > 0));
            }
        }
        let repetitions = self.is_list.then_some(&repetitions[..]);
        writer.typed::<T>().write_batch(&values, Some(&definitions), repetitions)?;
        Ok(writer.close()?)
    }
}

fn decode_elements<const N: usize, T: Into<Value>>(
    bytes: &[u8],
    decode: impl Fn([u8; N]) -> T,
) -> Vec<Value> {
    bytes.as_chunks().0.iter().map(|&element| decode(element).into()).collect()
}
