//! The ordered map from `bucket/key` to records, and the group commit that changes it.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use parking_lot::{RwLock, RwLockWriteGuard};
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use rustc_hash::FxHashSet;
use tokio::sync::{mpsc, oneshot};

use super::StoreError;
use super::record::Record;

const OBJECTS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("objects_v1");
const COUNTERS: TableDefinition<&str, u64> = TableDefinition::new("counters_v1");
const START_COUNT: &str = "start_count";
const STORED_BYTES: &str = "stored_bytes";
const BATCH_LENGTH_MAX: usize = 4096;

/// The condition under which a write applies.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Precondition {
    None,
    Absent,
    Matches(String),
}

/// One change of the index. A `record` of `None` deletes the object.
pub(super) struct Mutation {
    pub(super) path: String,
    pub(super) record: Option<Record>,
    pub(super) precondition: Precondition,
}

/// The record that a mutation replaced, or the reason why it was not applied.
pub(super) type MutationResult = Result<Option<Record>, StoreError>;
pub(super) type QueuedMutation = (Mutation, oneshot::Sender<MutationResult>);

pub(super) struct Index {
    path: PathBuf,
    /// `None` between a failure and the next access.
    database: RwLock<Option<Database>>,
    /// Declared after `database`, so its receiver resolves once the file lock is released.
    _close_signal: oneshot::Sender<()>,
}

impl Index {
    /// Opens the index and returns it with the number of times it has been opened.
    pub(super) fn open(
        path: &Path,
        close_signal: oneshot::Sender<()>,
    ) -> Result<(Self, u64), StoreError> {
        let database = Database::create(path)?;
        let transaction = Self::begin_write(&database)?;
        transaction.open_table(OBJECTS)?;
        let start_count = add_to_counter(&transaction, START_COUNT, 1)?;
        transaction.commit()?;
        let database = RwLock::new(Some(database));
        Ok((Self { path: path.to_owned(), database, _close_signal: close_signal }, start_count))
    }

    /// Calls `access`. After an I/O error, redb refuses every transaction until it is opened again.
    fn access_database<T>(
        &self,
        access: impl FnOnce(&Database) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut database = self.database.read();
        if database.is_none() {
            drop(database);
            let mut exclusive = self.database.write();
            if exclusive.is_none() {
                *exclusive = Some(Database::open(&self.path)?);
            }
            database = RwLockWriteGuard::downgrade(exclusive);
        }
        let result = access(database.as_ref().expect("the database was just opened"));
        drop(database);
        if matches!(result, Err(StoreError::Index(_))) {
            *self.database.write() = None;
        }
        result
    }

    pub(super) fn get_record(&self, path: &str) -> Result<Option<Record>, StoreError> {
        self.access_database(|database| {
            find_record(&database.begin_read()?.open_table(OBJECTS)?, path)
        })
    }

    /// Visits the records from `start` on, in byte order of their paths, in one snapshot.
    pub(super) fn scan_records(
        &self,
        start: &[u8],
        mut visit: impl FnMut(&str, Record) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        self.access_database(|database| {
            let table = database.begin_read()?.open_table(OBJECTS)?;
            for entry in table.range(start..)? {
                let (path, record) = entry?;
                let record = postcard::from_bytes(record.value())?;
                if visit(&String::from_utf8_lossy(path.value()), record).is_break() {
                    break;
                }
            }
            Ok(())
        })
    }

    /// Returns the number of objects and their total length.
    pub(super) fn get_totals(&self) -> Result<(u64, u64), StoreError> {
        self.access_database(|database| {
            let transaction = database.begin_read()?;
            let stored_bytes = get_counter(&transaction.open_table(COUNTERS)?, STORED_BYTES)?;
            Ok((transaction.open_table(OBJECTS)?.len()?, stored_bytes))
        })
    }

