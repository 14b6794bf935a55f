//! Estimates the CPU time of a query on cached data, to choose the thread that runs it.
//!
//! The constants are nanoseconds, from the measurements in `journal/past-figures.md`.

use coldtier_index::model::{
    Aggregate, Comparison, ComputedAttribute, Filter, Predicate, Projection, Query, QueryRequest,
    Ranking, RowQuery, Score, TextInput, TextQuery, is_simple_glob,
};

/// A longer query would delay the other tasks of an async thread noticeably. A handoff to the pool
/// and back takes 100 to 200 microseconds of CPU time on a busy virtual machine.
const INLINE_COST_MAX: f64 = 2e6;

const RESULT_ROW_COST: f64 = 3000.0;
const OPERATOR_COST: f64 = 2000.0;
const LIST_VALUE_COST: f64 = 1000.0;
const TEXT_BYTE_COST: f64 = 100.0;

/// Reports whether `request` should run on the pool, in a namespace of `row_count` rows.
pub(crate) fn is_expensive(request: &QueryRequest, row_count: u64) -> bool {
    let mut estimate = Estimate::default();
    request.queries.iter().for_each(|query| estimate.add_query(query));
    estimate.is_expensive(row_count)
}

/// Reports whether binding `request` should run on the pool, since it compiles patterns or converts
/// long lists.
pub fn is_binding_expensive(request: &QueryRequest) -> bool {
    is_expensive(request, 0)
}

/// Like [`is_expensive`], for finding the rows that match `filter`.
pub(crate) fn is_filter_expensive(filter: &Filter, row_count: u64) -> bool {
    let mut estimate = Estimate::default();
    estimate.add_filter(filter);
    estimate.is_expensive(row_count)
}

#[derive(Default)]
struct Estimate {
    fixed: f64,
    /// The cost for each row of the namespace.
    per_row: f64,
}

impl Estimate {
    fn is_expensive(&self, row_count: u64) -> bool {
        self.fixed + self.per_row * row_count as f64 > INLINE_COST_MAX
    }

    fn add_operator(&mut self, per_row: f64) {
        self.fixed += OPERATOR_COST;
        self.per_row += per_row;
    }

    fn add_query(&mut self, query: &Query) {
        let filter = match query {
            Query::Rows(query) => {
                self.add_row_query(query);
                &query.filter
            }
            Query::Aggregate(query) => {
                for (_, aggregate) in &query.aggregates {
                    let operator_count =
                        aggregate.get_expression().map(|e| e.count_operators() as f64);
                    self.add_operator(match (aggregate, operator_count) {
                        (_, None) => 0.1,
                        (Aggregate::Sum(_) | Aggregate::Average(_), Some(count)) => 15.0 * count,
                        (_, Some(count)) => 60.0 * count,
                    });
                }
                for key in &query.group_by {
                    self.fixed += RESULT_ROW_COST * query.limit as f64;
                    let cost = if key.for_each_unique { 100.0 } else { 15.0 };
                    self.add_operator(cost * key.expression.count_operators() as f64);
                }
                &query.filter
            }
        };
        filter.iter().for_each(|filter| self.add_filter(filter));
    }

    fn add_row_query(&mut self, query: &RowQuery) {
        self.fixed += RESULT_ROW_COST * (query.limit as f64 + query.offset as f64);
        let (Projection::Include(names) | Projection::Exclude(names)) = &query.projection;
        self.fixed += LIST_VALUE_COST * names.len() as f64;
        match &query.ranking {
            Ranking::ApproximateNearest(nearest) => {
                self.add_operator(2.0 + 0.012 * nearest.vector.len() as f64);
            }
            Ranking::ExactNearest(nearest) => {
                self.add_operator(200.0 + 0.3 * nearest.vector.len() as f64);
            }
            Ranking::Attributes(keys) => self.add_operator(2.0 * keys.len() as f64),
            Ranking::Score(score) => self.add_score(score),
        }
        if query.limit_per_key.is_some() {
            // It ranks more rows until enough keys differ, in the worst case all of them.
            self.add_operator(200.0);
        }
        for (_, attribute) in &query.computed_attributes {
            match attribute {
                ComputedAttribute::Score(score) => self.add_score(score),
                // It tokenizes stored text, whose length is not known yet.
                ComputedAttribute::Highlight(_) => self.fixed += INLINE_COST_MAX,
                ComputedAttribute::VectorDistance(_) => {}
            }
        }
    }

