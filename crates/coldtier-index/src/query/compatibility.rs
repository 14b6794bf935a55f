//! Decides whether the outputs of units with different schemas can be merged.
//!
//! Each unit binds the request to its own schema, and evaluates its filter alone. Only the values that
//! the coordinator compares or sums must mean the same in all units.

use std::collections::BTreeSet;
use std::fmt::Debug;

use crate::model::{
    ComputedAttribute, Filter, FullTextOptions, ID_ATTRIBUTE, IndexError, Query, QueryRequest,
    Ranking, Result, Schema, Score, ValueType,
};

/// The attributes that rank, group or score the rows of a request.
#[derive(Default)]
pub struct MergedAttributes<'a> {
    names: BTreeSet<&'a str>,
    /// Those of them whose tokens may count toward a score.
    scored_names: BTreeSet<&'a str>,
}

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
                    self.names
                        .extend(expressions.flat_map(|expression| expression.list_attributes()));
                }
            }
        }
    }

    /// Fails if one of the attributes differs between `schema` and `expected`.
    pub fn check_schema(&self, schema: &Schema, expected: &Schema) -> Result<()> {
        for &name in &self.names {
            let [actual_form, expected_form] = [schema, expected].map(|s| describe_form(s, name));
            let get_options = |s: &'_ Schema| s.attributes.get(name)?.full_text.clone();
            let difference = if actual_form != expected_form {
                format!("has {actual_form}, expected {expected_form}")
            } else if self.scored_names.contains(name)
                && get_options(schema) != get_options(expected)
            {
                let options = describe_difference(get_options(schema), get_options(expected));
                format!("has other full_text_search options: {options}")
            } else {
                continue;
            };
            return Err(IndexError::InvalidRequest(format!("attribute {name:?} {difference}")));
        }
        Ok(())
    }

    fn add_names(&mut self, names: impl IntoIterator<Item = &'a String>) {
        self.names.extend(names.into_iter().map(String::as_str));
    }

    fn add_scored_name(&mut self, name: &'a str) {
        self.names.insert(name);
        self.scored_names.insert(name);
    }

    fn add_score(&mut self, score: &'a Score) {
        match score {
            Score::Bm25(name, _) => self.add_scored_name(name),
            Score::Attribute(name) => self.add_names([name]),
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
            Filter::Attribute(name, _) => self.add_scored_name(name),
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

/// Names each option that differs, with the values that a schema would have.
fn describe_difference(
    actual: Option<FullTextOptions>,
    expected: Option<FullTextOptions>,
) -> String {
    let (Some(actual), Some(expected)) = (actual, expected) else {
        return "only one namespace enables it".to_owned();
    };
    let differences = (list_options(&actual).into_iter().zip(list_options(&expected)))
        .filter(|(actual, expected)| actual != expected)
        .map(|((name, actual), (_, expected))| format!("{name} is {actual}, expected {expected}"));
    Vec::from_iter(differences).join("; ")
}

fn list_options(options: &FullTextOptions) -> [(&'static str, String); 11] {
    let FullTextOptions { tokenizer, language, .. } = options;
    [
        ("tokenizer", describe_variant(tokenizer, tokenizer.get_revision_name())),
        ("language", describe_variant(language, language.get_revision_name())),
        ("k1", options.k1.to_string()),
        ("b", options.b.to_string()),
        ("k3", options.k3.to_string()),
        ("case_sensitive", options.case_sensitive.to_string()),
        ("stemming", options.stemming.to_string()),
        ("remove_stopwords", options.remove_stopwords.to_string()),
        ("ascii_folding", options.ascii_folding.to_string()),
        ("unicode_normalization", options.unicode_normalization.to_string()),
        ("max_token_length", options.max_token_length.to_string()),
    ]
}

/// Returns the quoted name of `variant` in a schema: its `revision`, or else its identifier in snake case.
fn describe_variant(variant: impl Debug, revision: Option<&str>) -> String {
    let mut name = String::new();
    for character in format!("{variant:?}").chars() {
        name.extend((character.is_uppercase() && !name.is_empty()).then_some('_'));
        name.push(character.to_ascii_lowercase());
    }
    format!("{:?}", revision.unwrap_or(&name))
}
