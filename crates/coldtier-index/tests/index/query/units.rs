//! Queries whose segments are split into units, compared with a single unit.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldtier_index::model::*;
use coldtier_index::plan::Reader;
use coldtier_index::query::{
    BoundRequest, MergeHost, QueryResult, QueryUnit, RowAddress, Task, TaskOutput,
    coordinate_query, execute_task,
};
use coldtier_index::segment::{SegmentId, Snapshot};
use futures::FutureExt;
use futures::future::BoxFuture;
use rand::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::fixture::*;
use super::generator::Generator;

/// A unit on another node. Each task and output is serialized.
struct RemoteUnit<'a> {
    namespace: &'a Namespace,
    namespace_index: usize,
    snapshot: Snapshot,
    request: &'a BoundRequest,
    /// The cache of all nodes. Without it, each task runs on a node that has read nothing.
    shared_reader: Option<&'a Reader>,
    host: Option<&'a SmallHost>,
}

/// Has no memory for merges, so the coordinator reduces its rows whenever a ranking arrives.
#[derive(Default)]
struct SmallHost {
    function_count: AtomicUsize,
}

impl MergeHost for SmallHost {
    fn reserve_memory(&self, _: usize) -> BoxFuture<'_, Result<()>> {
        std::future::ready(Ok(())).boxed()
    }

    fn run_function(&self, function: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.function_count.fetch_add(1, Ordering::Relaxed);
        async move { function() }.boxed()
    }

    fn get_merge_bytes(&self) -> usize {
        0
    }
}

fn transfer_message<T: Serialize + DeserializeOwned>(message: T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()).unwrap()
}

impl QueryUnit for RemoteUnit<'_> {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput>> {
        let run_task = |reader: Reader| async move {
            execute_task(&self.snapshot, &reader, self.request, transfer_message(task))
                .await
                .map(transfer_message)
        };
        match self.shared_reader {
            Some(reader) => run_task(reader.clone()).boxed(),
            None => std::future::ready(self.namespace.run_plan(run_task).0).boxed(),
        }
    }

    fn get_namespace_index(&self) -> usize {
        self.namespace_index
    }

    fn get_host(&self) -> Option<&dyn MergeHost> {
        self.host.map(|host| host as _)
    }
}

/// The indexes of the segments of each unit.
pub(super) type Partition = Vec<Vec<usize>>;

fn create_units<'a>(
    namespace: &'a Namespace,
    request: &'a BoundRequest,
    partition: &Partition,
    shared_reader: Option<&'a Reader>,
) -> Vec<RemoteUnit<'a>> {
    let create_unit = |indexes: &Vec<usize>| {
        let segments = indexes.iter().map(|&i| namespace.snapshot.segments[i].clone()).collect();
        let snapshot = Snapshot { schema: namespace.snapshot.schema.clone(), segments };
        RemoteUnit { namespace, namespace_index: 0, snapshot, request, shared_reader, host: None }
    };
    partition.iter().map(create_unit).collect()
}

fn bind_request(namespace: &Namespace, request: &QueryRequest) -> BoundRequest {
    BoundRequest::bind(
        &namespace.snapshot.schema,
        request,
        &PatternPermit::assume_pool_thread(),
        || Ok(()),
    )
    .unwrap()
}

