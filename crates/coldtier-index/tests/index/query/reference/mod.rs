//! A linear scan over documents. It shares only the tokenizer with the code under test.

mod filter;
mod score;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use coldtier_index::model::*;
use coldtier_index::query::{QueryResult, ResultRow};
use coldtier_index::text::Tokenizer;

/// Evaluates requests on the live documents of a namespace.
pub(super) struct Reference<'a> {
    pub(super) schema: &'a Schema,
    pub(super) documents: &'a [Document],
}

pub(super) fn compare_values(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::Null, Value::Null) => Ordering::Equal,
        (Value::Null, _) => Ordering::Less,
        (_, Value::Null) => Ordering::Greater,
        (Value::String(left), Value::String(right)) => left.cmp(right),
        (Value::Uuid(left), Value::Uuid(right)) => left.cmp(right),
        (Value::Bool(left), Value::Bool(right)) => left.cmp(right),
        _ => convert_to_number(left).partial_cmp(&convert_to_number(right)).unwrap(),
    }
}

pub(super) fn compare_lists(left: &[Value], right: &[Value]) -> Ordering {
    left.iter().zip(right).fold(Ordering::Equal, |order, (a, b)| order.then(compare_values(a, b)))
}

fn convert_to_number(value: &Value) -> Option<f64> {
    match *value {
        Value::Int(value) | Value::Datetime(value) => Some(value as f64),
        Value::Uint(value) => Some(value as f64),
        Value::Float(value) => Some(value),
        _ => None,
    }
}

fn list_elements(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(elements) => elements,
        scalar => std::slice::from_ref(scalar),
    }
}

/// Rounds away the error that depends on the order of additions, so that equal scores tie.
fn round_score(score: f64) -> f64 {
    format!("{score:.10e}").parse().unwrap()
}

