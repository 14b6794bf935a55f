//! Reads back every acknowledged write of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::checker::CheckReport;
use crate::client::{Client, decode_rows};
use crate::corpus::{Corpus, DELETED_REVISION, Source};
use crate::driver::merge_ranges;
use crate::history::{WriteOutcome, WriteRecord};
use crate::loader::for_each_namespace;
use crate::model::{Filter, Query, Ranking, ResultRow};

/// The API's largest `top_k`.
const TOP_K_MAX: usize = 10_000;
/// One query reads the files of about this many rows.
const QUERY_ROWS_MAX: usize = 4000;
const QUERY_CONCURRENCY: usize = 8;

/// Checks that every edited file has the rows of its last acknowledged write. A file that also has
/// a write with an unknown outcome may have that write's rows instead.
pub(crate) async fn read_back_writes(
    client: &Client,
    corpus: &Corpus,
    writes: &[WriteRecord],
) -> Result<CheckReport> {
    let mut namespaces = BTreeMap::<usize, Vec<&WriteRecord>>::new();
    writes
        .iter()
        .for_each(|write| namespaces.entry(write.namespace_index).or_default().push(write));
    let read_back_count = writes.iter().filter_map(WriteRecord::get_version).count();
    let report = Mutex::new(CheckReport { read_back_count, ..CheckReport::default() });

    let check_namespace = async |index| {
        let (source, name, writes) =
            (corpus.get_source(index), corpus.get_name(index), &namespaces[&index]);
        let acknowledged = writes.iter().filter(|write| write.get_version().is_some());
        let ranges = merge_ranges(acknowledged.map(|write| write.rows.clone()).collect());
        let ranges = ranges.into_iter().flat_map(|rows| split_range(&*source, rows));
        let check_rows = async |rows| {
            let files = list_files(&*source, rows, writes);
            let filter =
                Filter::PathIn(files.iter().map(|file| source.get_path(file.rows.start)).collect());
            let query = Query {
                ranking: Ranking::Id,
                filter: Some(filter),
                top_k: TOP_K_MAX,
                ids_only: false,
            };
            let stored_rows = decode_rows(&client.query_with_retries(&name, &query).await?)?;
            let source = Arc::clone(&source);
            for path in
                crate::run_blocking(move || find_wrong_files(&*source, &files, &stored_rows)).await
            {
                report
                    .lock()
                    .add_violation(format!("{name}: {path} lacks its last acknowledged write"));
            }
            Ok(())
        };
        stream::iter(ranges).map(Ok).try_for_each_concurrent(QUERY_CONCURRENCY, &check_rows).await
    };
    let indexes = namespaces.keys().copied().collect();
    for_each_namespace("reading back writes", indexes, check_namespace).await?;
    Ok(report.into_inner())
}

/// Splits `rows` between files, after about [`QUERY_ROWS_MAX`] rows.
fn split_range(source: &dyn Source, rows: Range<usize>) -> Vec<Range<usize>> {
    let (mut ranges, mut start) = (Vec::new(), rows.start);
    while start < rows.end {
        let end = source.get_file_rows(rows.end.min(start + QUERY_ROWS_MAX) - 1).end;
        ranges.push(start..end);
        start = end;
    }
    ranges
}

/// An edited file, and the revisions that it may have.
struct EditedFile {
    rows: Range<usize>,
    revisions: Vec<u32>,
}

/// Splits `rows` into its files.
fn list_files(source: &dyn Source, rows: Range<usize>, writes: &[&WriteRecord]) -> Vec<EditedFile> {
    let mut files = Vec::new();
    let mut start = rows.start;
    while start < rows.end {
        let file_writes = writes.iter().filter(|write| write.rows.contains(&start));
        let last_acknowledged = file_writes.clone().max_by_key(|write| write.get_version());
        let unknown = file_writes.filter(|write| matches!(write.outcome, WriteOutcome::Unknown(_)));
        let revisions =
            last_acknowledged.into_iter().chain(unknown).map(|write| write.revision).collect();
        let rows = source.get_file_rows(start);
        start = rows.end;
        files.push(EditedFile { rows, revisions });
    }
    files
}

/// Returns the paths of the `files` whose ids and texts in `stored_rows` match none of their revisions.
fn find_wrong_files(
    source: &dyn Source,
    files: &[EditedFile],
    stored_rows: &[ResultRow],
) -> Vec<String> {
    let mut stored_files = BTreeMap::<_, BTreeSet<_>>::new();
    for row in stored_rows {
        stored_files.entry(row.path.clone()).or_default().insert((row.id, row.text.clone()));
    }
    let find_wrong_path = |file: &EditedFile| {
        let path = source.get_path(file.rows.start);
        let stored = stored_files.get(&Some(path.clone()));
        let has_revision = |&revision: &u32| {
            if revision == DELETED_REVISION {
                return stored.is_none();
            }
            let documents =
                file.rows.clone().map(|index| source.generate_document(index, revision));
            stored == Some(&documents.map(|document| (document.id, Some(document.text))).collect())
        };
        (!file.revisions.iter().any(has_revision)).then_some(path)
    };
    files.iter().filter_map(find_wrong_path).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::corpus::SyntheticSource;
    use crate::history::Timing;

    #[test]
    fn file_must_have_its_last_acknowledged_or_an_unknown_revision() {
        let source = SyntheticSource::new(1, 100);
        let rows = source.get_file_rows(0);
        let outcomes = [
            WriteOutcome::Acknowledged(2),
            WriteOutcome::Acknowledged(3),
            WriteOutcome::Unknown(String::new()),
            WriteOutcome::Refused(String::new()),
        ];
        let create_record = |(outcome, revision)| WriteRecord {
            namespace_index: 0,
            node_index: 0,
            rows: rows.clone(),
            revision,
            timing: Timing::default(),
            outcome,
        };
        let writes: Vec<_> = outcomes.into_iter().zip(1..).map(create_record).collect();
        let files = list_files(&source, rows.clone(), &Vec::from_iter(&writes));

        let is_accepted = |revision| {
            let documents = source.generate_edit(rows.clone(), revision).upserts.into_iter();
            let stored = documents.map(|d| ResultRow {
                id: d.id,
                score: 0.0,
                path: Some(d.path),
                text: Some(d.text),
            });
            find_wrong_files(&source, &files, &Vec::from_iter(stored)).is_empty()
        };
        assert_eq!([0, 1, 2, 3, 4].map(is_accepted), [false, false, true, true, false]);
    }
}
