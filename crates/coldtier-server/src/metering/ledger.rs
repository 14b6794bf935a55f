//! The usage namespace: a row for each other namespace, with its size and its counters.
//!
//! Its owner adds one batch at a time, by a query and an upsert whose idempotency key is the batch's id.
//! It keeps the totals of the requested prefixes current with the differences of those rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{
    Consistency, Engine, EngineError, Idempotency, NamespaceName, NamespaceSize, Result,
    WriteOptions,
};
use coldtier_index::model::{
    Aggregate, AggregateQuery, AttributeChange, Comparison, DeclaredType, Filter, ID_ATTRIBUTE, Id,
    NamedValues, Predicate, Projection, Query, QueryRequest, Ranking, RowQuery, ScalarType,
    SortKey, UntypedRow, Value, WriteRequest,
};
use coldtier_index::query::QueryResult;
use coldtier_runtime::{Instant, Runtime};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use twox_hash::XxHash3_128;

use crate::rpc::{Usage, UsageBatch, UsageChange};

const NAME_ATTRIBUTE: &str = "namespace";
/// The sequence of the head whose size the row has.
const SEQUENCE_ATTRIBUTE: &str = "head_sequence";

const CACHED_PREFIX_COUNT_MAX: usize = 50_000;
const SIZE_READ_CONCURRENCY: usize = 64;
/// A size that is not confirmed in time is left to its next report.
const SIZE_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The rows of a former store that one batch confirms, well within that time.
const INHERITED_ROW_COUNT_MAX: usize = 256;
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct Ledger {
    pub(super) name: NamespaceName,
    runtime: Runtime,
    engine: Arc<Engine>,
    /// Held from the query to the commit of a batch, and for the query of a new prefix.
    update_lock: tokio::sync::Mutex<()>,
    /// A `snapshot_version`, and the totals of some prefixes in it.
    totals: Mutex<(u64, BTreeMap<String, Usage>)>,
}

impl Ledger {
    pub(super) fn new(name: NamespaceName, runtime: &Runtime, engine: &Arc<Engine>) -> Self {
        let (update_lock, totals) = Default::default();
        Self { name, runtime: runtime.clone(), engine: engine.clone(), update_lock, totals }
    }

    pub(super) async fn add_batch(&self, batch: UsageBatch) -> Result<()> {
        let _guard = self.update_lock.lock().await;
        let ids = Vec::from_iter(batch.changes.iter().map(|(name, _)| compute_row_id(name)));
        let (version, stored_rows) = self.read_rows(&ids).await?;
        let (mut upserts, mut differences) = (Vec::new(), Vec::new());
        let get_row = |id: &u128| stored_rows.get(&Id::Uuid(*id)).copied().unwrap_or_default();
        let read_deadline = self.runtime.now() + SIZE_READ_TIMEOUT;
        let sizes = Vec::from_iter(batch.changes.iter().zip(&ids).map(|((name, change), id)| {
            self.confirm_size(name, change.size, get_row(id), read_deadline)
        }));
        let sizes: Vec<_> = stream::iter(sizes).buffered(SIZE_READ_CONCURRENCY).collect().await;
        for (((name, change), id), size) in batch.changes.into_iter().zip(ids).zip(sizes) {
            let (mut sequence, previous) = get_row(&id);
            let mut usage = previous;
            usage.add_usage(&change.counters, 1.0);
            if let Some(size) = size {
                sequence = size.head_sequence;
                usage.namespace_count = u8::from(size.exists).into();
                (usage.row_count, usage.stored_bytes) =
                    (size.row_count as f64, size.live_bytes as f64);
            }
            // A later size must fence an earlier one, also if it equals the stored size.
            if (sequence, usage) != get_row(&id) {
                upserts.push(create_row(id, &name, sequence, usage));
                usage.add_usage(&previous, -1.0);
                differences.push((name, usage));
            }
        }
        if upserts.is_empty() {
            return Ok(());
        }
        let deadline = self.runtime.now() + WRITE_TIMEOUT;
        let options = WriteOptions {
            idempotency: Some(Idempotency::new(&batch.id.to_le_bytes(), b"")),
            ..WriteOptions::without_client(self.runtime.generate_u128(), deadline)
        };
        let request = WriteRequest { schema: declare_schema(), upserts, ..WriteRequest::default() };
        let outcome = self.engine.write_rows(&self.name, request, options).await?;
        let (cached_version, totals) = &mut *self.totals.lock();
        // Otherwise the batch was a repeat, or another writer has intervened.
        if (*cached_version, outcome.snapshot_version) == (version, version + 1) {
            *cached_version = outcome.snapshot_version;
            for (name, difference) in &differences {
                for prefix in (0..=name.as_str().len()).map(|length| &name.as_str()[..length]) {
                    totals.get_mut(prefix).into_iter().for_each(|t| t.add_usage(difference, 1.0));
                }
            }
        }
        Ok(())
    }

