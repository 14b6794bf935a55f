//! Filters, by linear scan.

#![expect(clippy::disallowed_types, reason = "the reference shares no code with the index")]

use coldtier_index::model::*;
use coldtier_index::text::Tokenizer;

use super::{Reference, compare_values, list_elements};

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

impl Reference<'_> {
    /// Returns, for each document, whether it matches.
    pub(in crate::query) fn evaluate_filter(&self, filter: &Filter) -> Vec<bool> {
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
                builder.case_insensitive(*case_insensitive).empty_alternates(true);
                let matcher = builder.build().unwrap().compile_matcher();
                match_elements(&|e| matches!(e, Value::String(text) if matcher.is_match(text)))
            }
            Predicate::Regex(pattern) => {
                let regex =
                    regex::bytes::RegexBuilder::new(pattern).size_limit(1 << 30).build().unwrap();
                match_elements(
                    &|e| matches!(e, Value::String(text) if regex.is_match(text.as_bytes())),
                )
            }
            Predicate::Fuzzy(query) => match_elements(
                &|e| matches!(e, Value::String(text) if has_near_substring(text, query)),
            ),
            Predicate::ContainsAllTokens(query) | Predicate::ContainsAnyToken(query) => {
                self.map_values(name, |value| self.match_tokens(name, value, predicate, query))
            }
            Predicate::ContainsTokenSequence(query) => {
                let words = self.list_words(name, &query.input.get_texts().join(" "));
                self.map_values(name, |value| self.match_sequence(name, value, &words))
            }
            Predicate::CompareWithNew(..) => unreachable!("only write conditions have $ref_new"),
        }
    }

    fn match_tokens(
        &self,
        name: &str,
        value: &Value,
        predicate: &Predicate,
        text_query: &TextQuery,
    ) -> bool {
        let mut query = self.tokenize_query(name, text_query);
        if let (Predicate::ContainsAllTokens(_), Some((prefix, true))) = (predicate, query.last()) {
            let complete_query = TextQuery { last_as_prefix: false, ..text_query.clone() };
            if self.match_tokens(name, value, predicate, &complete_query) {
                return true;
            }
            // Otherwise the last part of an identifier is incomplete.
            if self.list_words(name, prefix).len() > 1 {
                query.remove(query.len() - 2);
            }
        }
        let is_match = |(expected, is_prefix): &(String, bool), token: &String| {
            token == expected || *is_prefix && token.starts_with(expected)
        };
        let tokens = self.tokenize_value(name, value);
        let is_present = |expected| tokens.iter().any(|token| is_match(expected, token));
        let has_parts = |(token, is_prefix): &(String, bool)| {
            let texts = text_query.input.get_texts().iter().flat_map(|text| text.split(' '));
            let identifiers = texts.filter(|text| !is_prefix && text.eq_ignore_ascii_case(token));
            let mut part_lists = identifiers.map(|identifier| self.list_words(name, identifier));
            part_lists.any(|parts| parts.len() > 1 && self.match_sequence(name, value, &parts))
        };
        match predicate {
            Predicate::ContainsAnyToken(_) => query.iter().any(is_present),
            _ => {
                *value != Value::Null
                    && query.iter().all(|token| is_present(token) || has_parts(token))
            }
        }
    }

    fn match_sequence(&self, name: &str, value: &Value, expected: &[String]) -> bool {
        if expected.is_empty() {
            return *value != Value::Null;
        }
        list_elements(value).iter().any(|element| {
            let Value::String(text) = element else { return false };
            self.list_words(name, text).windows(expected.len()).any(|window| window == expected)
        })
    }

    fn list_words(&self, name: &str, text: &str) -> Vec<String> {
        let mut words = Vec::new();
        // A word above `max_token_length` separates its neighbors.
        let options = self.schema.attributes[name].full_text.as_ref().unwrap();
        Tokenizer::new(&FullTextOptions { max_token_length: u8::MAX, ..*options })
            .for_each_word(text, |word| words.push(word.to_owned()));
        words
    }
}

/// Sellers' dynamic program: the edit distance of each prefix of the query to a suffix of the text so far.
fn has_near_substring(text: &str, query: &FuzzyQuery) -> bool {
    let Some(distance_max) = query.distance else { return false };
    let fold = |c: char| match query.case_sensitive {
        true => c,
        false => c.to_uppercase().flat_map(char::to_lowercase).next().unwrap(),
    };
    let pattern = Vec::from_iter(query.text.chars().map(fold));
    let mut distances = Vec::from_iter(0..=pattern.len());
    text.chars().map(fold).any(|character| {
        let mut diagonal = 0;
        for (index, &expected) in pattern.iter().enumerate() {
            let substitution = diagonal + usize::from(character != expected);
            diagonal = distances[index + 1];
            distances[index + 1] = substitution.min(diagonal + 1).min(distances[index] + 1);
        }
        distances[pattern.len()] <= distance_max.into()
    })
}