impl Reference<'_> {
    pub(super) fn get_value(&self, document: &Document, name: &str) -> Value {
        match self.schema.attributes.get(name) {
            Some(attribute) => document.get_value(attribute.id).cloned().unwrap_or(Value::Null),
            None => document.id.clone().into(),
        }
    }

    fn map_values<T>(&self, name: &str, convert: impl Fn(&Value) -> T) -> Vec<T> {
        self.documents.iter().map(|document| convert(&self.get_value(document, name))).collect()
    }

    fn tokenize_value(&self, name: &str, value: &Value) -> Vec<String> {
        let mut tokens = Vec::new();
        Tokenizer::new(self.schema.attributes[name].full_text.as_ref().unwrap())
            .for_each_value_token(value.iter_strings(), |token| tokens.push(token.to_owned()));
        tokens
    }

    /// Returns each query token and whether it is a prefix.
    fn tokenize_query(&self, name: &str, query: &TextQuery) -> Vec<(String, bool)> {
        let text = match &query.input {
            TextInput::Text(text) => text.clone(),
            TextInput::Tokens(tokens) => tokens.join(" "),
        };
        let tokenize = |text: &str| self.tokenize_value(name, &Value::String(text.into()));
        let (earlier_words, last_word) = text.rsplit_once(' ').unwrap_or(("", &text));
        let (mut last_tokens, mut prefix) = (tokenize(last_word), None);
        if query.last_as_prefix && !last_tokens.is_empty() {
            // The whole word is the prefix.
            prefix = Some((last_tokens.remove(0), true));
        }
        let exact = tokenize(earlier_words).into_iter().chain(last_tokens);
        exact.map(|token| (token, false)).chain(prefix).collect()
    }

    pub(super) fn list_matches(&self, filter: &Option<Filter>) -> Vec<usize> {
        let matches = self.evaluate_filter(filter.as_ref().unwrap_or(&Filter::And(Vec::new())));
        (0..matches.len()).filter(|&row| matches[row]).collect()
    }

    /// Returns the index and the score of each row of the page.
    fn rank_rows(&self, query: &RowQuery) -> Vec<(usize, Option<f64>)> {
        let mut rows = self.list_matches(&query.filter);
        rows.sort_by_key(|&row| &self.documents[row].id);
        let mut scores = Vec::new();
        match &query.ranking {
            Ranking::ApproximateNearest(vector) | Ranking::ExactNearest(vector) => {
                scores = self.compute_distances(vector);
                rows.sort_by(|&a, &b| scores[a].total_cmp(&scores[b]));
            }
            Ranking::Score(score) => {
                scores = self.compute_scores(score);
                rows.retain(|&row| scores[row] > 0.0);
                rows.sort_by(|&a, &b| scores[b].total_cmp(&scores[a]));
            }
            Ranking::Attributes(keys) => {
                for key in keys.iter().rev() {
                    let values = self.map_values(&key.attribute, Value::clone);
                    rows.sort_by(|&a, &b| {
                        let (a, b) = if key.descending { (b, a) } else { (a, b) };
                        compare_values(&values[a], &values[b])
                    });
                }
            }
        }
        if let Some(LimitPerKey { attributes, limit }) = &query.limit_per_key {
            let mut counts = BTreeMap::new();
            rows.retain(|&row| {
                let key = attributes.iter().map(|name| self.get_value(&self.documents[row], name));
                let count = counts.entry(format!("{:?}", key.collect::<Vec<_>>())).or_insert(0);
                *count += 1;
                *count <= *limit
            });
        }
        let page = rows.into_iter().skip(query.offset).take(query.limit);
        page.map(|row| (row, scores.get(row).copied())).collect()
    }

    /// Returns the rows with the attributes of all `queries`, sorted by name.
    fn project_rows(&self, queries: &[&RowQuery], page: &[(usize, Option<f64>)]) -> QueryResult {
        let mut columns = BTreeMap::new();
        for query in queries.iter().rev() {
            for name in self.schema.attributes.keys().filter(|name| match &query.projection {
                Projection::Include(names) => names.contains(name),
                Projection::Exclude(names) => !names.contains(name),
            }) {
                columns.insert(name.clone(), self.map_values(name, Value::clone));
            }
            for (label, computed) in &query.computed_attributes {
                let values = match computed {
                    ComputedAttribute::Highlight(_) => unreachable!("no highlight is generated"),
                    ComputedAttribute::Score(score) => self.compute_scores(score),
                    ComputedAttribute::VectorDistance(vector) => self.compute_distances(vector),
                };
                columns.insert(label.clone(), values.into_iter().map(Value::Float).collect());
            }
        }
        let rows = page.iter().map(|&(row, score)| {
            let values = columns.iter().map(|(name, values)| (name.clone(), values[row].clone()));
            let attributes = values.filter(|(_, value)| *value != Value::Null).collect();
            ResultRow {
                packed_attributes: None,
                packed_arrays: Vec::new(),
                id: self.documents[row].id.clone(),
                score,
                attributes,
                highlights: Vec::new(),
            }
        });
        QueryResult::Rows(rows.collect())
    }

    fn aggregate_rows(&self, query: &AggregateQuery, rows: &[usize]) -> NamedValues {
        let compute_value = |aggregate: &Aggregate| {
            let Aggregate::Sum(RowExpression::Attribute(name)) = aggregate else {
                return Value::Uint(rows.len() as u64);
            };
            let values = rows.iter().map(|&row| self.get_value(&self.documents[row], name));
            let sum = values.filter_map(|value| convert_to_number(&value)).sum();
            match self.schema.attributes[name].value_type {
                ValueType::Scalar(ScalarType::Int) => Value::Int(sum as i64),
                _ => Value::Float(sum),
            }
        };
        query.aggregates.iter().map(|(label, a)| (label.clone(), compute_value(a))).collect()
    }

    fn execute_aggregate(&self, query: &AggregateQuery) -> QueryResult {
        let rows = self.list_matches(&query.filter);
        if query.group_by.is_empty() {
            return QueryResult::Aggregates(self.aggregate_rows(query, &rows));
        }
        let mut entries: Vec<_> = rows.into_iter().map(|row| (Vec::new(), row)).collect();
        for group_key in &query.group_by {
            let extend_key = |(key, row): (Vec<Value>, usize)| {
                let value =
                    self.get_value(&self.documents[row], group_key.expression.list_attributes()[0]);
                let mut elements = list_elements(&value).to_vec();
                elements.resize(elements.len().max(1), Value::Null);
                elements.into_iter().map(move |element| ([&key[..], &[element]].concat(), row))
            };
            entries = entries.into_iter().flat_map(extend_key).collect();
        }
        entries.sort_by(|a, b| compare_lists(&a.0, &b.0));
        entries.dedup();
        let groups = entries.chunk_by(|a, b| a.0 == b.0).take(query.limit).map(|group| {
            let rows: Vec<_> = group.iter().map(|entry| entry.1).collect();
            let labels = query.group_by.iter().map(|key| key.label.clone());
            labels.zip(group[0].0.clone()).chain(self.aggregate_rows(query, &rows)).collect()
        });
        QueryResult::Groups(groups.collect())
    }

    fn execute_fusion(&self, queries: &[&RowQuery], fusion: &RankFusion) -> QueryResult {
        let mut scores = BTreeMap::new();
        for (query, weight) in queries.iter().zip(&fusion.weights) {
            for (index, (row, _)) in self.rank_rows(query).into_iter().enumerate() {
                let rank = index as f64 + 1.0;
                *scores.entry(row).or_insert(0.0) += weight / (fusion.rank_constant + rank);
            }
        }
        let mut rows: Vec<(usize, f64)> = scores.into_iter().collect();
        rows.sort_by_key(|&(row, _)| &self.documents[row].id);
        rows.sort_by(|a, b| b.1.total_cmp(&a.1));
        let limit = fusion.limit.unwrap_or(queries.iter().map(|query| query.limit).max().unwrap());
        let page = rows.into_iter().skip(fusion.offset).take(limit);
        let page: Vec<_> = page.map(|(row, score)| (row, Some(round_score(score)))).collect();
        self.project_rows(queries, &page)
    }

    pub(super) fn execute_request(&self, request: &QueryRequest) -> Vec<QueryResult> {
        if let Some(fusion) = &request.fusion {
            let queries = request.queries.iter().map(|query| match query {
                Query::Rows(query) => query,
                Query::Aggregate(_) => unreachable!("fusion excludes aggregates"),
            });
            return vec![self.execute_fusion(&queries.collect::<Vec<_>>(), fusion)];
        }
        let results = request.queries.iter().map(|query| match query {
            Query::Rows(query) => self.project_rows(&[query], &self.rank_rows(query)),
            Query::Aggregate(query) => self.execute_aggregate(query),
        });
        results.collect()
    }
}

