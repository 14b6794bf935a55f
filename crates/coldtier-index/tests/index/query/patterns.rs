//! Globs and regular expressions on long strings, which version 2 gives a pattern index.

use std::ops::Range;
use std::sync::LazyLock;

use coldtier_index::model::*;
use coldtier_index::query::{
    BoundRequest, QueryResult, ScoreScope, Task, TaskOutput, estimate_scan_size, execute_task,
};
use rand::prelude::*;

use super::fixture::*;
use super::reference::{Reference, assert_results_match};
use super::units::run_partitioned;

/// Few pieces, so that random patterns match. `ſ` and the Kelvin sign fold to ASCII letters.
const COMMON_PIECES: [&str; 16] = [
    "task", "Task", "TASK", "spawn", "_block", "ing", "self.", "(", ");\n", " ", "    ", " = ",
    "a", "k", "42", "/",
];
const RARE_PIECES: [&str; 8] =
    ["taſk", "tas\u{212a}", "é", "Énorme", "привет", "ПРИ", "漢字", "\0"];
const REGEX_ATOMS: [&str; 16] = [
    r"\w",
    r"\s",
    r"\d",
    ".",
    "(?s:.)",
    "[ak]",
    "[tTé]",
    "[^a]",
    "[éÉ]",
    r"\b",
    r"\B",
    "^",
    "$",
    "(?m:^)",
    r"(?-u:\b)",
    r"(?-u:\xC5)",
];

fn generate_text(random: &mut StdRng, piece_count: usize, rare_share: f64) -> String {
    let choose_piece = |_| {
        let is_rare = random.random_bool(rare_share);
        *if is_rare { &RARE_PIECES[..] } else { &COMMON_PIECES }.choose(random).unwrap()
    };
    (0..piece_count).map(choose_piece).collect()
}

fn generate_regex(random: &mut StdRng, depth: u32) -> String {
    let part_count = random.random_range(1..=3);
    let generate_part = |_| match random.random_range(0..if depth == 0 { 5 } else { 8 }) {
        0..3 => regex::escape(&generate_text(random, 1, 0.1)),
        3..5 => REGEX_ATOMS.choose(random).unwrap().to_string(),
        5 => format!("({}|{})", generate_regex(random, depth - 1), generate_regex(random, 0)),
        6 => format!("(?i:{})", generate_regex(random, depth - 1)),
        _ => {
            let quantifier = ["?", "*", "+", "{2}", "{1,2}", "{4}"].choose(random).unwrap();
            format!("({}){quantifier}", generate_regex(random, depth - 1))
        }
    };
    (0..part_count).map(generate_part).collect()
}

fn generate_filter(random: &mut StdRng, depth: u32) -> Filter {
    let generate_operands =
        |random: &mut StdRng| Vec::from_iter((0..3).map(|_| generate_filter(random, depth - 1)));
    let predicate = match random.random_range(0..if depth == 0 { 8 } else { 12 }) {
        0..5 => Predicate::Regex(generate_regex(random, 2)),
        5 => {
            let literal = generate_text(random, 2, 0.0);
            let template = ["*#*", "#*", "*#", "*{#,k4}*a*"].choose(random).unwrap();
            let pattern = template.replace('#', &literal);
            Predicate::Glob { pattern, case_insensitive: random.random() }
        }
        6 => Predicate::ContainsTokenSequence(create_text_query("task spawn")),
        7 => return create_filter("size", Predicate::Compare(Comparison::Lt, Value::Int(20))),
        8 => return Filter::And(generate_operands(random)),
        9 => return Filter::Or(generate_operands(random)),
        _ => return Filter::Not(Box::new(generate_filter(random, depth - 1))),
    };
    create_filter(["text", "text", "titles"].choose(random).unwrap(), predicate)
}