async fn coordinate_units(
    request: &BoundRequest,
    units: &[RemoteUnit<'_>],
) -> Result<Vec<QueryResult>> {
    let units = Vec::from_iter(units.iter().map(|unit| unit as &dyn QueryUnit));
    Ok(coordinate_query(request, &units).await?.results)
}

/// Returns the results, and the storage rounds if all units work in parallel and keep what they read.
pub(super) fn run_partitioned(
    namespace: &Namespace,
    request: &QueryRequest,
    partition: &Partition,
) -> (Vec<QueryResult>, usize) {
    let request = &bind_request(namespace, request);
    let (results, rounds) = namespace.run_plan(|reader| async move {
        coordinate_units(request, &create_units(namespace, request, partition, Some(&reader))).await
    });
    (results.unwrap(), rounds.len())
}

/// Like [`run_partitioned`], with incremental merges on `host`.
fn run_on_host(
    namespace: &Namespace,
    request: &QueryRequest,
    partition: &Partition,
    host: &SmallHost,
) -> Result<Vec<QueryResult>> {
    let bound = bind_request(namespace, request);
    let mut units = create_units(namespace, &bound, partition, None);
    units.iter_mut().for_each(|unit| unit.host = Some(host));
    coordinate_units(&bound, &units).now_or_never().unwrap()
}

/// Some units may be empty.
pub(super) fn generate_partition(random: &mut impl Rng, namespace: &Namespace) -> Partition {
    let mut indexes = Vec::from_iter(0..namespace.snapshot.segments.len());
    indexes.shuffle(random);
    let mut partition = vec![Vec::new(); random.random_range(1..=indexes.len() + 2)];
    indexes.into_iter().for_each(|index| partition.choose_mut(random).unwrap().push(index));
    partition
}

/// The comparison has no tolerance: scores and sums have the same bits in every partition.
fn assert_partitions_agree(random: &mut impl Rng, namespace: &Namespace, request: &QueryRequest) {
    let (mut request, mut expected) = (request.clone(), namespace.run_request(request).0);
    if let Err(error) = &expected {
        // An integer sum overflows in every partition alike, and its float form is compared instead.
        let bound = bind_request(namespace, &request);
        let partition = Vec::from_iter((0..namespace.snapshot.segments.len()).map(|i| vec![i]));
        let units = create_units(namespace, &bound, &partition, None);
        assert_eq!(coordinate_units(&bound, &units).now_or_never(), Some(Err(error.clone())));
        for query in &mut request.queries {
            let Query::Aggregate(query) = query else { continue };
            for (_, aggregate) in &mut query.aggregates {
                if *aggregate == Aggregate::Sum("size".into()) {
                    let size = Box::new("size".into());
                    *aggregate = Aggregate::Sum(RowExpression::Cast(ScalarType::Float, size));
                }
            }
        }
        expected = namespace.run_request(&request).0;
    }
    let (request, expected) = (&request, expected.unwrap());
    let partition = generate_partition(random, namespace);
    assert_eq!(
        run_partitioned(namespace, request, &partition).0,
        expected,
        "{partition:?}: {request:?}"
    );

    let (bound, partition) =
        (bind_request(namespace, request), generate_partition(random, namespace));
    let units = create_units(namespace, &bound, &partition, None);
    let actual = coordinate_units(&bound, &units).now_or_never().unwrap();
    assert_eq!(actual, Ok(expected), "{partition:?}: {request:?}");
    let incremental = run_on_host(namespace, request, &partition, &SmallHost::default());
    assert_eq!(incremental, actual, "{partition:?}: {request:?}");
}

/// Gives some rows sums that round, integers that `f64` rounds, and keys with a long common start.
fn add_extreme_values(generator: &mut Generator, document: &mut Document) {
    let number = generator.random.random_range(0..8);
    let (name, value) = match generator.random.random_range(0..4) {
        0 => (
            "weight",
            Value::Float(
                (number as f64 - 3.3) * 1e3_f64.powi(generator.random.random_range(0..15)),
            ),
        ),
        1 => ("size", Value::Int((1 << 60) + number)),
        2 => ("path", Value::String(format!("{}{number}", "src/".repeat(40)))),
        _ => return,
    };
    document.set_value(generator.schema.attributes[name].id, value);
}

#[test]
fn every_partition_gives_the_result_of_a_single_unit() {
    let highlight = ComputedAttribute::Highlight(Highlight {
        patterns: Vec::new(),
        attribute: "titles".into(),
        queries: vec![create_text_query("w1 w2")],
        boundary: FragmentBoundary::Word,
        fragment_limit: 2,
        offset_unit: Some(OffsetUnit::Utf16),
    });
    for seed in 0..48 {
        let id_type = [ScalarType::Uint, ScalarType::String, ScalarType::Uuid][seed as usize % 3];
        let mut generator = Generator::new(seed, create_schema(id_type), 30, 8);
        let row_count = [0, 20, 150, 600][seed as usize / 2 % 4];
        let mut documents = Vec::from_iter((0..row_count).map(|n| generator.generate_document(n)));
        if seed % 2 == 1 {
            documents.iter_mut().for_each(|document| add_extreme_values(&mut generator, document));
        }
        let namespace = generator.generate_layout(&documents);
        for _ in 0..100 {
            let mut request = generator.generate_request();
            if let Query::Rows(query) = &mut request.queries[0]
                && generator.random.random_bool(0.1)
            {
                query.computed_attributes.push(("marks".into(), highlight.clone()));
            }
            assert_partitions_agree(&mut generator.random, &namespace, &request);
        }
    }
}

#[test]
fn a_sum_that_depends_on_its_order_is_equal_in_every_partition() {
    let mut namespace = Namespace::new(create_schema(ScalarType::Uint));
    for (id, weight) in (0..).zip([1e40, 1e20, 1.0, -1e40, -1e20]) {
        let values = vec![("weight", Value::Float(weight))];
        let document = create_document(&namespace.snapshot.schema, Id::Uint(id), values);
        namespace.add_segment(&[document], &[], true);
    }
    let aggregates = vec![("total".into(), Aggregate::Sum("weight".into()))];
    let query = AggregateQuery { aggregates, filter: None, group_by: Vec::new(), limit: 1 };
    let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..50 {
        assert_partitions_agree(&mut random, &namespace, &request);
    }
}

#[test]
fn only_a_merge_of_many_histograms_runs_on_the_pool() {
    let mut namespace = Namespace::new(create_schema(ScalarType::Uint));
    for (start, weight) in [(0, 1e-300), (100, 1e300)] {
        let documents = Vec::from_iter((0..100).map(|size| {
            let values = vec![("weight", Value::Float(weight)), ("size", Value::Int(size))];
            create_document(&namespace.snapshot.schema, Id::Uint(start + size as u64), values)
        }));
        namespace.add_segment(&documents, &[], true);
    }
    for (limit, expected_count) in [(1, 0), (100, 3)] {
        let aggregates = vec![("p90".into(), Aggregate::Percentile("weight".into(), 0.9))];
        let key =
            GroupKey { label: "size".into(), expression: "size".into(), for_each_unique: false };
        let query = AggregateQuery { aggregates, filter: None, group_by: vec![key], limit };
        let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
        let host = SmallHost::default();
        let results = run_on_host(&namespace, &request, &vec![vec![0], vec![1]], &host);
        assert_eq!(results, namespace.run_request(&request).0);
        assert_eq!(host.function_count.into_inner(), expected_count);
    }
}

#[test]
fn approximate_pages_of_several_units_repeat_no_row_and_have_the_nearest_ones() {
    let mut generator = Generator::new(0, create_schema(ScalarType::Uint), 30, 1);
    let mut namespace = Namespace::new(generator.schema.clone());
    for ids in [0..9000, 9000..15_000, 15_000..15_200] {
        namespace.add_segment(
            &Vec::from_iter(ids.map(|id| generator.generate_document(id))),
            &[],
            false,
        );
    }
    let partition = vec![vec![0], vec![1], vec![2]];
    let list_ids = |query: RowQuery| {
        let request = create_request(vec![query]);
        let (results, _) = run_partitioned(&namespace, &request, &partition);
        let incremental = run_on_host(&namespace, &request, &partition, &SmallHost::default());
        assert_eq!(incremental.as_ref(), Ok(&results));
        let [QueryResult::Rows(rows)] = &results[..] else { panic!("expected rows: {results:?}") };
        assert!(rows.is_sorted_by_key(|row| (row.score, &row.id)));
        BTreeSet::from_iter(rows.iter().map(|row| row.id.clone()))
    };
    let (mut found_count, mut expected_count) = (0, 0);
    for limit_per_key in [None, Some(LimitPerKey { attributes: vec!["path".into()], limit: 1 })] {
        for _ in 0..10 {
            let vector = generator.generate_vector_query();
            let query = create_query(Ranking::ApproximateNearest(vector.clone()), None);
            let query = RowQuery { limit_per_key: limit_per_key.clone(), ..query };
            let pages =
                (0..5).map(|page| list_ids(RowQuery { offset: 10 * page, ..query.clone() }));
            let ids = BTreeSet::from_iter(pages.flatten());
            assert_eq!(ids.len(), 50, "{query:?}");
            let (ranking, filter) = (Ranking::ExactNearest(vector), Some(Filter::And(Vec::new())));
            found_count += list_ids(RowQuery { ranking, filter, limit: 50, ..query })
                .intersection(&ids)
                .count();
            expected_count += 50;
        }
    }
    assert!(found_count * 10 >= expected_count * 9, "{found_count} of {expected_count}");
}

fn create_text_namespace(rows: &[(u64, &str)], tokenizer: TokenizerKind) -> Namespace {
    let mut schema = create_schema(ScalarType::Uint);
    schema.attributes.get_mut("text").unwrap().full_text = Some(FullTextOptions::new(tokenizer));
    let documents = Vec::from_iter(rows.iter().map(|&(id, text)| {
        create_document(&schema, Id::Uint(id), vec![("text", Value::String(text.into()))])
    }));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents, &[], false);
    namespace
}

