//! Reduces the rows of a write to a few small ones that imply the same types under any schema, so that
//! inference needs no pass of its own over the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::value::coerce_scalar;
use crate::model::limits::{ID_BYTES_MAX, NAME_BYTES_MAX};
use crate::model::{ScalarType, UntypedRow, VECTOR_ATTRIBUTE, Value, Vector};

/// With more values in all or for one name, or a larger one, there is no sample.
const VALUE_COUNT_MAX: usize = 8192;
const VALUES_PER_NAME_MAX: usize = 32;
const VALUE_BYTES_MAX: usize = 64 << 10;

/// The first value of each attribute and form. A repetition never changes an inferred type.
#[derive(Default)]
pub struct TypeSample {
    /// Each has one attribute.
    rows: Vec<UntypedRow>,
    indexes_by_name: BTreeMap<Arc<str>, Vec<usize>>,
    is_incomplete: bool,
}

impl TypeSample {
    /// Adds the next row.
    pub fn add_row(&mut self, row: &UntypedRow) {
        for (name, value) in &row.attributes {
            if self.is_incomplete {
                return;
            }
            let value = reduce_value(value);
            // The type of any other form of a vector depends on its contents.
            self.is_incomplete = value.get_logical_size() > VALUE_BYTES_MAX
                || (&**name == VECTOR_ATTRIBUTE
                    && !matches!(value, Value::Vector(_) | Value::Null));
            let indexes = self.indexes_by_name.entry(name.clone()).or_default();
            if indexes.iter().all(|&index| self.rows[index].attributes[0].1 != value) {
                indexes.push(self.rows.len());
                let attributes = vec![(name.clone(), value)];
                self.rows.push(UntypedRow { id: row.id.clone(), attributes });
                self.is_incomplete |= indexes.len() > VALUES_PER_NAME_MAX
                    || self.rows.len() > VALUE_COUNT_MAX
                    || name.len() + row.id.get_logical_size() > NAME_BYTES_MAX + ID_BYTES_MAX;
            }
        }
    }

    /// Returns the sample, unless the rows are too varied.
    pub fn into_rows(self) -> Option<Vec<UntypedRow>> {
        (!self.is_incomplete).then_some(self.rows)
    }
}

/// Returns a small value that has the inferred type of `value`, and fits the same integer types.
fn reduce_value(value: &Value) -> Value {
    match value {
        Value::Array(elements) => {
            let mut reduced = Vec::new();
            for element in elements {
                let element = match element {
                    Value::Array(_) => Value::Array(Vec::new()),
                    _ => reduce_value(element),
                };
                if !reduced.contains(&element) {
                    reduced.push(element);
                }
            }
            Value::Array(reduced)
        }
        Value::Bool(_) => Value::Bool(true),
        Value::Int(number) => Value::Int((*number).clamp(-1, 0)),
        Value::Uint(number) if i64::try_from(*number).is_ok() => Value::Uint(0),
        Value::Uint(_) => Value::Uint(u64::MAX),
        Value::Float(number)
            if number.fract() == 0.0 && coerce_scalar(value, ScalarType::Int).is_ok() =>
        {
            Value::Float(number.clamp(-1.0, 0.0))
        }
        Value::Float(_) => Value::Float(0.5),
        Value::String(_) => Value::String(String::new()),
        Value::Vector(vector) => Value::Vector(Vector::F32(vec![0.0; vector.to_f32().len()])),
        Value::Null | Value::Uuid(_) | Value::Datetime(_) | Value::Bytes(_) => value.clone(),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::format::FormatVersion;
    use crate::model::bind::evolve_schema;
    use crate::model::{Schema, WriteRequest};

    fn generate_rows() -> impl Strategy<Value = Vec<UntypedRow>> {
        let scalar = prop::sample::select(vec![
            Value::Null,
            Value::Bool(false),
            Value::String("text".into()),
            Value::Int(7),
            Value::Int(-7),
            Value::Uint(u64::MAX - 1),
            Value::Float(3.0),
            Value::Float(-3.0),
            Value::Float(-0.25),
            Value::Float(1e18),
        ]);
        let array = prop::collection::vec(scalar.clone(), 0..4).prop_map(Value::Array);
        let attribute =
            (prop::sample::select(&["a", "b"][..]), prop_oneof![3 => scalar, 1 => array]);
        let create_row = |(name, value): (&str, _)| UntypedRow {
            id: Value::Int(1),
            attributes: vec![(name.into(), value)],
        };
        prop::collection::vec(attribute.prop_map(create_row), 0..10)
    }

    fn infer_schema(current: Option<&Schema>, patches: Vec<UntypedRow>) -> Option<Schema> {
        let request = WriteRequest { patches, ..WriteRequest::default() };
        evolve_schema(current, &request, FormatVersion::LATEST).ok()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]
        #[test]
        fn sample_implies_the_schema_of_its_rows(earlier in generate_rows(), rows in generate_rows()) {
            let (current, mut sample) = (infer_schema(None, earlier), TypeSample::default());
            rows.iter().for_each(|row| sample.add_row(row));
            let actual = infer_schema(current.as_ref(), sample.into_rows().unwrap());
            prop_assert_eq!(actual, infer_schema(current.as_ref(), rows));
        }
    }
}
