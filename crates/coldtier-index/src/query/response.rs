//! The results of a request.

use serde::{Deserialize, Serialize};

use super::packed_values::{PackedArray, PackedValues};
use crate::model::{Fragment, Id, NamedValues};

/// One result for each subquery, or a single one after fusion.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryResponse {
    /// The results.
    pub results: Vec<QueryResult>,
    /// The vector codes that approximate searches have scored, in whole blocks.
    pub scanned_code_count: u64,
}

/// The result of a subquery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryResult {
    /// Ranked rows.
    Rows(Vec<ResultRow>),
    /// Aggregates over all matching rows.
    Aggregates(NamedValues),
    /// For each group, its key and then its aggregates.
    Groups(Vec<NamedValues>),
}

/// A returned row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultRow {
    /// The id.
    pub id: Id,
    /// The distance or score; `None` when ordering by attributes.
    pub score: Option<f64>,
    /// The projected attributes that the row has, then the computed ones.
    pub attributes: NamedValues,
    /// In a result of very many values, this holds all of them but the vectors.
    pub packed_attributes: Option<PackedValues>,
    /// Further attributes: the arrays that would take too much memory if they were decoded.
    pub packed_arrays: Vec<PackedArray>,
    /// The result of each [`ComputedAttribute::Highlight`](crate::model::ComputedAttribute), with its label.
    #[serde(with = "positional_highlights")]
    pub highlights: Vec<(String, Vec<Fragment>)>,
}

impl ResultRow {
    /// Returns the memory of the row beyond the logical size of its values.
    pub(super) fn estimate_overhead(&self) -> usize {
        let attributes = self.attributes.iter().map(|(name, value)| value.get_overhead_size(name));
        size_of::<Self>()
            + attributes.sum::<usize>()
            + self.packed_attributes.as_ref().map_or(0, PackedValues::count_header_bytes)
            + self.packed_arrays.iter().map(PackedArray::count_header_bytes).sum::<usize>()
    }
}

/// The JSON form of a [`Fragment`] omits fields, which a positional encoding cannot represent.
mod positional_highlights {
    use serde::{Deserializer, Serializer};

    use super::*;

    type Highlights = Vec<(String, Vec<Fragment>)>;

    pub(super) fn serialize<S: Serializer>(
        highlights: &Highlights,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(highlights.iter().map(|(label, fragments)| {
            let fields = fragments.iter().map(|f| {
                (&f.text, f.fragment_range, &f.match_ranges, f.array_index, f.line_number)
            });
            (label, Vec::from_iter(fields))
        }))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Highlights, D::Error> {
        let create_fragment = |(text, fragment_range, match_ranges, array_index, line_number)| {
            Fragment { text, fragment_range, match_ranges, array_index, line_number }
        };
        let highlights = Vec::<(String, Vec<_>)>::deserialize(deserializer)?.into_iter();
        Ok(highlights
            .map(|(label, fields)| (label, fields.into_iter().map(create_fragment).collect()))
            .collect())
    }
}