    /// Commits whatever is queued as one synced transaction, until the queue closes.
    pub(super) fn run_commit_loop(&self, mut queue: mpsc::UnboundedReceiver<QueuedMutation>) {
        let mut batch = Vec::new();
        while queue.blocking_recv_many(&mut batch, BATCH_LENGTH_MAX) > 0 {
            let (mutations, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            match self.access_database(|database| Self::commit_batch(database, &mutations)) {
                Ok(results) => senders.into_iter().zip(results).for_each(|(sender, result)| {
                    sender.send(result).ok();
                }),
                // The dropped senders tell the writers that the outcome is unknown.
                Err(error) => tracing::error!(%error, "index commit failed"),
            }
        }
    }

    fn commit_batch(
        database: &Database,
        mutations: &[Mutation],
    ) -> Result<Vec<MutationResult>, StoreError> {
        let transaction = Self::begin_write(database)?;
        let mut table = transaction.open_table(OBJECTS)?;
        let mut changed_paths = FxHashSet::default();
        let mut length_change = 0;
        let mut results = Vec::with_capacity(mutations.len());
        for Mutation { path, record, precondition } in mutations {
            let current = find_record(&table, path)?;
            let is_contended = changed_paths.contains(path);
            if let Err(error) = check_precondition(precondition, current.as_ref(), is_contended) {
                results.push(Err(error));
                continue;
            }
            match record {
                Some(record) => table.insert(path.as_bytes(), &*postcard::to_stdvec(record)?)?,
                None => table.remove(path.as_bytes())?,
            };
            changed_paths.insert(path);
            length_change += get_length(record) - get_length(&current);
            results.push(Ok(current));
        }
        drop(table);
        add_to_counter(&transaction, STORED_BYTES, length_change)?;
        transaction.commit()?;
        Ok(results)
    }

    fn begin_write(database: &Database) -> Result<redb::WriteTransaction, StoreError> {
        let mut transaction = database.begin_write()?;
        // Without this, a start after a crash reads the whole index.
        transaction.set_quick_repair(true);
        Ok(transaction)
    }
}

/// `is_contended` means that a concurrent request, still unanswered, has changed the object.
fn check_precondition(
    precondition: &Precondition,
    current: Option<&Record>,
    is_contended: bool,
) -> Result<(), StoreError> {
    match (precondition, current) {
        (Precondition::None, _) => Ok(()),
        _ if is_contended => Err(StoreError::Conflict),
        (Precondition::Absent, None) => Ok(()),
        (Precondition::Matches(_), None) => Err(StoreError::NoSuchKey),
        (Precondition::Matches(etag), Some(record)) if record.has_etag(etag) => Ok(()),
        _ => Err(StoreError::PreconditionFailed),
    }
}

fn find_record(
    table: &impl ReadableTable<&'static [u8], &'static [u8]>,
    path: &str,
) -> Result<Option<Record>, StoreError> {
    Ok(table.get(path.as_bytes())?.map(|entry| postcard::from_bytes(entry.value())).transpose()?)
}

fn get_length(record: &Option<Record>) -> i64 {
    record.as_ref().map_or(0, |record| record.length as i64)
}

fn get_counter(
    table: &impl ReadableTable<&'static str, u64>,
    name: &str,
) -> Result<u64, StoreError> {
    Ok(table.get(name)?.map_or(0, |entry| entry.value()))
}

fn add_to_counter(
    transaction: &redb::WriteTransaction,
    name: &str,
    change: i64,
) -> Result<u64, StoreError> {
    let mut table = transaction.open_table(COUNTERS)?;
    let value = get_counter(&table, name)?.saturating_add_signed(change);
    table.insert(name, value)?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::mem::ManuallyDrop;
    use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

    use super::*;

    #[test]
    fn commits_resume_after_an_io_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index.redb");
        let (index, _) = Index::open(&path, oneshot::channel().0).unwrap();
        let open_file =
            |is_writable| File::options().read(true).write(is_writable).open(&path).unwrap();
        let file = open_file(true);
        // SAFETY: the descriptor is used only while the database keeps it open, and is not closed here.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(file.as_raw_fd()) });
        *index.database.write() = None;
        *index.database.write() = Some(
            Database::builder()
                .create_with_backend(redb::backends::FileBackend::new(file))
                .unwrap(),
        );
        rustix::io::dup2(open_file(false), &mut descriptor).unwrap();

        let commit_batch = || index.access_database(|database| Index::commit_batch(database, &[]));
        assert!(commit_batch().is_err());
        commit_batch().unwrap();
    }
}