    /// Confirms the sizes of the next rows above `previous_id` that are from before the promotion of the
    /// store. It may lack their namespaces, which no node then reports. Returns the id of the last one.
    pub(super) async fn confirm_inherited_rows(
        &self,
        previous_id: Option<u128>,
    ) -> Result<Option<u128>> {
        let compare = |name: &str, comparison, value| {
            Filter::Attribute(name.into(), Predicate::Compare(comparison, value))
        };
        let mut filters = vec![
            compare(
                SEQUENCE_ATTRIBUTE,
                Comparison::Lt,
                Value::Uint(self.engine.get_version_floor()),
            ),
            compare("namespace_count", Comparison::Gt, Value::Float(0.0)),
        ];
        filters
            .extend(previous_id.map(|id| compare(ID_ATTRIBUTE, Comparison::Gt, Value::Uuid(id))));
        let projection = Projection::Include(vec![NAME_ATTRIBUTE.into()]);
        let query = create_row_query(Filter::And(filters), INHERITED_ROW_COUNT_MAX, projection);
        let Some((_, QueryResult::Rows(rows))) = self.run_query(query).await? else {
            return Ok(None);
        };
        // It differs from the row and is not newer, so the stored head decides.
        let size = NamespaceSize { head_sequence: 0, exists: false, row_count: 0, live_bytes: 0 };
        let change = UsageChange { size: Some(size), ..UsageChange::default() };
        let changes = rows.iter().filter_map(|row| match row.attributes.first()? {
            (_, Value::String(name)) => Some((NamespaceName::parse(name).ok()?, change.clone())),
            _ => None,
        });
        let Some(&Id::Uuid(last_id)) = rows.last().map(|row| &row.id) else { return Ok(None) };
        self.add_batch(UsageBatch { id: self.runtime.generate_u128(), changes: changes.collect() })
            .await?;
        Ok(Some(last_id))
    }

    /// Returns the size that replaces the one of `row`. A `reported` size whose sequence is not higher is
    /// outdated, or else the row is from another store or from lost commits. The stored head decides.
    async fn confirm_size(
        &self,
        name: &NamespaceName,
        reported: Option<NamespaceSize>,
        (sequence, row): (u64, Usage),
        deadline: Instant,
    ) -> Option<NamespaceSize> {
        let size = reported?;
        if size.head_sequence > sequence {
            return reported;
        }
        let row_size = (sequence, row.row_count, row.stored_bytes);
        if (size.head_sequence, size.row_count as f64, size.live_bytes as f64) == row_size {
            return None;
        }
        self.runtime.run_until(deadline, self.engine.read_stored_size(name)).await.ok()?.ok()
    }

    /// Returns the version, and the head sequence and the usage in each row of `ids`.
    async fn read_rows(&self, ids: &[u128]) -> Result<(u64, BTreeMap<Id, (u64, Usage)>)> {
        let operands = ids.iter().copied().map(Value::Uuid).collect();
        let filter = Filter::Attribute(ID_ATTRIBUTE.into(), Predicate::In(operands));
        let projection = Projection::Exclude(vec![NAME_ATTRIBUTE.into()]);
        let query = create_row_query(filter, ids.len().max(1), projection);
        let Some((version, QueryResult::Rows(rows))) = self.run_query(query).await? else {
            return Ok(Default::default());
        };
        let rows = rows.into_iter().map(|row| {
            let sequence = row.attributes.iter().find_map(|(name, value)| match value {
                Value::Uint(sequence) if name == SEQUENCE_ATTRIBUTE => Some(*sequence),
                _ => None,
            });
            (row.id, (sequence.unwrap_or(0), read_usage(&row.attributes)))
        });
        Ok((version, rows.collect()))
    }

    pub(super) async fn read_total(&self, prefixes: &[String]) -> Result<Usage> {
        let mut total = Usage::default();
        for prefix in prefixes {
            total.add_usage(&self.read_prefix_total(prefix).await?, 1.0);
        }
        Ok(total)
    }

