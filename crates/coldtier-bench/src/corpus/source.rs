//! The contents of one namespace, by row index.

use std::ops::Range;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::model::{Document, Filter, Write, get_ancestors};

/// The revision of an edit that deletes a directory.
pub const DELETED_REVISION: u32 = u32::MAX;

/// What a user typed or pasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    /// A sentence of about 9 terms.
    Prose,
    /// A chunk that is not in the namespace.
    Code,
}

impl QueryKind {
    /// Both kinds.
    pub const ALL: [Self; 2] = [Self::Prose, Self::Code];
}

/// The text of a query and its embedding.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryInput {
    /// The operand of keyword search.
    pub text: String,
    /// The operand of vector search.
    pub vector: Vec<f32>,
}

/// A deterministic source of a namespace's rows and queries. The rows of a file are adjacent.
pub trait Source: Send + Sync {
    /// Returns the number of rows, which is at least 1.
    fn get_row_count(&self) -> usize;

    /// Returns the number of dimensions of each vector.
    fn get_dimension_count(&self) -> usize;

    /// Returns the rows of the file that contains `row_index`.
    fn get_file_rows(&self, row_index: usize) -> Range<usize>;

    /// Returns the path of the file that contains `row_index`.
    fn get_path(&self, row_index: usize) -> String;

    /// Returns a row as it is loaded (`revision` 0) or as an edit rewrites it.
    fn generate_document(&self, row_index: usize, revision: u32) -> Document;

    /// Returns the query that `seed` selects.
    fn generate_query(&self, kind: QueryKind, seed: u64) -> QueryInput;

    /// Returns `rows` at revision 0, generated in parallel.
    fn generate_documents(&self, rows: Range<usize>) -> Vec<Document> {
        rows.into_par_iter().map(|row_index| self.generate_document(row_index, 0)).collect()
    }

    /// Returns the write that deletes by path the whole files `rows` and upserts `revision`. With
    /// [`DELETED_REVISION`], `rows` must be those of a directory.
    fn generate_edit(&self, rows: Range<usize>, revision: u32) -> Write {
        if revision == DELETED_REVISION {
            let (first, last) = (self.get_path(rows.start), self.get_path(rows.end - 1));
            let common = get_ancestors(&first).zip(get_ancestors(&last)).filter(|(a, b)| a == b);
            let delete_filter = common.last().map(|(path, _)| Filter::InDirectory(path.to_owned()));
            return Write { delete_filter, ..Write::default() };
        }
        let upserts: Vec<_> = rows.map(|index| self.generate_document(index, revision)).collect();
        let mut paths: Vec<_> = upserts.iter().map(|document| document.path.clone()).collect();
        paths.dedup();
        Write { delete_filter: Some(Filter::PathIn(paths)), upserts, ..Write::default() }
    }
}

/// Even rows keep their id in every revision and odd rows get a new one, so an edit both
/// overwrites rows and depends on its delete by path. `base_id` is below 2^32.
pub(super) fn get_revised_id(base_id: u64, revision: u32) -> u64 {
    if base_id.is_multiple_of(2) { base_id } else { base_id | (u64::from(revision) << 32) }
}
