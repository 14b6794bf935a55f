//! A document whose long arrays stay encoded. A decoded element takes up to 16 times its stored size.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;

use super::row_encoding::{write_array, write_row, write_value};
use crate::model::{AttributeId, Document, Id, Patch, Result, ScalarType, Schema, Value};
use crate::segment::encoding::write_varint;
use crate::segment::row::{Row, iter_slices};

/// An array with more elements is long.
pub(super) const DECODED_LENGTH_MAX: usize = 4096;

/// The elements of a long array, without compression.
#[derive(Clone, PartialEq)]
pub(super) struct EncodedArray {
    payload: Bytes,
    element_count: usize,
    pub(super) logical_size: usize,
}

impl EncodedArray {
    fn from_elements(elements: impl Iterator<Item = Result<impl AsRef<Value>>>) -> Result<Self> {
        let (mut payload, mut element_count, mut logical_size) = (Vec::new(), 0, 0);
        for element in elements {
            let element = element?;
            write_value(&mut payload, element.as_ref());
            element_count += 1;
            logical_size += element.as_ref().get_logical_size();
        }
        Ok(Self { payload: payload.into(), element_count, logical_size })
    }

    /// Converts the array in `row` with `payload`, and shares its bytes if they do not change.
    fn from_row(row: &Row, payload: &[u8], widened_type: Option<ScalarType>) -> Result<Self> {
        let array = Self::from_elements(iter_slices(payload).map(|bytes| {
            let mut element = row.decode_element(bytes?)?;
            widened_type.into_iter().for_each(|scalar_type| element.widen_integers(scalar_type));
            Ok(Cow::<Value>::Owned(element))
        }))?;
        Ok(match array.payload == payload {
            true => Self { payload: row.bytes.slice_ref(payload), ..array },
            false => array,
        })
    }

    pub(super) fn iter_elements(&self) -> impl Iterator<Item = Value> {
        let row = Row::from_uncompressed(Bytes::new());
        let elements = iter_slices(&self.payload).map(move |bytes| row.decode_element(bytes?));
        elements.map(|element| element.expect("the payload was encoded in memory"))
    }
}

/// A stored row or a patch, in memory proportional to its encoded size.
#[derive(Clone, PartialEq)]
pub struct CompactDocument {
    /// Has the values other than long arrays.
    pub(super) document: Document,
    pub(super) long_arrays: BTreeMap<AttributeId, EncodedArray>,
}

impl CompactDocument {
    /// Decodes the attributes of `row` for which `is_selected` is true, with their types in `schema`.
    pub fn from_row(
        row: &Row,
        schema: &Schema,
        is_selected: impl Fn(AttributeId) -> bool,
    ) -> Result<Self> {
        let mut long_arrays = BTreeMap::new();
        for (id, payload) in row.list_long_arrays(DECODED_LENGTH_MAX)? {
            if is_selected(id) {
                let attribute = schema.attributes.values().find(|attribute| attribute.id == id);
                let scalar_type = attribute.and_then(|a| a.value_type.get_scalar_type());
                long_arrays.insert(id, EncodedArray::from_row(row, payload, scalar_type)?);
            }
        }
        let mut document =
            row.decode_document(|id| is_selected(id) && !long_arrays.contains_key(&id))?;
        document.widen_integers(schema);
        Ok(Self { document, long_arrays })
    }

    /// Converts the values of `patch`. The id of the result has no meaning.
    pub fn from_patch(patch: &Patch) -> Result<Self> {
        let (mut attributes, mut long_arrays) = (Vec::new(), BTreeMap::new());
        for (id, value) in patch {
            match value {
                Value::Array(elements) if elements.len() > DECODED_LENGTH_MAX => {
                    let elements = elements.iter().map(Cow::Borrowed).map(Ok);
                    long_arrays.insert(*id, EncodedArray::from_elements(elements)?);
                }
                _ => attributes.push((*id, value.clone())),
            }
        }
        Ok(Self { document: Document { id: Id::Uint(0), attributes }, long_arrays })
    }

    /// Returns the id.
    pub fn get_id(&self) -> &Id {
        &self.document.id
    }

    /// Sets the values of `patch`, and returns whether any has changed.
    pub fn apply_patch(&mut self, patch: &Self) -> bool {
        let mut has_changed = false;
        for (id, value) in &patch.document.attributes {
            has_changed |= self.long_arrays.remove(id).is_some()
                || self.document.get_value(*id).unwrap_or(&Value::Null) != value;
            self.document.set_value(*id, value.clone());
        }
        for (id, array) in &patch.long_arrays {
            has_changed |= self.long_arrays.insert(*id, array.clone()).as_ref() != Some(array);
            self.document.set_value(*id, Value::Null);
        }
        has_changed
    }