fn generate_document(random: &mut StdRng, schema: &Schema, id: u64) -> Document {
    let mut generate_string = || {
        let piece_count = *[0, 1, 30, 150, 250].choose(random).unwrap();
        let rare_share = *[0.0, 0.0, 0.0, 0.02, 0.3].choose(random).unwrap();
        generate_text(random, piece_count, rare_share)
    };
    let titles = (0..id % 3).map(|_| Value::String(generate_string()));
    let mut values = vec![("titles", Value::Array(titles.collect()))];
    if !id.is_multiple_of(11) {
        values.push(("text", Value::String(format!("{}marker{}x", generate_string(), id % 100))));
    }
    values.push(("size", Value::Int(random.random_range(0..50))));
    create_document(schema, Id::Uint(id), values)
}

/// The same rows in segments that are too small for an index, and in a large one with deletions.
static NAMESPACES: LazyLock<[Namespace; 2]> = LazyLock::new(|| {
    let mut schema = create_schema(ScalarType::Uint);
    for name in ["text", "titles"] {
        let attribute = schema.attributes.get_mut(name).unwrap();
        (attribute.glob, attribute.regex, attribute.fuzzy) = (true, true, true);
    }
    let random = &mut StdRng::seed_from_u64(0);
    let documents = Vec::from_iter((0..1500).map(|id| generate_document(random, &schema, id)));
    let [mut small, mut large] = [(); 2].map(|()| Namespace::new(schema.clone()));
    documents.chunks(100).for_each(|chunk| small.add_segment(chunk, &[], false));
    large.add_segment(&documents[100..], &documents[..100], false);
    large.add_segment(&documents[..100], &[], true);
    assert!(large.snapshot.segments[0].segment.is_built_for(&schema));
    [small, large]
});

fn create_count(filter: Filter) -> Query {
    Query::Aggregate(AggregateQuery {
        aggregates: vec![
            ("count".into(), Aggregate::Count),
            ("sum".into(), Aggregate::Sum("size".into())),
        ],
        filter: Some(filter),
        group_by: Vec::new(),
        limit: 1,
    })
}

#[track_caller]
fn assert_equal_to_scan(namespaces: &[Namespace], filter: Filter) {
    let rankings = [create_ordering("size"), Ranking::Score(create_bm25("task a"))];
    let mut request =
        create_request(rankings.map(|r| create_query(r, Some(filter.clone()))).into());
    request.queries.push(create_count(filter.clone()));
    let Namespace { snapshot, documents, .. } = &namespaces[0];
    let expected = Reference { schema: &snapshot.schema, documents }.execute_request(&request);
    for namespace in namespaces {
        let actual = namespace.run_request(&request).0.unwrap();
        assert_results_match(actual, expected.clone(), &format!("{filter:?}"));
    }
}

#[test]
fn random_patterns_equal_a_linear_scan_with_and_without_an_index() {
    for seed in 0..300 {
        let filter = generate_filter(&mut StdRng::seed_from_u64(seed), seed as u32 % 3);
        assert_equal_to_scan(&NAMESPACES[usize::from(seed % 8 != 0)..], filter);
    }
}

#[test]
fn fuzzy_equals_a_linear_scan_with_and_without_an_index() {
    let Namespace { snapshot, documents, .. } = &NAMESPACES[0];
    let random = &mut StdRng::seed_from_u64(0);
    let texts = documents.iter().filter_map(|d| d.get_value(snapshot.schema.attributes["text"].id));
    let texts = Vec::from_iter(texts.flat_map(Value::iter_strings).filter(|text| text.len() > 100));
    for case in 0..120 {
        let distance = case % 3;
        let characters = texts.choose(random).unwrap().chars().skip(random.random_range(0..20));
        let mut characters = Vec::from_iter(characters.take(random.random_range(12..24)));
        for _ in 0..random.random_range(0..=3) {
            let index = random.random_range(0..characters.len());
            let replacement = *['a', 'K', 'é', '漢', '😀'].choose(random).unwrap();
            match random.random_range(0..3) {
                0 => characters[index] = replacement,
                1 => characters.insert(index, replacement),
                _ => _ = characters.remove(index),
            }
        }
        let (text, case_sensitive) = (characters.into_iter().collect(), random.random());
        let query = FuzzyQuery { text, distance: Some(distance), case_sensitive };
        let filter =
            create_filter(["text", "titles"][usize::from(case % 5 == 0)], Predicate::Fuzzy(query));
        assert_equal_to_scan(&NAMESPACES[..], filter.clone());
        let request = QueryRequest { queries: vec![create_count(filter)], fusion: None };
        let expected = NAMESPACES[1].run_request(&request).0.unwrap();
        assert_eq!(run_partitioned(&NAMESPACES[1], &request, &vec![vec![1], vec![0]]).0, expected);
    }
}

