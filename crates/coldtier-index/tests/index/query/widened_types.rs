//! Segments that were built before the type of an attribute was widened.

use std::sync::Arc;

use coldtier_index::model::*;

use super::fixture::{
    Namespace, create_filter, create_ordering, create_query, create_request, create_schema,
};
use super::generator::Generator;

fn convert_size(document: &Document, id: AttributeId, scalar_type: ScalarType) -> Document {
    let mut document = document.clone();
    if let Some(&Value::Int(size)) = document.get_value(id) {
        let value = match scalar_type {
            ScalarType::Int => Value::Int(size),
            ScalarType::Uint => Value::Uint(size.unsigned_abs()),
            _ => Value::Float(size as f64 / 2.0),
        };
        document.set_value(id, value);
    }
    document
}

/// Returns a namespace with a segment for each of `types` of `size`, and one with only the last type.
fn create_namespaces(generator: &mut Generator, types: &[ScalarType]) -> [Namespace; 2] {
    let mut mixed = Namespace::new(generator.schema.clone());
    let size_id = generator.schema.attributes["size"].id;
    let documents = Vec::from_iter((0..450).map(|number| generator.generate_document(number)));
    for (&scalar_type, documents) in types.iter().zip(documents.chunks(150)) {
        let attribute = generator.schema.attributes.get_mut("size").unwrap();
        attribute.value_type = ValueType::Scalar(scalar_type);
        mixed.snapshot.schema = Arc::new(generator.schema.clone());
        let is_live = |document: &Document| {
            types.ends_with(&[ScalarType::Float])
                || !matches!(document.get_value(size_id), Some(Value::Int(..0)))
        };
        let documents = documents.iter().map(|row| convert_size(row, size_id, scalar_type));
        let (live, deleted): (Vec<_>, _) = documents.partition(is_live);
        mixed.add_segment(&live, &deleted, false);
    }
    let mut documents = mixed.documents.clone();
    documents.iter_mut().for_each(|document| document.widen_integers(&generator.schema));
    let mut compacted = Namespace::new(generator.schema.clone());
    compacted.add_segment(&documents, &[], false);
    [mixed, compacted]
}

#[test]
fn results_equal_those_after_compaction() {
    use ScalarType::{Float, Int, Uint};
    for types in [&[Int, Uint][..], &[Int, Float], &[Int, Uint, Float]] {
        let mut generator = Generator::new(0, create_schema(Uint), 30, 8);
        let [mixed, compacted] = create_namespaces(&mut generator, types);
        assert!(!mixed.snapshot.segments[0].segment.is_built_for(&generator.schema));
        let mut requests = Vec::from_iter((0..600).map(|_| generator.generate_request()));
        let extremes = match types {
            [.., Uint] => [0, 1 << 63, u64::MAX].map(Value::Uint),
            _ => [-1e300, 0.0, 1e300].map(Value::Float),
        };
        for comparison in [Comparison::Eq, Comparison::Lt, Comparison::Lte, Comparison::Gt] {
            requests.extend(extremes.clone().map(|operand| {
                let filter = create_filter("size", Predicate::Compare(comparison, operand));
                create_request(vec![create_query(create_ordering("id"), Some(filter))])
            }));
        }
        for request in requests {
            let [actual, expected] =
                [&mixed, &compacted].map(|n| n.run_request(&request).0.unwrap());
            assert_eq!(actual, expected, "{types:?}: {request:?}");
        }
    }
}