    /// Returns the document, without the long arrays for which `is_selected` is false.
    pub fn decode_arrays(&self, is_selected: impl Fn(AttributeId) -> bool) -> Cow<'_, Document> {
        let mut document = Cow::Borrowed(&self.document);
        for (&id, array) in self.long_arrays.iter().filter(|(id, _)| is_selected(**id)) {
            document.to_mut().set_value(id, Value::Array(array.iter_elements().collect()));
        }
        document
    }

    /// Iterates over the attributes, each with its element count and its logical size.
    pub fn iter_sizes(&self) -> impl Iterator<Item = (AttributeId, usize, usize)> {
        let values = (self.document.attributes.iter())
            .map(|(id, value)| (*id, value.get_elements().len(), value.get_logical_size()));
        let arrays = self.long_arrays.iter();
        values.chain(arrays.map(|(id, array)| (*id, array.element_count, array.logical_size)))
    }
}

/// Like [`write_row`], for the `attributes` of `document` together with `long_arrays`.
pub(super) fn write_compact_row<'a>(
    output: &mut Vec<u8>,
    id: &Id,
    attributes: impl Iterator<Item = &'a (AttributeId, Value)> + Clone,
    long_arrays: &BTreeMap<AttributeId, EncodedArray>,
) {
    if long_arrays.is_empty() {
        return write_row(output, id, attributes);
    }
    output.reserve(long_arrays.values().map(|array| array.payload.len()).sum());
    let is_vector = |(_, value): &&(AttributeId, Value)| matches!(value, Value::Vector(_));
    write_row(output, id, attributes.clone().filter(is_vector));
    let mut others = attributes.filter(|entry| !is_vector(entry)).peekable();
    for array in long_arrays.iter().map(Some).chain([None]) {
        let precedes_array = |id| array.is_none_or(|(array_id, _)| id < *array_id);
        while let Some((id, value)) = others.next_if(|(id, _)| precedes_array(*id)) {
            write_varint(output, id.0.into());
            write_value(output, value);
        }
        if let Some((id, array)) = array {
            write_varint(output, id.0.into());
            write_array(output, &array.payload);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::build::SegmentBuilder;
    use crate::format::FormatVersion;
    use crate::model::bind::bind_write;
    use crate::model::{AttributeChange, PatternPermit, UntypedRow, WriteRequest};

    fn create_array(length: usize, create_element: impl Fn(usize) -> Value) -> Value {
        Value::Array((0..length).map(create_element).collect())
    }

    fn convert_document(document: &Document, schema: &Schema) -> CompactDocument {
        let mut bytes = Vec::new();
        write_row(&mut bytes, &document.id, document.attributes.iter());
        CompactDocument::from_row(&Row::from_uncompressed(bytes.into()), schema, |_| true).unwrap()
    }

    #[test]
    fn builds_the_same_segment_as_the_decoded_document() {
        let create_text = |index| Value::String(format!("a long directory name/{index:080}"));
        let attributes = vec![
            ("a".into(), Value::Int(1)),
            ("b".into(), create_array(5000, |index| Value::Float(index as f64))),
            ("c".into(), create_array(3, create_text)),
            ("d".into(), create_array(5000, create_text)),
            ("e".into(), Value::Bool(true)),
            ("vector".into(), create_array(4, |_| Value::Float(0.5))),
        ];
        let request = WriteRequest {
            upserts: vec![UntypedRow { id: Value::Int(1), attributes }],
            schema: [("d".into(), AttributeChange { glob: Some(true), ..Default::default() })]
                .into(),
            distance_metric: Some(crate::model::DistanceMetric::CosineDistance),
            ..WriteRequest::default()
        };
        let version = FormatVersion::LATEST;
        let (schema, mut write) =
            bind_write(None, &request, version, &PatternPermit::assume_pool_thread()).unwrap();
        let (schema, document) = (Arc::new(schema), write.upserts.remove(0));
        let mut unwidened = document.clone();
        let integers = create_array(5000, |index| Value::Int(index as i64));
        unwidened.set_value(schema.attributes["b"].id, integers);
        let compact = convert_document(&unwidened, &schema);
        assert_eq!(compact.long_arrays.len(), 2);
        assert_eq!(*compact.decode_arrays(|_| true), document);

        let mut builders = [(); 2].map(|()| SegmentBuilder::new(schema.clone(), version, None));
        builders[0].add_document(&document).unwrap();
        builders[1].add_compact_document(&compact).unwrap();
        let [expected, actual] = builders.map(|builder| {
            let mut data = Vec::new();
            (builder.write_segment(&mut data).unwrap().root, data)
        });
        assert!(actual == expected);
    }

    #[test]
    fn patch_has_the_effect_of_its_decoded_values() {
        let id = AttributeId(0);
        let create_booleans = |length, flag| create_array(length, |_| Value::Bool(flag));
        let values = [(3, true), (4096, true), (4097, true), (4097, false)]
            .map(|(length, flag)| create_booleans(length, flag));
        let values = Vec::from_iter(values.into_iter().chain([Value::Null]));
        for (old, new) in values.iter().flat_map(|old| values.iter().map(move |new| (old, new))) {
            let mut document = Document { id: Id::Uint(1), attributes: Vec::new() };
            document.set_value(id, old.clone());
            let mut compact = convert_document(&document, &Schema::default());
            let patch = CompactDocument::from_patch(&vec![(id, new.clone())]).unwrap();
            assert_eq!(compact.apply_patch(&patch), old != new);
            document.set_value(id, new.clone());
            assert!(compact == convert_document(&document, &Schema::default()));
        }
    }
}