/// Returns the lines that match by themselves, and those of the matches between them that need a line feed.
fn find_matching_lines(text: &str, pattern: &str) -> Vec<usize> {
    use regex_automata::{Input, meta, util::syntax};
    let regex = (meta::Regex::builder().syntax(syntax::Config::new().utf8(false)))
        .configure(meta::Config::new().utf8_empty(false).nfa_size_limit(None))
        .build(pattern)
        .unwrap();
    let find_matches = |range| regex.find_iter(Input::new(text).range(range)).map(|m| m.range());
    let (mut matches, mut start) = (Vec::new(), 0);
    for line in text.split('\n') {
        matches.extend(find_matches(start..start + line.len()));
        start += line.len() + 1;
    }
    let includes_ends = matches.is_empty() || pattern.contains(r"\n") || pattern.contains('\n');
    let gap_starts = [0].into_iter().chain(matches.iter().map(|range| range.end));
    let gap_ends = matches.iter().map(|range| range.start).chain([text.len()]);
    let gaps = Vec::from_iter(gap_starts.zip(gap_ends).map(|(start, end)| start..end));
    matches.extend(gaps.into_iter().flat_map(find_matches).filter(|range| {
        let bytes = &text.as_bytes()[range.clone()];
        if includes_ends { bytes } else { bytes.trim_ascii() }.contains(&b'\n')
    }));
    let find_line = |offset| 1 + text.as_bytes()[..offset].iter().filter(|&&b| b == b'\n').count();
    let mut lines = Vec::from_iter(
        matches
            .iter()
            .flat_map(|m| find_line(m.start)..=find_line(m.start.max(m.end.saturating_sub(1)))),
    );
    lines.sort_unstable();
    lines.dedup();
    lines
}

#[test]
fn highlighted_lines_are_those_of_all_matches_in_every_unit() {
    let mut line_count = 0;
    for seed in 0..200 {
        let pattern = generate_regex(&mut StdRng::seed_from_u64(seed), 2);
        let highlight = Highlight {
            attribute: "text".into(),
            queries: Vec::new(),
            patterns: Vec::new(),
            boundary: FragmentBoundary::Line,
            fragment_limit: 1024,
            offset_unit: Some(OffsetUnit::Utf8),
        };
        let filter = create_filter("text", Predicate::Regex(pattern.clone()));
        let request = create_request(vec![RowQuery {
            projection: Projection::Include(vec!["text".into()]),
            computed_attributes: vec![("lines".into(), ComputedAttribute::Highlight(highlight))],
            ..create_query(create_ordering("size"), Some(filter))
        }]);
        let results = NAMESPACES[1].run_request(&request).0.unwrap();
        assert_eq!(run_partitioned(&NAMESPACES[1], &request, &vec![vec![1], vec![0]]).0, results);
        let QueryResult::Rows(rows) = &results[0] else { panic!("expected rows") };
        for row in rows {
            let text = row.attributes[0].1.iter_strings().next().unwrap();
            let mut actual = Vec::new();
            for fragment in &row.highlights[0].1 {
                let (first, [start, end]) =
                    (fragment.line_number.unwrap(), fragment.fragment_range.unwrap());
                let count = fragment.text.split('\n').count();
                assert_eq!(
                    Vec::from_iter(text.split('\n').skip(first - 1).take(count)).join("\n"),
                    fragment.text
                );
                assert_eq!(text[start..end], fragment.text);
                actual.extend(first..first + count);
            }
            assert_eq!(actual, find_matching_lines(text, &pattern), "{pattern:?} in {text:?}");
            line_count += actual.len();
        }
    }
    assert!(line_count > 1000, "{line_count} lines");
}

