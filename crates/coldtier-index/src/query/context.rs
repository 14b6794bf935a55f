//! What every step of a query needs: the snapshot, the reader and resolved attributes.

use super::memory::RequestMemory;
use crate::model::{
    Attribute, AttributeId, Document, FullTextOptions, ID_ATTRIBUTE, IndexError, Result,
    ScalarType, Schema, Value, ValueType, VectorType,
};
use crate::plan::{Reader, try_join_all};
use crate::segment::{Field, KeyConversion, LiveSegment, Segment, Snapshot};

/// A snapshot and the reader of its segments.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub(super) snapshot: &'a Snapshot,
    pub(super) reader: &'a Reader,
    pub(super) memory: &'a RequestMemory,
}

impl<'a> Context<'a> {
    /// Adds all of a small snapshot to the first round, so that it needs no other.
    pub(super) fn new(
        snapshot: &'a Snapshot,
        reader: &'a Reader,
        memory: &'a RequestMemory,
    ) -> Self {
        let context = Self { snapshot, reader, memory };
        if snapshot.is_read_whole() {
            context.iter_segments().for_each(|segment| segment.request_all_data(reader));
        }
        context
    }

    pub(super) fn get_segment(self, segment_index: usize) -> &'a Segment {
        &self.snapshot.segments[segment_index].segment
    }

    pub(super) fn iter_segments(self) -> impl Iterator<Item = &'a Segment> {
        self.snapshot.segments.iter().map(|live| &*live.segment)
    }

    pub(super) fn find_attribute(self, name: &'a str) -> Result<AttributeRef<'a>> {
        AttributeRef::find(&self.snapshot.schema, name)
    }

    pub(super) fn find_attributes(
        self,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Result<Vec<AttributeRef<'a>>> {
        names.into_iter().map(|name| self.find_attribute(name)).collect()
    }

    /// Runs `read` for all segments in shared rounds, and returns the results in segment order.
    pub(super) fn join_segments<T, F: Future<Output = Result<T>>>(
        self,
        read: impl FnMut(&'a LiveSegment) -> F,
    ) -> impl Future<Output = Result<Vec<T>>> {
        try_join_all(self.snapshot.segments.iter().map(read))
    }
}

/// The id or an attribute of the schema.
#[derive(Clone, Copy)]
pub(super) struct AttributeRef<'a> {
    pub(super) name: &'a str,
    pub(super) value_type: ValueType,
    /// `None` for the id.
    definition: Option<&'a Attribute>,
}

impl<'a> AttributeRef<'a> {
    pub(super) fn find(schema: &'a Schema, name: &'a str) -> Result<Self> {
        if name == ID_ATTRIBUTE {
            let value_type = ValueType::Scalar(schema.id_type.unwrap_or(ScalarType::Uint));
            return Ok(Self { name, value_type, definition: None });
        }
        let attribute = schema.attributes.get(name).ok_or_else(|| {
            IndexError::InvalidRequest(format!("attribute {name:?} is not in the schema"))
        })?;
        Ok(Self::new(name, attribute))
    }

    pub(super) fn new(name: &'a str, attribute: &'a Attribute) -> Self {
        Self { name, value_type: attribute.value_type, definition: Some(attribute) }
    }

    pub(super) fn get_definition(self) -> Result<&'a Attribute> {
        self.definition.ok_or_else(|| self.create_type_error("an attribute other than the id"))
    }

    pub(super) fn get_id(self) -> Option<AttributeId> {
        self.definition.map(|attribute| attribute.id)
    }

    /// Returns the type of the value, or of an array's elements.
    pub(super) fn get_scalar_type(self) -> Result<ScalarType> {
        match self.value_type {
            ValueType::Scalar(scalar_type) | ValueType::Array(scalar_type) => Ok(scalar_type),
            _ => Err(self.create_type_error("a scalar or an array")),
        }
    }

    pub(super) fn get_vector_type(self) -> Result<VectorType> {
        match self.value_type {
            ValueType::Vector(vector_type) => Ok(vector_type),
            _ => Err(self.create_type_error("a vector")),
        }
    }

    pub(super) fn get_text_options(self) -> Result<&'a FullTextOptions> {
        let options = self.get_definition()?.full_text.as_ref();
        options.ok_or_else(|| self.create_type_error("a full-text attribute"))
    }

    /// Calls `visit` with the value in `document`, which is null if it is missing.
    pub(super) fn visit_value<T>(self, document: &Document, visit: impl FnOnce(&Value) -> T) -> T {
        match self.definition {
            Some(attribute) => visit(document.get_value(attribute.id).unwrap_or(&Value::Null)),
            None => visit(&document.id.clone().into()),
        }
    }

    pub(super) fn open_value_field(
        self,
        segment: &'a Segment,
        reader: &'a Reader,
    ) -> Result<Field<'a>> {
        match self.definition {
            Some(attribute) => segment.open_value_field(reader, self.name, attribute),
            None => Ok(segment.open_id_field(reader)),
        }
    }

    /// Returns `None` unless the type was widened after `segment` was built.
    pub(super) fn get_key_conversion(self, segment: &Segment) -> Option<KeyConversion> {
        segment.get_key_conversion(self.definition?)
    }

    /// Returns the type of the keys of the value field in `segment`.
    pub(super) fn get_key_type(self, segment: &Segment) -> Result<ScalarType> {
        let conversion = self.get_key_conversion(segment);
        conversion.map_or_else(|| self.get_scalar_type(), |conversion| Ok(conversion.stored_type))
    }

    /// Converts a value of a stored row to the attribute's type.
    pub(super) fn widen_value(self, mut value: Value) -> Value {
        if let Some(scalar_type) = self.value_type.get_scalar_type() {
            value.widen_integers(scalar_type);
        }
        value
    }

    pub(super) fn open_text_field(
        self,
        segment: &'a Segment,
        reader: &'a Reader,
    ) -> Result<Field<'a>> {
        segment.open_text_field(reader, self.name, self.get_definition()?)
    }

    fn create_type_error(self, expected: &str) -> IndexError {
        IndexError::InvalidRequest(format!("attribute {:?} is not {expected}", self.name))
    }
}