/// Asserts that `actual` equals the output of [`Reference::execute_request`], except for the order
/// of attributes and the error that [`round_score`] introduces.
#[track_caller]
pub(super) fn assert_results_match(
    actual: Vec<QueryResult>,
    expected: Vec<QueryResult>,
    message: &str,
) {
    let align_score = |actual: &mut f64, expected: f64| {
        // The order of additions can move a score across a rounding boundary.
        let neighbors = [*actual * (1.0 - 1e-14), *actual * (1.0 + 1e-14)];
        if neighbors.map(round_score).contains(&round_score(expected)) {
            *actual = expected;
        }
    };
    assert_eq!(actual.len(), expected.len(), "{message}");
    for results in actual.into_iter().zip(expected) {
        let (QueryResult::Rows(actual), QueryResult::Rows(expected)) = results else {
            assert_eq!(results.0, results.1, "{message}");
            continue;
        };
        assert_eq!(actual.len(), expected.len(), "{message}");
        for (mut actual, expected) in actual.into_iter().zip(expected) {
            actual.score.iter_mut().zip(expected.score).for_each(|(a, e)| align_score(a, e));
            actual.attributes.sort_by(|a, b| a.0.cmp(&b.0));
            for entries in actual.attributes.iter_mut().zip(&expected.attributes) {
                if let ((_, Value::Float(actual)), (_, Value::Float(expected))) = entries {
                    align_score(actual, *expected);
                }
            }
            assert_eq!(actual, expected, "{message}");
        }
    }
}