#[test]
fn rare_patterns_equal_a_linear_scan() {
    let alternatives = Vec::from_iter((50..1500).map(|number| format!("marker{number}x")));
    let exponential_dfa = "(?s-u)a.{24}k.{12}42task";
    for pattern in [
        "",
        "^$",
        "(?i)task42",
        "taſk4",
        "[a&&b]",
        r"\w{1,255}\(",
        exponential_dfa,
        &alternatives.join("|"),
    ] {
        assert_equal_to_scan(
            &NAMESPACES[1..],
            create_filter("text", Predicate::Regex(pattern.into())),
        );
    }
}

#[test]
fn patterns_read_few_rows_of_a_large_segment() {
    let schema = Schema::clone(&NAMESPACES[1].snapshot.schema);
    let random = &mut StdRng::seed_from_u64(1);
    let documents = Vec::from_iter((0..15_000).map(|id| generate_document(random, &schema, id)));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents, &[], false);
    let assert_reads = |query: Query, share_max: f64| {
        let request = QueryRequest { queries: vec![query], fusion: None };
        let (results, rounds) = namespace.run_request(&request);
        let reference = Reference { schema: &namespace.snapshot.schema, documents: &documents };
        assert_results_match(results.unwrap(), reference.execute_request(&request), "");
        let share = namespace.compute_read_share(&rounds);
        assert!(
            rounds.len() <= 2 && share < share_max,
            "{} rounds read {share}: {request:?}",
            rounds.len()
        );
    };
    let create_regex = |pattern: &str| create_filter("text", Predicate::Regex(pattern.into()));
    let create_page = |filter| {
        let projection = Projection::Include(vec!["text".into()]);
        Query::Rows(RowQuery { projection, ..create_query(create_ordering("id"), Some(filter)) })
    };
    assert_reads(create_page(create_regex("(?i)MARKER17x")), 0.03);
    assert_reads(create_page(create_regex(r"task\w*")), 0.03);
    assert_reads(create_page(create_regex(r"\d{8}")), 0.2);
    let few_rows = create_filter("id", Predicate::Compare(Comparison::Lt, Value::Uint(20)));
    assert_reads(create_count(Filter::And(vec![create_regex(r"\d{6}"), few_rows])), 0.03);
    assert_reads(create_count(create_regex(r"\d{6}")), 0.2);

    // A tenth of the rows takes one round for a tenth of the scan.
    let live = namespace.snapshot.segments[0].clone();
    let estimate_size = |query| {
        let request = QueryRequest { queries: vec![query], fusion: None };
        (
            estimate_scan_size(
                &namespace.snapshot.schema,
                &live.segment,
                &request,
                &PatternPermit::assume_pool_thread(),
            ),
            request,
        )
    };
    assert_eq!(estimate_size(create_page(create_regex("marker17x"))).0, 0);
    let (scan_size, request) = estimate_size(create_count(create_regex(r"\d{6}")));
    namespace.snapshot.segments[0] = live.restrict_rows(3000..4500);
    let (results, rounds) = namespace.run_request(&request);
    assert!(matches!(results.unwrap()[..], [QueryResult::Aggregates(_)]));
    let read_size = namespace.compute_read_share(&rounds) * live.segment.get_data_length() as f64;
    let share = read_size / scan_size as f64;
    assert!(rounds.len() == 1 && (0.08..0.13).contains(&share), "{share} of {scan_size} bytes");
}