/// Returns the id and score of each row for the BM25 query `text` of all `namespaces`.
fn search_namespaces(namespaces: &[Namespace], text: &str) -> Result<Vec<(Id, Option<f64>)>> {
    let request = create_request(vec![create_query(Ranking::Score(create_bm25(text)), None)]);
    let bound = Vec::from_iter(namespaces.iter().map(|n| bind_request(n, &request)));
    let units =
        Vec::from_iter(namespaces.iter().enumerate().map(|(namespace_index, namespace)| {
            let unit =
                create_units(namespace, &bound[namespace_index], &vec![vec![0]], None).remove(0);
            RemoteUnit { namespace_index, ..unit }
        }));
    let results = coordinate_units(&bound[0], &units).now_or_never().unwrap()?;
    let [QueryResult::Rows(rows)] = &results[..] else { panic!("expected rows: {results:?}") };
    Ok(rows.iter().map(|row| (row.id.clone(), row.score)).collect())
}

#[test]
fn namespaces_share_their_statistics_and_order_their_ties() {
    let create_namespace = |rows| create_text_namespace(rows, TokenizerKind::CodeV3);
    let namespaces = [&[(7, "a b"), (8, "c")][..], &[(1, "a b"), (7, "a a")]].map(create_namespace);
    let union = create_namespace(&[(1, "a b"), (2, "c"), (3, "a b"), (4, "a a")]);
    let scores = search_namespaces(&[union], "a").unwrap().into_iter().map(|(_, score)| score);
    let expected = [7, 7, 1].map(Id::Uint).into_iter().zip(scores).collect();
    assert_eq!(search_namespaces(&namespaces, "a"), Ok(expected));

    let kinds = [TokenizerKind::CodeV3, TokenizerKind::WordV4];
    let namespaces = kinds.map(|kind| create_text_namespace(&[(1, "getUser")], kind));
    let error = search_namespaces(&namespaces, "getUser").unwrap_err();
    assert!(error.to_string().contains("the operands and tokens of a score"), "{error}");
}

