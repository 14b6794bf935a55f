use super::bind_write;
use crate::format::FormatVersion;
use crate::model::PatternPermit;
use crate::model::*;

fn create_request(attributes: &[(&str, Value)]) -> WriteRequest {
    let attributes = attributes.iter().map(|(name, value)| ((*name).into(), value.clone()));
    let row = UntypedRow { id: Value::Int(1), attributes: attributes.collect() };
    WriteRequest { upserts: vec![row], ..WriteRequest::default() }
}

fn add_drop(mut request: WriteRequest, name: &str) -> WriteRequest {
    request.schema.insert(name.into(), AttributeChange { drop: true, ..Default::default() });
    request
}

#[test]
fn binding_again_to_the_new_schema_gives_the_same_result() {
    let vector = ("vector", Value::Array(vec![Value::Int(1), Value::Float(0.5)]));
    let creation = WriteRequest {
        distance_metric: Some(DistanceMetric::CosineDistance),
        ..create_request(&[vector.clone(), ("old", Value::Int(1)), ("none", Value::Null)])
    };
    let change = add_drop(create_request(&[vector, ("new", Value::Bool(true))]), "old");
    let mut schema = None;
    for request in [creation, change] {
        let bound = bind_write(
            schema.as_ref(),
            &request,
            FormatVersion::LATEST,
            &PatternPermit::assume_pool_thread(),
        )
        .unwrap();
        assert_eq!(
            bind_write(
                Some(&bound.0),
                &request,
                FormatVersion::LATEST,
                &PatternPermit::assume_pool_thread()
            )
            .unwrap(),
            bound
        );
        schema = Some(bound.0);
    }
    let attributes = schema.unwrap().attributes;
    assert_eq!(attributes.keys().collect::<Vec<_>>(), ["new", "vector"]);
    assert_eq!(attributes["new"].id, AttributeId(2), "the dropped id is not reused");
}

#[test]
fn rejects_a_value_for_an_attribute_that_the_write_drops() {
    let request = add_drop(create_request(&[("size", Value::Int(1))]), "size");
    let message =
        bind_write(None, &request, FormatVersion::LATEST, &PatternPermit::assume_pool_thread())
            .unwrap_err()
            .to_string();
    assert_eq!(message, "upsert of id 1: attribute \"size\" is dropped by the same write");
}

#[test]
fn detects_a_duplicate_id_in_two_spellings() {
    let id_type = Some(ScalarType::Uuid);
    let spellings = ["0000000A-0000-0000-0000-000000000000", "0000000a000000000000000000000000"];
    let deletes = spellings.map(|id| Value::String(id.into())).into();
    let request = WriteRequest { deletes, ..WriteRequest::default() };
    let error = bind_write(
        Some(&Schema { id_type, ..Schema::default() }),
        &request,
        FormatVersion::LATEST,
        &PatternPermit::assume_pool_thread(),
    )
    .unwrap_err();
    assert!(error.to_string().starts_with("duplicate id 0000000a-"), "{error}");
}
