//! The documents, writes and queries that the workloads use, independent of the wire format.

use std::fmt;

use half::f16;
use serde::{Deserialize, Serialize};

/// One chunk of a source file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// The primary key.
    pub id: u64,
    /// The file's path, with `/` as the separator.
    pub path: String,
    /// The file's extension.
    pub language: String,
    /// The line number at which the chunk starts.
    pub start_line: u32,
    /// The chunk's text, indexed with the `code` tokenizer.
    pub text: String,
    /// The embedding, compared by cosine distance.
    #[serde(skip)]
    pub vector: Vec<f16>,
}

/// A predicate on documents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    /// The path is one of these.
    PathIn(Vec<String>),
    /// The path is in this directory (no trailing slash) or one of its descendants.
    InDirectory(String),
    /// The path ends with this text, which has no slash.
    PathEndsWith(String),
    /// The start line is at least this.
    StartLineAtLeast(u32),
    /// The language equals this.
    LanguageEquals(String),
    /// The id is at least this.
    IdAtLeast(u64),
    /// The operand does not match.
    Not(Box<Filter>),
    /// Every operand matches.
    And(Vec<Filter>),
    /// Some operand matches.
    Or(Vec<Filter>),
}

impl Filter {
    /// Reports whether `document` satisfies the filter.
    pub fn matches_document(&self, document: &Document) -> bool {
        match self {
            Self::PathIn(paths) => paths.contains(&document.path),
            Self::InDirectory(directory) => {
                document.path.strip_prefix(directory).is_some_and(|rest| rest.starts_with('/'))
            }
            Self::PathEndsWith(suffix) => document.path.ends_with(suffix),
            Self::StartLineAtLeast(line) => document.start_line >= *line,
            Self::LanguageEquals(language) => document.language == *language,
            Self::IdAtLeast(id) => document.id >= *id,
            Self::Not(operand) => !operand.matches_document(document),
            Self::And(operands) => operands.iter().all(|filter| filter.matches_document(document)),
            Self::Or(operands) => operands.iter().any(|filter| filter.matches_document(document)),
        }
    }
}

/// One atomic write. `delete_filter` applies before `deleted_ids` and `upserts`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Write {
    /// Deletes the documents that match.
    pub delete_filter: Option<Filter>,
    /// Deletes these ids.
    pub deleted_ids: Vec<u64>,
    /// Inserts or replaces these documents.
    pub upserts: Vec<Document>,
}

/// The order of a query's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ranking {
    /// Ascending id.
    Id,
    /// Ascending cosine distance to this vector; approximate.
    Vector(Vec<f32>),
    /// Descending BM25 score of this text.
    Keyword(String),
    /// Reciprocal rank fusion of the `top_k` rows of a vector and of a keyword subquery.
    Hybrid {
        /// The operand of the vector subquery.
        vector: Vec<f32>,
        /// The operand of the keyword subquery.
        text: String,
    },
}

/// A strongly consistent search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The order of the rows.
    pub ranking: Ranking,
    /// Restricts the rows.
    pub filter: Option<Filter>,
    /// The maximum number of rows.
    pub top_k: usize,
    /// Whether rows omit `path` and `text`.
    pub ids_only: bool,
}

/// One row of a query response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultRow {
    /// The document's id.
    pub id: u64,
    /// The distance or score; 0 for [`Ranking::Id`].
    #[serde(rename = "$dist", default)]
    pub score: f64,
    /// The document's path, unless the query has `ids_only`.
    pub path: Option<String>,
    /// The document's text, unless the query has `ids_only`.
    pub text: Option<String>,
}

impl fmt::Display for Query {
    /// Omits the operands of the ranking, which are long.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranking = match self.ranking {
            Ranking::Id => "id",
            Ranking::Vector(_) => "vector",
            Ranking::Keyword(_) => "keyword",
            Ranking::Hybrid { .. } => "hybrid",
        };
        write!(formatter, "ranking={ranking} top_k={} filter={:?}", self.top_k, self.filter)
    }
}

/// Returns the directories that contain `path`, outermost first.
pub(crate) fn get_ancestors(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(offset, _)| &path[..offset])
}