/// Counts the rows that its rankings return.
struct CountingUnit<'a>(RemoteUnit<'a>, AtomicUsize);

impl QueryUnit for CountingUnit<'_> {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput>> {
        let count_rows = |output: &Result<TaskOutput>| {
            if let Ok(TaskOutput::Ranking(ranking)) = output {
                self.1.fetch_add(ranking.rows.len(), Ordering::Relaxed);
            }
        };
        self.0.run_task(task).inspect(count_rows).boxed()
    }
}

#[test]
fn units_share_the_threshold_of_a_keyword_ranking() {
    let mut generator = Generator::new(0, create_schema(ScalarType::Uint), 300, 12);
    let mut namespace = Namespace::new(generator.schema.clone());
    for start in (0..8000).step_by(1000) {
        let documents = Vec::from_iter((start..start + 1000).map(|id| {
            let text = Value::String(generator.generate_text(5..=30));
            create_document(&generator.schema, Id::Uint(id), vec![("text", text)])
        }));
        namespace.add_segment(&documents[100..], &documents[..100], false);
    }
    let (partition, mut row_count) = (Vec::from_iter((0..8).map(|index| vec![index])), 0);
    for offset in 0..20 {
        let ranking = Ranking::Score(create_bm25(&generator.generate_text(9..=9)));
        let request = create_request(vec![RowQuery { offset, ..create_query(ranking, None) }]);
        let bound = bind_request(&namespace, &request);
        let units = create_units(&namespace, &bound, &partition, None).into_iter();
        let units = Vec::from_iter(units.map(|unit| CountingUnit(unit, AtomicUsize::new(0))));
        let references = Vec::from_iter(units.iter().map(|unit| unit as &dyn QueryUnit));
        let response = coordinate_query(&bound, &references).now_or_never().unwrap().unwrap();
        assert_eq!(Ok(response.results), namespace.run_request(&request).0);
        row_count += units.into_iter().map(|unit| unit.1.into_inner()).sum::<usize>();
    }
    let expected_count: usize = (10..30).sum();
    assert!(row_count < 2 * expected_count, "{row_count} rows for {expected_count} of the results");
}

#[test]
fn a_task_for_other_rows_or_subqueries_is_refused() {
    let namespace = create_text_namespace(&[(1, "a")], TokenizerKind::CodeV3);
    let request = create_request(vec![create_query(Ranking::Score(create_bm25("a")), None)]);
    let request = bind_request(&namespace, &request);
    let unit = create_units(&namespace, &request, &vec![vec![0]], None).remove(0);
    let create_fetch = |segment_id, ordinal| Task::Fetch {
        subqueries: vec![(0, Default::default())],
        rows: vec![RowAddress { segment_id: SegmentId(segment_id), ordinal }],
    };
    for (task, is_valid) in [
        (create_fetch(0, 0), true),
        (create_fetch(0, 1), false),
        (create_fetch(1, 0), false),
        (Task::Aggregate { query_index: 0 }, false),
        (Task::Rank { query_index: 1, statistics: Default::default() }, false),
        (Task::Rank { query_index: 0, statistics: Default::default() }, false),
    ] {
        let output = unit.run_task(task.clone()).now_or_never().unwrap();
        assert_eq!(output.is_ok(), is_valid, "{task:?}");
    }
}
