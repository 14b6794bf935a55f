//! The queries of each class.

use coldtier_index::model::*;
use rand::prelude::*;

use crate::corpus::{Record, get_language};

const FILTER_QUERY_COUNT: usize = 200;

const LISTED_ROW_COUNT: usize = 1000;

const REGEXES: [&str; 6] = [
    r"(?i)deadlock",
    r"return -?\w+;?",
    r"\w+\s*=\s*\w+\(",
    r"\d{4}-\d{2}-\d{2}",
    r"\b[0-9a-f]{40}\b",
    r"[A-Z]{3}\d{9}",
];
const PHRASES: [&str; 3] = ["if not", "is not the same as", "the number of"];

/// Returns the name and the requests of each class.
pub(crate) fn list_classes(
    chunks: &[Record],
    queries: &[Record],
    query_vectors: &[Vec<f32>],
    has_regex: bool,
) -> Vec<(String, Vec<QueryRequest>)> {
    let mut random = StdRng::seed_from_u64(0);
    let paths = Vec::from_iter(chunks.choose_multiple(&mut random, FILTER_QUERY_COUNT));
    let directories = Vec::from_iter(
        paths.iter().map(|record| create_directory_filter(&record.path, &mut random)),
    );
    let languages = paths.iter().map(|record| create_language_filter(&record.path));
    let mut classes = Vec::new();
    for kind in ["prose", "code", "word", "identifier"] {
        let texts = || queries.iter().filter(|query| query.kind == kind).map(|query| &query.text);
        classes.push((kind.into(), texts().map(|text| create_search(text, None, 10)).collect()));
        if matches!(kind, "prose" | "code") {
            let requests = texts().map(|text| create_search(text, None, 100));
            classes.push((format!("{kind}, top 100"), requests.collect()));
            let inputs = queries.iter().zip(query_vectors).filter(|(query, _)| query.kind == kind);
            let requests = inputs.clone().map(|(_, vector)| create_vector_search(vector));
            classes.push((format!("vector, {kind}"), requests.collect()));
            let requests = inputs.map(|(query, vector)| create_hybrid_search(&query.text, vector));
            classes.push((format!("hybrid, {kind}"), requests.collect()));
            let pairs = texts().zip(directories.clone());
            let requests = pairs.map(|(text, filter)| create_search(text, Some(filter), 10));
            classes.push((format!("{kind} in a directory"), requests.collect()));
        }
    }
    let create_ordering = |attribute: &str| {
        Ranking::Attributes(vec![SortKey { attribute: attribute.into(), descending: false }])
    };
    for attribute in ["id", "path"] {
        let create_page = |filter: &Filter| {
            create_request(create_ordering(attribute), Some(filter.clone()), LISTED_ROW_COUNT)
        };
        classes.push((
            format!("list rows by {attribute}"),
            directories[..20].iter().map(create_page).collect(),
        ));
    }
    let listings =
        directories[..20].iter().map(|filter| create_aggregate(filter.clone(), &["path"]));
    classes.push(("list files".into(), listings.collect()));
    classes.push(("count, directory".into(), directories.into_iter().map(create_count).collect()));
    classes.push(("count, language".into(), languages.map(create_count).collect()));
    let regexes = REGEXES.iter().filter(|_| has_regex);
    let regexes = regexes.map(|&regex| (format!("regex {regex}"), Predicate::Regex(regex.into())));
    let phrases = PHRASES.map(|phrase| {
        (format!("phrase {phrase}"), Predicate::ContainsTokenSequence(create_text_query(phrase)))
    });
    for (name, predicate) in regexes.chain(phrases) {
        let filter = Filter::Attribute("text".into(), predicate);
        classes.push((format!("count, {name}"), vec![create_count(filter.clone())]));
        let by_id = create_ordering("id");
        classes.push((format!("first 10, {name}"), vec![create_request(by_id, Some(filter), 10)]));
    }
    classes.retain(|(_, requests)| !requests.is_empty());
    classes
}

/// Selects a random ancestor of `path`.
pub(crate) fn create_directory_filter(path: &str, random: &mut StdRng) -> Filter {
    let end = path.match_indices('/').choose(random).map_or(0, |(index, _)| index + 1);
    let pattern = format!("{}**", &path[..end]);
    Filter::Attribute("path".into(), Predicate::Glob { pattern, case_insensitive: false })
}

pub(crate) fn create_language_filter(path: &str) -> Filter {
    let language = Value::String(get_language(path).into());
    Filter::Attribute("language".into(), Predicate::Compare(Comparison::Eq, language))
}

fn create_text_query(text: &str) -> TextQuery {
    TextQuery { input: TextInput::Text(text.into()), last_as_prefix: false }
}

pub(crate) fn create_search(text: &str, filter: Option<Filter>, limit: usize) -> QueryRequest {
    let score = Score::Bm25("text".into(), create_text_query(text));
    create_request(Ranking::Score(score), filter, limit)
}

pub(crate) fn create_vector_search(vector: &[f32]) -> QueryRequest {
    let query = VectorQuery::new("vector".into(), vector.to_vec());
    create_request(Ranking::ApproximateNearest(query), None, 10)
}

pub(crate) fn create_hybrid_search(text: &str, vector: &[f32]) -> QueryRequest {
    let queries =
        [create_vector_search(vector).queries, create_search(text, None, 10).queries].concat();
    let fusion =
        RankFusion { rank_constant: 60.0, weights: vec![1.0; 2], limit: Some(10), offset: 0 };
    QueryRequest { queries, fusion: Some(fusion) }
}

fn create_request(ranking: Ranking, filter: Option<Filter>, limit: usize) -> QueryRequest {
    let query = RowQuery {
        ranking,
        filter,
        limit,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(vec!["path".into(), "text".into()]),
        computed_attributes: Vec::new(),
    };
    QueryRequest { queries: vec![Query::Rows(query)], fusion: None }
}

fn create_count(filter: Filter) -> QueryRequest {
    create_aggregate(filter, &[])
}

fn create_aggregate(filter: Filter, keys: &[&str]) -> QueryRequest {
    let create_key = |&key: &&str| GroupKey {
        label: key.into(),
        expression: key.into(),
        for_each_unique: false,
    };
    let query = AggregateQuery {
        aggregates: vec![("count".into(), Aggregate::Count)],
        filter: Some(filter),
        group_by: keys.iter().map(create_key).collect(),
        limit: LISTED_ROW_COUNT,
    };
    QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None }
}
