//! Vector indexes address the rows that the builder wrote.

use super::*;
use crate::query::{VectorSearch, search_vectors};
use crate::segment::{LiveSegment, SegmentId, Snapshot};

/// Checks that the nearest neighbor of a stored vector is its own row.
fn assert_rows_find_themselves(fixture: &Fixture, name: &str) {
    let attribute_id = fixture.get_attribute(name).id;
    let segments = vec![LiveSegment::new(SegmentId(0), fixture.segment.clone(), Arc::default())];
    let snapshot = &Snapshot { schema: fixture.schema.clone(), segments };
    for (ordinal, document) in (0..).zip(&fixture.documents).step_by(37) {
        let vector: &Vec<f32> = &match document.get_value(attribute_id) {
            Some(Value::Vector(Vector::F32(vector))) => vector.clone(),
            Some(Value::Vector(Vector::F16(vector))) => vector.iter().map(|&x| x.into()).collect(),
            Some(Value::Vector(Vector::I8(vector))) => vector.iter().map(|&x| x.into()).collect(),
            _ => continue,
        };
        let (neighbors, _) = fixture.run_plan(|reader| async move {
            let metric = DistanceMetric::EuclideanSquared;
            let search = VectorSearch {
                attribute_id,
                vector,
                metric,
                top_k: 1,
                is_exact: false,
                depth: SearchDepth::DEFAULT,
            };
            search_vectors(snapshot, &reader, &search).await
        });
        assert_eq!((neighbors[0].ordinal, neighbors[0].distance), (ordinal, 0.0));
    }
}

#[test]
fn searches_every_column_when_some_rows_lack_a_vector() {
    let (schema, names) = (create_schema(), ["vector", "vector_f16", "vector_i8"]);
    let mut documents = generate_documents(0, 2000);
    for (name, stride) in names.into_iter().zip([5, 7]) {
        let id = schema.attributes[name].id;
        documents.iter_mut().step_by(stride).for_each(|row| row.set_value(id, Value::Null));
    }
    let fixture = Fixture::build(schema, documents);
    names.into_iter().for_each(|name| assert_rows_find_themselves(&fixture, name));
}

#[test]
fn rejects_a_vector_of_another_type() {
    let (schema, mut document) = (create_schema(), generate_documents(0, 1).remove(0));
    document.set_value(schema.attributes["vector"].id, Value::Vector(Vector::F32(vec![1.0])));
    let result =
        SegmentBuilder::new(schema.into(), FormatVersion::LATEST, None).add_document(&document);
    assert!(matches!(result, Err(IndexError::InvalidRequest(_))));
}
