//! A linear scan over documents. It shares only the tokenizer with the code under test.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use coldtier_index::model::*;
use coldtier_index::text::Tokenizer;

/// Evaluates requests on the live documents of a namespace.
pub(super) struct Reference<'a> {
    pub(super) schema: &'a Schema,
    pub(super) documents: &'a [Document],
}

fn compare_values(left: &Value, right: &Value) -> Ordering {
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

fn compare_lists(left: &[Value], right: &[Value]) -> Ordering {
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

fn evaluate_comparison(value: &Value, comparison: Comparison, operand: &Value) -> bool {
    let ordering = compare_values(value, operand);
    match comparison {
        Comparison::Eq => ordering.is_eq(),
        Comparison::Lt => ordering.is_lt(),
        Comparison::Lte => ordering.is_le(),
        Comparison::Gt => ordering.is_gt(),
        Comparison::Gte => ordering.is_ge(),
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
pub(super) fn round_score(score: f64) -> f64 {
    format!("{score:.10e}").parse().unwrap()
}

impl Reference<'_> {
    fn get_value(&self, document: &Document, name: &str) -> Value {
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
            .for_each_value_token(value, |token| tokens.push(token.to_owned()));
        tokens
    }

    /// Returns each query token and whether it is a prefix.
    fn tokenize_query(&self, name: &str, query: &TextQuery) -> Vec<(String, bool)> {
        let text = match &query.input {
            TextInput::Text(text) => text.clone(),
            TextInput::Tokens(tokens) => tokens.join(" "),
        };
        let tokens = self.tokenize_value(name, &Value::String(text));
        let prefix_position = if query.last_as_prefix { tokens.len() } else { 0 };
        tokens.into_iter().zip(1..).map(|(token, n)| (token, n == prefix_position)).collect()
    }

    /// Returns, for each document, whether it matches.
    pub(super) fn evaluate_filter(&self, filter: &Filter) -> Vec<bool> {
        let count_matches = |filters: &[Filter]| {
            let operands: Vec<_> = filters.iter().map(|f| self.evaluate_filter(f)).collect();
            (0..self.documents.len()).map(move |row| operands.iter().filter(|m| m[row]).count())
        };
        match filter {
            Filter::And(filters) => count_matches(filters).map(|n| n == filters.len()).collect(),
            Filter::Or(filters) => count_matches(filters).map(|n| n > 0).collect(),
            Filter::Not(filter) => self.evaluate_filter(filter).iter().map(|m| !m).collect(),
            Filter::Attribute(name, predicate) => self.evaluate_predicate(name, predicate),
        }
    }

    fn evaluate_predicate(&self, name: &str, predicate: &Predicate) -> Vec<bool> {
        let match_elements = |is_match: &dyn Fn(&Value) -> bool| {
            self.map_values(name, |value| list_elements(value).iter().any(is_match))
        };
        match predicate {
            Predicate::Compare(comparison, operand) => {
                self.map_values(name, |value| evaluate_comparison(value, *comparison, operand))
            }
            Predicate::In(operands) => self.map_values(name, |value| {
                operands.contains(value)
                    || list_elements(value).iter().any(|e| operands.contains(e))
            }),
            Predicate::AnyCompare(comparison, operand) => {
                match_elements(&|element| evaluate_comparison(element, *comparison, operand))
            }
            Predicate::Glob { pattern, case_insensitive } => {
                let mut builder = globset::GlobBuilder::new(pattern);
                let glob = builder.case_insensitive(*case_insensitive).build().unwrap();
                let matcher = glob.compile_matcher();
                match_elements(&|e| matches!(e, Value::String(text) if matcher.is_match(text)))
            }
            Predicate::Regex(pattern) => {
                let regex = regex::Regex::new(pattern).unwrap();
                match_elements(&|e| matches!(e, Value::String(text) if regex.is_match(text)))
            }
            Predicate::ContainsAllTokens(query)
            | Predicate::ContainsAnyToken(query)
            | Predicate::ContainsTokenSequence(query) => {
                let query = self.tokenize_query(name, query);
                self.map_values(name, |value| self.match_tokens(name, value, predicate, &query))
            }
            Predicate::CompareWithNew(..) => unreachable!("only write conditions have $ref_new"),
        }
    }

    fn match_tokens(
        &self,
        name: &str,
        value: &Value,
        predicate: &Predicate,
        query: &[(String, bool)],
    ) -> bool {
        let is_match = |(expected, is_prefix): &(String, bool), token: &String| {
            token == expected || *is_prefix && token.starts_with(expected)
        };
        let tokens = self.tokenize_value(name, value);
        let is_present = |expected| tokens.iter().any(|token| is_match(expected, token));
        match predicate {
            Predicate::ContainsAnyToken(_) => query.iter().any(is_present),
            _ if query.is_empty() => *value != Value::Null,
            Predicate::ContainsAllTokens(_) => query.iter().all(is_present),
            _ => list_elements(value).iter().any(|element| {
                let tokens = self.tokenize_value(name, element);
                let mut windows = tokens.windows(query.len());
                windows.any(|window| query.iter().zip(window).all(|(q, t)| is_match(q, t)))
            }),
        }
    }

    fn compute_bm25(&self, name: &str, query: &TextQuery) -> Vec<f64> {
        let &FullTextOptions { k1, b, k3, .. } =
            self.schema.attributes[name].full_text.as_ref().unwrap();
        let rows = self.map_values(name, |value| self.tokenize_value(name, value));
        let count: f64 = self.map_values(name, |v| f64::from(*v != Value::Null)).iter().sum();
        let mean_length = rows.iter().map(Vec::len).sum::<usize>() as f64 / count;
        let mut query_frequencies = BTreeMap::new();
        for token in self.tokenize_query(name, query) {
            *query_frequencies.entry(token).or_insert(0.0) += 1.0;
        }
        let mut scores = vec![0.0; rows.len()];
        for ((term, is_prefix), qf) in query_frequencies {
            let df = rows.iter().filter(|tokens| tokens.contains(&term)).count() as f64;
            let idf = (1.0 + (count - df + 0.5) / (df + 0.5)).ln();
            for (score, tokens) in scores.iter_mut().zip(&rows) {
                let tf = tokens.iter().filter(|token| **token == term).count() as f64;
                if is_prefix {
                    *score += f64::from(tokens.iter().any(|token| token.starts_with(&term)));
                } else if tf > 0.0 {
                    let norm = k1 * (1.0 - b + b * tokens.len() as f64 / mean_length);
                    *score += idf * tf * (k1 + 1.0) / (tf + norm) * (k3 + 1.0) * qf / (k3 + qf);
                }
            }
        }
        scores
    }

    /// Returns the score of each document, or `None` if it depends on a missing value.
    fn evaluate_score(&self, score: &Score) -> Vec<Option<f64>> {
        let map_operand = |operand, function: &dyn Fn(f64) -> f64| {
            self.evaluate_score(operand).into_iter().map(|x| x.map(function)).collect()
        };
        let fold_operands = |operands: &[Score], combine: fn(f64, f64) -> f64| {
            let operands: Vec<_> = operands.iter().map(|s| self.evaluate_score(s)).collect();
            let fold_row = |row: usize| operands.iter().filter_map(|s| s[row]).fold(0.0, combine);
            (0..self.documents.len()).map(fold_row).map(Some).collect()
        };
        let compute_powers = |x: f64, curve: &Curve| {
            (x.max(0.0).powf(curve.exponent), curve.midpoint.powf(curve.exponent))
        };
        match score {
            Score::Bm25(name, query) => {
                self.compute_bm25(name, query).into_iter().map(Some).collect()
            }
            Score::Filter(filter) => {
                self.evaluate_filter(filter).into_iter().map(|m| Some(m.into())).collect()
            }
            Score::Attribute(name) => self.map_values(name, convert_to_number),
            Score::Sum(operands) => fold_operands(operands, |a, b| a + b),
            Score::Max(operands) => fold_operands(operands, f64::max),
            Score::Product(weight, operand) => map_operand(operand, &|x| weight * x),
            Score::Distance(operand, origin) => {
                map_operand(operand, &|x| (x - convert_to_number(origin).unwrap()).abs())
            }
            Score::Saturate(operand, curve) => map_operand(operand, &|x| {
                let (x, midpoint) = compute_powers(x, curve);
                x / (x + midpoint)
            }),
            Score::Decay(operand, curve) => map_operand(operand, &|x| {
                let (x, midpoint) = compute_powers(x, curve);
                midpoint / (x + midpoint)
            }),
        }
    }

    fn compute_scores(&self, score: &Score) -> Vec<f64> {
        let scores = self.evaluate_score(score).into_iter();
        scores.map(|score| round_score(score.filter(|&x| x > 0.0).unwrap_or(0.0))).collect()
    }

    fn compute_distances(&self, query: &VectorQuery) -> Vec<f64> {
        self.map_values(&query.attribute, |value| {
            let Value::Vector(Vector::F32(vector)) = value else { panic!("{value:?}") };
            vector.iter().zip(&query.vector).map(|(a, b)| f64::from(a - b).powi(2)).sum()
        })
    }

    fn list_matches(&self, filter: &Option<Filter>) -> Vec<usize> {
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
                    ComputedAttribute::Score(score) => self.compute_scores(score),
                    ComputedAttribute::VectorDistance(vector) => self.compute_distances(vector),
                };
                columns.insert(label.clone(), values.into_iter().map(Value::Float).collect());
            }
        }
        let rows = page.iter().map(|&(row, score)| {
            let values = columns.iter().map(|(name, values)| (name.clone(), values[row].clone()));
            let attributes = values.filter(|(_, value)| *value != Value::Null).collect();
            ResultRow { id: self.documents[row].id.clone(), score, attributes }
        });
        QueryResult::Rows(rows.collect())
    }

    fn aggregate_rows(&self, query: &AggregateQuery, rows: &[usize]) -> NamedValues {
        let compute_value = |aggregate: &Aggregate| {
            let Aggregate::Sum(name) = aggregate else { return Value::Uint(rows.len() as u64) };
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
                let value = self.get_value(&self.documents[row], &group_key.attribute);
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

/// Converts `results` to the form that [`Reference::execute_request`] returns.
pub(super) fn normalize_results(mut results: Vec<QueryResult>) -> Vec<QueryResult> {
    for result in &mut results {
        let QueryResult::Rows(rows) = result else { continue };
        for row in rows {
            row.score = row.score.map(round_score);
            row.attributes.sort_by(|a, b| a.0.cmp(&b.0));
            for (_, value) in &mut row.attributes {
                if let Value::Float(number) = value {
                    *number = round_score(*number);
                }
            }
        }
    }
    results
}
