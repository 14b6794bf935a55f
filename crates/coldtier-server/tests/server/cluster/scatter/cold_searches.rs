//! Concurrent vector searches of uncached codes use the links of several nodes.

use coldtier_index::model::{
    Comparison, Filter, Predicate, Projection, Ranking, RowQuery, VectorQuery,
};

use super::*;

/// Returns a settled namespace of one segment, whose codes are worth the link of another node.
async fn start_fixture(has_workers: bool) -> Fixture {
    let fixture = Fixture::start_configured(move |config| {
        config.engine.scan_part_bytes = 256;
        config.engine.segment_row_count_max = 100 * ROW_COUNT;
        config.engine.scattered_row_count_min = if has_workers { 1 } else { 4 } * (ROW_COUNT - 1);
    })
    .await;
    sleep(Duration::from_secs(300)).await;
    fixture.upsert_rows(5..8, 2).await;
    fixture
}

fn create_burst() -> Vec<Value> {
    let mut random = StdRng::seed_from_u64(0);
    let create_query = |index| {
        let rank_by = json!(["vector", "ANN", generate_vector(&mut random)]);
        match index % 3 {
            0 => create_hybrid_query(),
            1 => json!({"rank_by": rank_by, "top_k": 10, "include_attributes": ["path"]}),
            _ => json!({"rank_by": rank_by, "top_k": 10, "filters": ["path", "Glob", "src/1/*"]}),
        }
    };
    (0..8).map(create_query).collect()
}

impl Fixture {
    /// Sends a burst, and returns its answers and the number of other nodes that have run a task of it.
    async fn send_burst(&self) -> (Vec<Value>, usize) {
        let earlier_counts = self.list_counters(1..NODE_COUNT, "unit_tasks").await;
        let responses =
            join_all(create_burst().into_iter().map(|q| self.owner.send_query(q))).await;
        let counts = self.list_counters(1..NODE_COUNT, "unit_tasks").await;
        let answers = responses.into_iter().map(|response| extract_answer(response.unwrap()));
        (answers.collect(), counts.iter().zip(&earlier_counts).filter(|(a, b)| a > b).count())
    }

    /// Returns the answers of the burst from warm caches.
    async fn send_warm_burst(&self) -> (Vec<Value>, usize) {
        self.owner.send_query(create_hybrid_query()).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        self.send_burst().await
    }
}

#[tokio::test(start_paused = true)]
async fn cold_burst_uses_every_node_and_has_the_answers_of_a_warm_one() {
    for has_workers in [false, true] {
        let fixture = start_fixture(has_workers).await;
        let (expected, warm_node_count) = fixture.send_warm_burst().await;
        assert!(warm_node_count <= usize::from(has_workers), "{warm_node_count} nodes");
        fixture.drop_caches().await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(fixture.send_burst().await, (expected, NODE_COUNT - 1), "{has_workers}");
    }
}

#[tokio::test(start_paused = true)]
async fn cold_burst_is_answered_if_no_helper_reaches_storage_or_one_is_paused() {
    for (has_workers, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        let fixture = start_fixture(has_workers).await;
        let (expected, _) = fixture.send_warm_burst().await;
        fixture.drop_caches().await;
        sleep(Duration::from_secs(20)).await;
        match is_paused {
            true => fixture.cluster.set_state(1, ProcessState::Paused),
            false => fixture.cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::Refuse)),
        }
        let started_at = Instant::now();
        let responses = join_all(create_burst().into_iter().map(|q| fixture.owner.send_query(q)));
        let answers = responses.await.into_iter().map(|response| extract_answer(response.unwrap()));
        assert_eq!(Vec::from_iter(answers), expected);
        let duration = started_at.elapsed();
        assert!(!is_paused || duration < Duration::from_millis(750), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn helper_searches_only_the_visible_rows() {
    let fixture = start_fixture(false).await;
    let (engine, name) =
        (fixture.cluster.get_node(0).get_engine(), NamespaceName::parse(&fixture.name).unwrap());
    let ranking = Ranking::ApproximateNearest(VectorQuery::new("vector".into(), vec![1.0; 4]));
    let query = RowQuery {
        ranking,
        filter: None,
        limit: 10,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(Vec::new()),
        computed_attributes: Vec::new(),
    };
    let request = QueryRequest { queries: vec![Query::Rows(query)], fusion: None };
    let size = coldtier_index::model::Value::Int(7);
    let visible_rows = Filter::Attribute("size".into(), Predicate::Compare(Comparison::Eq, size));
    let send_query = async |visible_rows| {
        let outcome =
            engine.query_visible_rows(&name, request.clone(), visible_rows, Consistency::default());
        outcome.await.unwrap().response.results
    };
    let expected = send_query(Some(&visible_rows)).await;
    assert_ne!(send_query(None).await, expected);
    fixture.drop_caches().await;
    let results = join_all([(); 4].map(|()| send_query(Some(&visible_rows)))).await;
    assert_eq!(results, vec![expected; 4]);
    assert_eq!(fixture.list_counters(1..NODE_COUNT, "unit_tasks").await.iter().sum::<u64>(), 3);
}

#[tokio::test(start_paused = true)]
async fn scan_behind_an_approximate_search_is_divided() {
    let (fixture, mut random) = (start_fixture(false).await, StdRng::seed_from_u64(0));
    // Only long texts have a copy for patterns, and so a scan.
    let create_long_row = |id| {
        let mut row = create_row(id, 3);
        let words = (0..100).map(|_| format!("w{}", random.random_range(0..1000)));
        row["text"] = Vec::from_iter(words).join(" ").into();
        row
    };
    let rows = Vec::from_iter((0..ROW_COUNT).map(create_long_row));
    fixture.send_write(json!({"upsert_rows": rows})).await;
    fixture.drop_caches().await;
    let filter = json!(["text", "Regex", r"\s\w\d\s"]);
    let rank_by = json!(["vector", "ANN", [0.13, 1.7, 2.29, 3.61]]);
    let query = json!({"rank_by": rank_by, "top_k": 10, "filters": filter});
    fixture.assert_equal_answer(&fixture.owner, query).await;
    let task_counts = fixture.list_counters(1..NODE_COUNT, "unit_tasks").await;
    assert!(task_counts.iter().all(|&count| count > 0), "{task_counts:?}");
}
