//! Decides whether the outputs of units with different schemas can be merged.
//!
//! Each unit binds the request to its own schema, and evaluates its filter alone. Only the values that
//! the coordinator compares or sums must mean the same in all units.

use std::collections::BTreeSet;

use crate::model::{
    ComputedAttribute, Filter, ID_ATTRIBUTE, IndexError, Query, QueryRequest, Ranking, Result,
    Schema, Score, ValueType,
};

/// The attributes that rank, group or score the rows of a request.
#[derive(Default)]
pub struct MergedAttributes<'a>(BTreeSet<&'a str>);

impl<'a> MergedAttributes<'a> {
    /// Adds those of `request`.
    pub fn add_request(&mut self, request: &'a QueryRequest) {
        for query in &request.queries {
            match query {
                Query::Rows(query) => {
                    match &query.ranking {
                        Ranking::ApproximateNearest(target) | Ranking::ExactNearest(target) => {
                            self.add_names([&target.attribute]);
                        }
                        Ranking::Attributes(keys) => {
                            self.add_names(keys.iter().map(|key| &key.attribute));
                        }
                        Ranking::Score(score) => self.add_score(score),
                    }
                    self.add_names(query.limit_per_key.iter().flat_map(|cap| &cap.attributes));
                    for (_, computed) in &query.computed_attributes {
                        match computed {
                            ComputedAttribute::Score(score) => self.add_score(score),
                            ComputedAttribute::VectorDistance(target) => {
                                self.add_names([&target.attribute]);
                            }
                            _ => {}
                        }
                    }
                }
                Query::Aggregate(query) => {
                    let inputs = query.aggregates.iter().filter_map(|(_, a)| a.get_expression());
                    let expressions =
                        query.group_by.iter().map(|key| &key.expression).chain(inputs);
                    self.0.extend(expressions.flat_map(|expression| expression.list_attributes()));
                }
            }
        }
    }

    /// Fails if one of the attributes differs between `schema` and `expected`.
    pub fn check_schema(&self, schema: &Schema, expected: &Schema) -> Result<()> {
        for &name in &self.0 {
            let [actual_form, expected_form] = [schema, expected].map(|s| describe_form(s, name));
            let get_options = |s: &'_ Schema| s.attributes.get(name)?.full_text.clone();
            let difference = if actual_form != expected_form {
                format!("has {actual_form}, expected {expected_form}")
            } else if get_options(schema) != get_options(expected) {
                "has other full_text_search options".to_owned()
            } else {
                continue;
            };
            return Err(IndexError::InvalidRequest(format!("attribute {name:?} {difference}")));
        }
        Ok(())
    }

    fn add_names(&mut self, names: impl IntoIterator<Item = &'a String>) {
        self.0.extend(names.into_iter().map(String::as_str));
    }

    fn add_score(&mut self, score: &'a Score) {
        match score {
            Score::Bm25(name, _) | Score::Attribute(name) => self.add_names([name]),
            Score::Filter(filter) => self.add_filter(filter),
            _ => score.get_operands().iter().for_each(|operand| self.add_score(operand)),
        }
    }

    fn add_filter(&mut self, filter: &'a Filter) {
        match filter {
            Filter::And(filters) | Filter::Or(filters) => {
                filters.iter().for_each(|filter| self.add_filter(filter));
            }
            Filter::Not(filter) => self.add_filter(filter),
            Filter::Attribute(name, _) => self.add_names([name]),
        }
    }
}

/// Distances between the same vectors are comparable in any element type.
fn describe_form(schema: &Schema, name: &str) -> String {
    let value_type = match name {
        ID_ATTRIBUTE => schema.id_type.map(ValueType::Scalar),
        _ => schema.attributes.get(name).map(|attribute| attribute.value_type),
    };
    match value_type {
        Some(ValueType::Vector(column)) => format!("the metric {}", column.metric),
        Some(value_type) => format!("type {value_type}"),
        None => "no type".to_owned(),
    }
}