    async fn read_prefix_total(&self, prefix: &str) -> Result<Usage> {
        if let Some(total) = self.find_cached_total(prefix).await? {
            return Ok(total);
        }
        let _guard = self.update_lock.lock().await;
        if let Some(total) = self.find_cached_total(prefix).await? {
            return Ok(total);
        }
        let glob = Predicate::Glob { pattern: format!("{prefix}*"), case_insensitive: false };
        let sums = Usage::FIELD_NAMES.map(|name| (name.to_owned(), Aggregate::Sum(name.into())));
        let query = Query::Aggregate(AggregateQuery {
            aggregates: sums.into(),
            filter: Some(Filter::Attribute(NAME_ATTRIBUTE.into(), glob)),
            group_by: Vec::new(),
            limit: 1,
        });
        let Some((version, QueryResult::Aggregates(sums))) = self.run_query(query).await? else {
            return Ok(Usage::default());
        };
        let (cached_version, totals) = &mut *self.totals.lock();
        if std::mem::replace(cached_version, version) != version
            || totals.len() == CACHED_PREFIX_COUNT_MAX
        {
            totals.clear();
        }
        Ok(*totals.entry(prefix.to_owned()).or_insert(read_usage(&sums)))
    }

    async fn find_cached_total(&self, prefix: &str) -> Result<Option<Usage>> {
        // No namespace has any other prefix, which may also be a glob.
        if !prefix.is_empty() && NamespaceName::parse(prefix).is_err() {
            return Ok(Some(Usage::default()));
        }
        let version = match self.engine.get_metadata(&self.name).await {
            Err(EngineError::NamespaceNotFound(_)) => return Ok(Some(Usage::default())),
            metadata => metadata?.snapshot_version,
        };
        let (cached_version, totals) = &*self.totals.lock();
        Ok(totals.get(prefix).copied().filter(|_| *cached_version == version))
    }

    /// Returns the version and the result, or `None` before the first batch.
    async fn run_query(&self, query: Query) -> Result<Option<(u64, QueryResult)>> {
        let request = QueryRequest { queries: vec![query], fusion: None };
        match self.engine.execute_query(&self.name, request, Consistency::default()).await {
            Err(EngineError::NamespaceNotFound(_)) => Ok(None),
            Err(error) => Err(error),
            Ok(mut outcome) => {
                Ok(outcome.response.results.pop().map(|r| (outcome.snapshot_version, r)))
            }
        }
    }
}

/// Creates a query of rows in the order of their ids.
fn create_row_query(filter: Filter, limit: usize, projection: Projection) -> Query {
    let key = SortKey { attribute: ID_ATTRIBUTE.into(), descending: false };
    Query::Rows(RowQuery {
        ranking: Ranking::Attributes(vec![key]),
        filter: Some(filter),
        limit,
        offset: 0,
        limit_per_key: None,
        projection,
        computed_attributes: Vec::new(),
    })
}

/// A name can be longer than a string id.
fn compute_row_id(name: &NamespaceName) -> u128 {
    XxHash3_128::oneshot(name.as_str().as_bytes())
}

fn declare_schema() -> BTreeMap<String, AttributeChange> {
    let keys = [
        (ID_ATTRIBUTE, ScalarType::Uuid),
        (NAME_ATTRIBUTE, ScalarType::String),
        (SEQUENCE_ATTRIBUTE, ScalarType::Uint),
    ];
    let types = keys.into_iter().chain(Usage::FIELD_NAMES.map(|name| (name, ScalarType::Float)));
    let declare = |scalar_type| AttributeChange {
        declared_type: Some(DeclaredType::Scalar(scalar_type)),
        ..AttributeChange::default()
    };
    types.map(|(name, scalar_type)| (name.to_owned(), declare(scalar_type))).collect()
}

fn create_row(id: u128, name: &NamespaceName, sequence: u64, mut usage: Usage) -> UntypedRow {
    let keys = [
        (NAME_ATTRIBUTE, Value::String(name.to_string())),
        (SEQUENCE_ATTRIBUTE, Value::Uint(sequence)),
    ];
    let fields = usage.list_fields().map(|(name, value)| (name, Value::Float(*value)));
    let attributes = keys.into_iter().chain(fields).map(|(name, value)| (name.into(), value));
    UntypedRow { id: Value::Uuid(id), attributes: attributes.collect() }
}

fn read_usage(values: &NamedValues) -> Usage {
    let mut usage = Usage::default();
    for (field_name, field) in usage.list_fields() {
        if let Some((_, Value::Float(value))) = values.iter().find(|(name, _)| name == field_name) {
            *field = *value;
        }
    }
    usage
}