/// Returns the first segment of the large namespace, once for each of `ranges` of its rows.
fn split_segment(ranges: &[Range<u32>]) -> Namespace {
    let Namespace { snapshot, objects, .. } = &NAMESPACES[1];
    let mut part = Namespace::new(Schema::clone(&snapshot.schema));
    part.objects.clone_from(objects);
    let segments = ranges.iter().map(|range| snapshot.segments[0].restrict_rows(range.clone()));
    part.snapshot.segments.extend(segments);
    part
}

#[test]
fn ranges_of_a_segment_add_up_to_its_counts_and_statistics() {
    let [whole, parts] =
        [&[0..0, 0..9999][..], &[0..7, 7..7, 7..1030, 1030..1500]].map(split_segment);
    for seed in 0..30 {
        let filter = generate_filter(&mut StdRng::seed_from_u64(seed), seed as u32 % 2);
        let request = QueryRequest { queries: vec![create_count(filter)], fusion: None };
        assert_eq!(parts.run_request(&request).0, whole.run_request(&request).0, "{request:?}");
    }
    let filter = create_filter("text", Predicate::Regex("k".into()));
    let ranking = Ranking::Score(create_bm25("task a"));
    let request = create_request(vec![create_query(ranking, Some(filter))]);
    let request = &BoundRequest::bind(
        &whole.snapshot.schema,
        &request,
        &PatternPermit::assume_pool_thread(),
        || Ok(()),
    )
    .unwrap();
    let [actual, expected] = [&parts, &whole].map(|namespace| {
        let task = Task::ReadStatistics { query_index: 0, scope: ScoreScope::Ranking };
        let output = namespace.run_plan(|reader| async move {
            execute_task(&namespace.snapshot, &reader, request, task).await
        });
        let Ok(TaskOutput::Statistics(statistics)) = output.0 else { panic!("no statistics") };
        statistics
    });
    assert_eq!(actual, expected);
}

#[test]
fn corrupt_data_gives_an_error_or_a_result() {
    NAMESPACES[1..].iter().for_each(assert_corruption_is_detected);
}

fn assert_corruption_is_detected(namespace: &Namespace) {
    let Namespace { snapshot, objects, .. } = namespace;
    let is_corrupt = |&seed: &u64| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut objects = objects.clone();
        for object in objects.values_mut() {
            let mut bytes = object.to_vec();
            (0..100).for_each(|_| *bytes.choose_mut(random).unwrap() = random.random());
            *object = bytes.into();
        }
        let (snapshot, documents) = (snapshot.clone(), Vec::new());
        let namespace = Namespace { snapshot, documents, objects };
        let request =
            QueryRequest { queries: vec![create_count(generate_filter(random, 1))], fusion: None };
        matches!(namespace.run_request(&request).0, Err(IndexError::Corrupt(_)))
    };
    assert!((0..200).filter(is_corrupt).count() > 0);
}

#[test]
fn long_repeated_strings_keep_their_dictionary() {
    /// The size of the same rows in format version 1, which has no pattern indexes.
    const VERSION_1_SIZE: u64 = 1_141_218;
    let schema = create_schema(ScalarType::Uint);
    let create_row = |id: u64| {
        let path = Value::String(format!("{}{}.java", "directory/".repeat(20), id / 10));
        Document { id: Id::Uint(id), attributes: vec![(schema.attributes["path"].id, path)] }
    };
    let documents = Vec::from_iter((0..20_000).map(create_row));
    let mut namespace = Namespace::new(schema.clone());
    namespace.add_segment(&documents, &[], false);
    let size = namespace.snapshot.segments[0].segment.get_data_length();
    assert!(size <= VERSION_1_SIZE, "{size} bytes exceed the {VERSION_1_SIZE} of version 1");
}