    fn add_score(&mut self, score: &Score) {
        match score {
            Score::Bm25(_, text) => self.add_text(text),
            Score::Filter(filter) => {
                // Its matches tie.
                self.add_operator(10.0);
                self.add_filter(filter);
            }
            Score::Attribute(_) => self.add_operator(15.0),
            Score::Sum(scores) | Score::Max(scores) => {
                self.add_operator(0.5);
                scores.iter().for_each(|score| self.add_score(score));
            }
            Score::Product(_, score) => self.add_score(score),
            Score::Distance(score, _) | Score::Saturate(score, _) | Score::Decay(score, _) => {
                self.add_operator(5.0);
                self.add_score(score);
            }
        }
    }

    fn add_text(&mut self, text: &TextQuery) {
        let length = match &text.input {
            TextInput::Text(text) => text.len(),
            TextInput::Tokens(tokens) => tokens.iter().map(|token| token.len() + 1).sum(),
        } as f64;
        self.fixed += TEXT_BYTE_COST * length;
        self.add_operator(if text.last_as_prefix { 30.0 } else { 2.0 } + 0.008 * length);
    }

    fn add_filter(&mut self, filter: &Filter) {
        match filter {
            Filter::And(filters) | Filter::Or(filters) => {
                self.add_operator(0.01);
                filters.iter().for_each(|filter| self.add_filter(filter));
            }
            Filter::Not(filter) => self.add_filter(filter),
            Filter::Attribute(_, predicate) => self.add_predicate(predicate),
        }
    }

    fn add_predicate(&mut self, predicate: &Predicate) {
        match predicate {
            Predicate::Compare(..) | Predicate::CompareWithNew(..) => self.add_operator(1.0),
            Predicate::AnyCompare(Comparison::Eq, _) => self.add_operator(2.0),
            Predicate::AnyCompare(..) => self.add_operator(5.0),
            Predicate::In(values) => {
                self.fixed += LIST_VALUE_COST * values.len() as f64;
                self.add_operator(2.0);
            }
            Predicate::Glob { pattern, case_insensitive: false } if is_simple_glob(pattern) => {
                self.fixed += TEXT_BYTE_COST * pattern.len() as f64;
                self.add_operator(5.0);
            }
            // Their time depends on the automaton and the text, whose sizes are not known yet.
            Predicate::Glob { .. } | Predicate::Regex(_) | Predicate::Fuzzy(_) => {
                self.fixed += INLINE_COST_MAX;
                self.add_operator(200.0);
            }
            Predicate::ContainsAllTokens(text) | Predicate::ContainsAnyToken(text) => {
                self.add_text(text);
            }
            Predicate::ContainsTokenSequence(text) => {
                self.add_text(text);
                self.add_operator(5000.0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use coldtier_index::model::{Projection, VectorQuery};

    use super::*;

    fn create_query(ranking: Ranking, glob: &str) -> Query {
        let predicate = Predicate::Glob { pattern: glob.into(), case_insensitive: false };
        Query::Rows(RowQuery {
            ranking,
            filter: Some(Filter::Attribute("path".into(), predicate)),
            limit: 10,
            offset: 0,
            limit_per_key: None,
            projection: Projection::Include(Vec::new()),
            computed_attributes: Vec::new(),
        })
    }

    #[test]
    fn only_short_queries_run_inline() {
        let vector = VectorQuery::new("vector".into(), vec![1.0; 768]);
        let text = TextQuery { input: TextInput::Text("a".repeat(512)), last_as_prefix: false };
        let bm25 = Score::Bm25("text".into(), text);
        let nearest = create_query(Ranking::ApproximateNearest(vector.clone()), "src/**");
        let keyword = create_query(Ranking::Score(bm25.clone()), "**/*.rs");
        for (queries, row_count, expected) in [
            (vec![nearest.clone(), keyword.clone()], 50_000, false),
            (vec![nearest.clone()], 1_000_000, true),
            (vec![nearest; 16], 50_000, true),
            (vec![create_query(Ranking::ExactNearest(vector), "src/**")], 50_000, true),
            (vec![create_query(Ranking::Score(bm25.clone()), "**/a*/*.rs")], 50_000, true),
            (vec![create_query(Ranking::Score(bm25.clone()), "*a????*b")], 1, true),
            (vec![create_query(Ranking::Score(Score::Sum(vec![bm25; 1000])), "*")], 100, true),
        ] {
            let request = QueryRequest { queries, fusion: None };
            assert_eq!(is_expensive(&request, row_count), expected, "{row_count} rows");
        }
    }
}
