//! Scores and distances, by linear scan.

use std::collections::BTreeMap;

use coldtier_index::model::*;

use super::{Reference, convert_to_number, round_score};

impl Reference<'_> {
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
            let has_value =
                |row: usize| operands.is_empty() || operands.iter().any(|s| s[row].is_some());
            (0..self.documents.len()).map(|row| has_value(row).then(|| fold_row(row))).collect()
        };
        let compute_powers = |x: f64, curve: &Curve| {
            (x.max(0.0).powf(curve.exponent), curve.midpoint.powf(curve.exponent))
        };
        match score {
            Score::Bm25(name, query) => {
                let has_values = self.map_values(name, |value| *value != Value::Null);
                let scores = self.compute_bm25(name, query).into_iter().zip(has_values);
                scores.map(|(score, has_value)| has_value.then_some(score)).collect()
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

    pub(super) fn compute_scores(&self, score: &Score) -> Vec<f64> {
        let scores = self.evaluate_score(score).into_iter();
        scores.map(|score| round_score(score.filter(|&x| x > 0.0).unwrap_or(0.0))).collect()
    }

    pub(super) fn compute_distances(&self, query: &VectorQuery) -> Vec<f64> {
        self.map_values(&query.attribute, |value| {
            let Value::Vector(Vector::F32(vector)) = value else { panic!("{value:?}") };
            vector.iter().zip(&query.vector).map(|(a, b)| f64::from(a - b).powi(2)).sum()
        })
    }
}
