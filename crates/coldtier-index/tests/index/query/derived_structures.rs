//! BM25 queries with the hash tables and dense postings that repeated queries derive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::model::*;
use coldtier_index::plan::{Plan, SegmentCache, SegmentName};
use coldtier_index::query::{QueryResult, execute_query};
use parking_lot::Mutex;
use rand::prelude::*;

use super::fixture::{
    Namespace, create_bm25, create_document, create_query, create_request, create_schema,
};
use super::reference::{Reference, assert_results_match};

/// Holds all data, and the derived blocks unless it discards them.
struct FullCache {
    objects: BTreeMap<SegmentName, Bytes>,
    derived: Option<Mutex<BTreeMap<(SegmentName, u64), Bytes>>>,
}

impl SegmentCache for FullCache {
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        let data = &self.objects[&name];
        ranges.iter().map(|r| Some(data.slice(r.start as usize..r.end as usize))).collect()
    }

    fn get_derived_blocks(&self, name: SegmentName, keys: &[u64]) -> Vec<Option<Bytes>> {
        keys.iter().map(|&key| self.derived.as_ref()?.lock().get(&(name, key)).cloned()).collect()
    }

    fn insert_derived_block(&self, name: SegmentName, key: u64, bytes: Bytes) {
        self.derived.as_ref().map(|blocks| blocks.lock().insert((name, key), bytes));
    }
}

fn run_request(
    namespace: &Namespace,
    cache: &Arc<FullCache>,
    request: &QueryRequest,
) -> Vec<QueryResult> {
    let execute =
        |reader| async move { execute_query(&namespace.snapshot, &reader, request).await };
    let plan = Plan::new(cache.clone(), execute);
    plan.run_synchronously(|_, _| panic!("all data is cached")).0.unwrap().results
}

/// Words have a Zipf distribution. A third of them share more than 8 bytes with their neighbors, and
/// a few repeat more often than the dense form can count.
fn generate_text(random: &mut StdRng, word_count: usize) -> String {
    let generate_word = |_| {
        let number = 600f64.powf(random.random()) as usize;
        let letters = [number / 26, number % 26].map(|index| char::from(b'a' + index as u8));
        let prefix = ["", "prefixxy", "averylongprefix"][number % 3];
        let count = if random.random_bool(0.03) { random.random_range(12..20) } else { 1 };
        format!("{prefix}{}{} ", letters[0], letters[1]).repeat(count)
    };
    (0..word_count).map(generate_word).collect()
}

#[test]
fn derived_structures_change_no_result() {
    for (k1, b, row_count) in [(1.2, 0.75, 34_000), (0.0, 1.0, 3000), (1e6, 1.0, 3000)] {
        let (mut schema, mut random) = (create_schema(ScalarType::Uint), StdRng::seed_from_u64(1));
        let options = schema.attributes.get_mut("text").unwrap().full_text.as_mut().unwrap();
        (options.k1, options.b) = (k1, b);
        let documents = Vec::from_iter((0..row_count + 400).map(|id| {
            let word_count = random.random_range(1..12);
            let text = Value::String(generate_text(&mut random, word_count));
            create_document(&schema, Id::Uint(id), vec![("text", text)])
        }));
        let (deleted, live) = documents.split_at(100);
        let (small, large) = live.split_at(300);
        let mut namespace = Namespace::new(schema.clone());
        namespace.add_segment(large, deleted, false);
        namespace.add_segment(small, &[], true);
        let [cache, discarding_cache] = [Some(Mutex::default()), None]
            .map(|derived| Arc::new(FullCache { objects: namespace.objects.clone(), derived }));
        for query_index in 0..300 {
            let text =
                generate_text(&mut random, 1 + query_index % 20) + "absent averylongprefixzzz";
            let query = create_query(Ranking::Score(create_bm25(&text)), None);
            let request = create_request(vec![RowQuery { limit: 1 + query_index % 30, ..query }]);
            let actual = run_request(&namespace, &cache, &request);
            assert_eq!(actual, run_request(&namespace, &discarding_cache, &request), "{text}");
            if query_index == 199 || query_index == 299 {
                let reference = Reference { schema: &schema, documents: &namespace.documents };
                assert_results_match(actual, reference.execute_request(&request), &text);
            }
            if query_index > 200 {
                let live = &mut namespace.snapshot.segments[0];
                let ordinals = [random.random_range(0..live.segment.get_row_count())];
                *live = live.without_rows(&ordinals.into());
                let segment = live.segment.clone();
                let read_ids = |reader| async move { segment.read_ids(&reader, &ordinals).await };
                let ids = namespace.run_plan(read_ids).0.unwrap();
                namespace.documents.retain(|document| document.id != ids[0]);
            }
        }
        let block_count = cache.derived.as_ref().unwrap().lock().len();
        assert!(block_count > 15, "{block_count} derived blocks with {row_count} rows");
    }
}
