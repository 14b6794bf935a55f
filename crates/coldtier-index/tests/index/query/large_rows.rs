//! A query with a small result reads large rows in bounded rounds.

use coldtier_index::model::*;

use super::fixture::*;

#[test]
fn a_page_of_large_rows_is_read_in_batches() {
    let mut schema = create_schema(ScalarType::Uint);
    let path = schema.attributes.get_mut("path").unwrap();
    (path.value_type, path.filterable, path.regex) = (ValueType::Bytes, false, false);
    // The first 200 rows are much larger than the mean.
    let create_row = |id: u64| {
        let content = Value::Bytes(vec![0; if id < 200 { 1 << 20 } else { 0 }]);
        let vector = Value::Vector(Vector::F32(vec![id as f32; DIMENSION_COUNT]));
        let values = vec![("path", content), ("vector", vector), ("size", Value::Int(id as i64))];
        create_document(&schema, Id::Uint(id), values)
    };
    let mut namespace = Namespace::new(schema.clone());
    namespace.add_segment(&Vec::from_iter((0..2000).map(create_row)), &[], false);
    let vector = VectorQuery { attribute: "vector".into(), vector: vec![-1.0; DIMENSION_COUNT] };
    let projection = Projection::Include(vec!["size".into(), "tags".into()]);
    let [exact, approximate, ordering] = [
        Ranking::ExactNearest(vector.clone()),
        Ranking::ApproximateNearest(vector),
        create_ordering("id"),
    ]
    .map(|ranking| RowQuery {
        limit: 200,
        projection: projection.clone(),
        ..create_query(ranking, None)
    });
    let fusion = RankFusion { rank_constant: 60.0, weights: vec![1.0; 2], limit: None, offset: 0 };
    let hybrid = create_request(vec![exact.clone(), ordering.clone()]);
    let requests = [exact, approximate, ordering].map(|query| create_request(vec![query]));
    for request in requests.into_iter().chain([QueryRequest { fusion: Some(fusion), ..hybrid }]) {
        let (results, rounds) = namespace.run_request(&request);
        let QueryResult::Rows(rows) = &results.unwrap()[0] else { panic!("expected rows") };
        assert_eq!(rows.len(), 200);
        assert!(rows.iter().all(|row| row.id.to_string() == row.attributes[0].1.to_string()));
        for round in rounds {
            let byte_count: u64 = round.values().flatten().map(|r| r.end - r.start).sum();
            assert!(byte_count <= 150 << 20, "a round reads {byte_count} bytes");
        }
    }
}
