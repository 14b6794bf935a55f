//! A plan stops soon after its cancellation, also inside one large value.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use coldtier_index::model::*;
use coldtier_index::plan::{EmptyCache, Plan, Reader};
use coldtier_index::query::execute_query;
use rand::prelude::*;

use super::fixture::*;

/// Each computation takes several minutes unless it is cancelled.
const TIMEOUT: Duration = Duration::from_secs(60);

const SLOW_PATTERN: &str = r"(?s-u)a.{0,30000}[0-9]{40}";

/// With many further rows, the segment has a dictionary of the values instead of a pattern index.
fn create_namespace(text: String, row_count: u64) -> Namespace {
    let mut schema = create_schema(ScalarType::Uint);
    schema.attributes.get_mut("text").unwrap().regex = true;
    let texts = [text].into_iter().chain(std::iter::repeat(String::new()));
    let create_row =
        |(id, text)| create_document(&schema, Id::Uint(id), vec![("text", Value::String(text))]);
    let documents = Vec::from_iter((0..row_count).zip(texts).map(create_row));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents, &[], true);
    namespace
}

fn generate_text(length: usize) -> String {
    let random = &mut StdRng::seed_from_u64(0);
    (0..length).map(|_| ['a', 'b', 'é', ' '].choose(random).unwrap()).collect()
}

/// Cancels a plan after its reads, unless the machine is too busy, and waits for its end.
#[track_caller]
fn assert_plan_stops<F: Future<Output = Result<()>> + Send + 'static>(
    create_future: impl FnOnce(Reader) -> F,
) {
    let plan = Plan::new(Arc::new(EmptyCache), create_future);
    let (guard, (sender, receiver)) = (plan.create_cancellation_guard(), mpsc::channel());
    thread::spawn(move || {
        sender.send(plan.run_synchronously(|_, _| unreachable!("the segment is inline")).0)
    });
    thread::sleep(Duration::from_millis(300));
    drop(guard);
    let result = receiver.recv_timeout(TIMEOUT);
    assert!(matches!(result, Ok(Ok(()) | Err(IndexError::Cancelled))), "{result:?}");
}

#[track_caller]
fn assert_query_stops(namespace: &Namespace, query: RowQuery) {
    let (snapshot, request) = (namespace.snapshot.clone(), create_request(vec![query]));
    assert_plan_stops(|reader| async move {
        execute_query(&snapshot, &reader, &request).await.map(drop)
    });
}

#[test]
fn a_regex_stops_inside_one_value() {
    for row_count in [20_000, 1] {
        let namespace = create_namespace(generate_text(2_000_000), row_count);
        for pattern in [SLOW_PATTERN.into(), format!(r"\b{SLOW_PATTERN}|(?u:a\bb)")] {
            let filter = create_filter("text", Predicate::Regex(pattern));
            assert_query_stops(&namespace, create_query(create_ordering("id"), Some(filter)));
        }
    }
}

#[test]
fn a_highlight_stops_in_the_spaces_after_a_full_stop() {
    for separator in [" ", ")", " \u{93e}", "\u{200b}\u{93e} "] {
        let text = format!("Hello.{}World", separator.repeat(1_000_000));
        let highlight = ComputedAttribute::Highlight(Highlight {
            patterns: Vec::new(),
            attribute: "text".into(),
            queries: vec![create_text_query("hello")],
            boundary: FragmentBoundary::Sentence,
            fragment_limit: 3,
            offset_unit: None,
        });
        let computed_attributes = vec![("snippet".into(), highlight)];
        let query = RowQuery { computed_attributes, ..create_query(create_ordering("id"), None) };
        assert_query_stops(&create_namespace(text, 1), query);
    }
}
