//! A query with a small result reads large rows in bounded rounds.

use coldtier_index::model::*;
use coldtier_index::query::QueryResult;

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
    let vector = VectorQuery::new("vector".into(), vec![-1.0; DIMENSION_COUNT]);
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

#[test]
fn long_keys_are_read_in_batches() {
    let mut schema = create_schema(ScalarType::Uint);
    for name in ["path", "tags"] {
        let attribute = schema.attributes.get_mut(name).unwrap();
        (attribute.glob, attribute.regex, attribute.full_text) = (false, false, None);
    }
    let create_key = |id: u64| Value::String(format!("{id:04}{}", "x".repeat(40_000)));
    let create_row = |id: u64| {
        let values = vec![
            ("path", create_key(id)),
            ("tags", Value::Array(vec![create_key(id)])),
            ("size", Value::Int(id as i64 % 3)),
        ];
        create_document(&schema, Id::Uint(id), values)
    };
    let mut namespace = Namespace::new(schema.clone());
    for ids in [0..3600, 3600..3700] {
        namespace.add_segment(&Vec::from_iter(ids.map(create_row)), &[], false);
    }
    let run_query = |query: Query| {
        let request = QueryRequest { queries: vec![query], ..create_request(Vec::new()) };
        let (results, rounds) = namespace.run_request(&request);
        for round in rounds {
            let byte_count: u64 = round.values().flatten().map(|r| r.end - r.start).sum();
            assert!(byte_count <= 80 << 20, "a round reads {byte_count} bytes");
        }
        results.unwrap().remove(0)
    };

    let is_present = Predicate::Compare(Comparison::Gt, Value::String("0000y".into()));
    let filter = Filter::And(vec![
        create_filter("path", is_present),
        create_filter("tags", Predicate::AnyCompare(Comparison::Gt, Value::String("0001y".into()))),
    ]);
    let query = RowQuery { offset: 3595, ..create_query(create_ordering("path"), Some(filter)) };
    let QueryResult::Rows(rows) = run_query(Query::Rows(query)) else { panic!("expected rows") };
    assert!(rows.into_iter().map(|row| row.id).eq((3597..3607).map(Id::Uint)));

    for attribute in ["path", "tags"] {
        let ids = (0..3700).filter(|id| id % 100 != 0);
        let filter = create_filter(attribute, Predicate::In(ids.clone().map(create_key).collect()));
        let query = RowQuery { limit: 3700, ..create_query(create_ordering("id"), Some(filter)) };
        let QueryResult::Rows(rows) = run_query(Query::Rows(query)) else {
            panic!("expected rows")
        };
        assert!(rows.into_iter().map(|row| row.id).eq(ids.map(Id::Uint)));

        let create_group_key = |name: &str| GroupKey {
            label: name.into(),
            expression: name.into(),
            for_each_unique: name == "tags",
        };
        let query = AggregateQuery {
            aggregates: vec![("count".into(), Aggregate::Count)],
            filter: None,
            group_by: ["size", attribute].map(create_group_key).into(),
            limit: 1300,
        };
        let QueryResult::Groups(groups) = run_query(Query::Aggregate(query)) else {
            panic!("expected groups")
        };
        let ids = (0..3700).step_by(3).chain((1..3700).step_by(3)).take(1300);
        assert!(groups.into_iter().map(|mut group| group.remove(1).1).eq(ids.map(create_key)));
    }
}
