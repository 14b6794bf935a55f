//! Holds one namespace's snapshot for a query whose coordinator also reads other namespaces.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_index::model::bind::bind_filter;
use coldtier_index::model::limits::{SHADOWED_BYTES_MAX, SHADOWED_VALUE_COUNT_MAX};
use coldtier_index::model::{
    Aggregate, AggregateQuery, Comparison, Filter, GroupKey, IndexError, InferenceState, Predicate,
    Query, QueryRequest, Schema, Value,
};
use coldtier_index::query::{BoundRequest, HiddenRows, QueryResult};
use coldtier_runtime::{ExpiringMap, Instant, Runtime};
use serde::{Deserialize, Serialize};

use super::QueryService;
use super::audit::apply_depth_level;
use super::hidden_rows::bind_hidden_rows;
use super::parsing::run_parser;
use crate::head::{Contents, StoredHead};
use crate::namespace::Namespace;
use crate::namespace::observer::MaintenanceEvent;
use crate::{
    Consistency, EngineError, NamespaceName, ReadMode, ReadStatistics, Result, ScatteredHead,
};

const VALUE_LIFETIME: Duration = Duration::from_secs(300);
const VALUE_CAPACITY_BYTES: u64 = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 4 << 10;

/// A snapshot that stays in memory. The head cache may still evict it, so that the heads of one query
/// of many namespaces displace each other, and not those of busy ones.
pub struct HeldSnapshot {
    name: NamespaceName,
    stored: Arc<StoredHead>,
    visibility_delay: Duration,
    validity: Validity,
}

/// When a snapshot was the current one, as far as this node knew at `observed_at`.
struct Validity {
    observed_at: Instant,
    installed_at: Instant,
    confirmed_at: Instant,
    /// The last read of the routing map that has leased the namespace to this node.
    leased_at: Option<Instant>,
}

/// What a coordinator knows about a [`HeldSnapshot`].
#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotSummary {
    /// The version.
    pub snapshot_version: u64,
    /// The live rows.
    pub row_count: u64,
    /// The approximate stored size of those rows.
    pub live_bytes: u64,
    /// The time of the last write, in milliseconds since the Unix epoch.
    pub updated_at_ms: i64,
    /// No client may see the snapshot for this long, since a strong read on its owner could miss it.
    pub visibility_delay: Duration,
    schema: Arc<Schema>,
    inference: InferenceState,
}

impl SnapshotSummary {
    /// Returns the schema. The encoded form of a schema lacks its inference state.
    pub fn get_schema(&self) -> Arc<Schema> {
        match self.schema.inference == self.inference {
            true => self.schema.clone(),
            false => {
                Arc::new(Schema { inference: self.inference.clone(), ..(*self.schema).clone() })
            }
        }
    }
}

impl HeldSnapshot {
    fn get_contents(&self) -> &Contents {
        self.stored.head.contents.as_ref().expect("a tombstone is not held")
    }

    /// Describes the snapshot.
    pub fn create_summary(&self) -> SnapshotSummary {
        let contents = self.get_contents();
        SnapshotSummary {
            snapshot_version: self.stored.head.log.snapshot_version,
            row_count: contents.count_rows(),
            live_bytes: contents.estimate_live_bytes(),
            updated_at_ms: contents.updated_at_ms,
            visibility_delay: self.visibility_delay,
            schema: contents.schema.clone(),
            inference: contents.schema.inference.clone(),
        }
    }

    /// Returns a time by which each write of the snapshot had begun, and one before which no other write
    /// was acknowledged. The range is reversed if the second is earlier.
    pub fn get_validity(&self, lease_duration: Duration) -> Range<Instant> {
        let Validity { observed_at, installed_at, confirmed_at, leased_at } = self.validity;
        let lease_end = leased_at.map(|time| observed_at.min(time + lease_duration));
        installed_at..confirmed_at.max(lease_end.unwrap_or_default())
    }
}

/// The distinct values of an attribute in one head.
type HeadValues = (Weak<StoredHead>, Arc<[Value]>);

/// The values by which recently queried overlays shadow their bases.
pub(super) struct ShadowValueCache(ExpiringMap<(NamespaceName, Vec<u8>), HeadValues>);

impl ShadowValueCache {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self(ExpiringMap::new(runtime, VALUE_LIFETIME, VALUE_CAPACITY_BYTES))
    }
}

impl QueryService {
    /// Implements [`crate::Engine::hold_snapshot`].
    pub(crate) async fn hold_snapshot(
        &self,
        name: &NamespaceName,
        consistency: Consistency,
        expects_reuse: bool,
    ) -> Result<(HeldSnapshot, ReadStatistics)> {
        let context = self.head_cache.create_query_context(name);
        let namespace = self.admit_query(name, &context).await?;
        let (loaded, round_trip_count) =
            self.head_cache.load_head(&namespace, consistency, &context).await?;
        let (visible, visible_at) = loaded.delegate_wait();
        let (stored, visible_at) = (visible.clone(), visible_at.unwrap_or_default());
        let validity = self.observe_validity(&namespace, &stored);
        if stored.head.contents.is_none() {
            self.runtime.sleep_until(visible_at).await;
        }
        let segments = &stored.head.get_contents(name)?.segments;
        let executor = self.segment_reader.create_head_executor(name, &stored, &context, None);
        let is_owner = self.ownership.get_confirmed_period(namespace.slot).is_some();
        self.segment_reader.record_segment_use(segments, &executor, is_owner && expects_reuse);
        self.compactor.upgrade_after_request(&namespace, segments);
        let statistics = ReadStatistics::new(round_trip_count, &context.counters);
        let visibility_delay = visible_at.max(self.runtime.now()) - self.runtime.now();
        Ok((HeldSnapshot { name: name.clone(), stored, visibility_delay, validity }, statistics))
    }

    fn observe_validity(&self, namespace: &Namespace, stored: &StoredHead) -> Validity {
        // An owner installs a head before it acknowledges its writes, so read the head last.
        let observed_at = self.runtime.now();
        let period = self.ownership.get_confirmed_period(namespace.slot);
        let version = stored.head.log.snapshot_version;
        let (installed_at, confirmed_at) = (namespace.find_version_times(version))
            .unwrap_or((self.runtime.now(), Instant::default()));
        let leased_at =
            period.filter(|period| confirmed_at > period.start).map(|period| period.end);
        Validity { observed_at, installed_at, confirmed_at, leased_at }
    }

    /// Implements [`crate::Engine::bind_hidden_rows`].
    pub(crate) async fn bind_hidden_rows(
        &self,
        held: &HeldSnapshot,
        filter: Filter,
    ) -> Result<HiddenRows> {
        bind_hidden_rows(&self.runtime, &held.get_contents().schema, filter).await
    }

    /// Implements [`crate::Engine::bind_held_query`].
    pub(crate) async fn bind_held_query(
        self: &Arc<Self>,
        held: &HeldSnapshot,
        request: QueryRequest,
    ) -> Result<(ScatteredHead, BoundRequest)> {
        self.start_audit(&held.name, &held.stored, (&request, None), true);
        let request = Arc::new(request);
        let request = apply_depth_level(&request, held.get_contents().search_depth_level);
        self.prepare_units(&held.name, &held.stored, &request).await
    }

    /// Implements [`crate::Engine::recover_held_query`].
    pub(crate) async fn recover_held_query(
        &self,
        HeldSnapshot { name, stored, .. }: &HeldSnapshot,
        error: &EngineError,
    ) -> Result<bool> {
        if matches!(error, EngineError::Index(IndexError::IndexNotReady { .. })) {
            self.maintenance.send_event(MaintenanceEvent::WorkPending(name));
        }
        let (namespace, context) =
            (self.registry.open_namespace(name), self.head_cache.create_query_context(name));
        self.head_cache.reload_if_collected(&namespace, stored, error, &context).await
    }

    /// Implements [`crate::Engine::read_shadow_values`].
    pub(crate) async fn read_shadow_values(
        &self,
        HeldSnapshot { name, stored, .. }: &HeldSnapshot,
        (attribute, filter): (&str, Option<&Filter>),
        statistics: &mut ReadStatistics,
    ) -> Result<Arc<[Value]>> {
        let cache = &self.shadow_values.0;
        let key = (
            name.clone(),
            postcard::to_stdvec(&(attribute, filter)).expect("a Vec accepts any filter"),
        );
        let find_values = |(head, values): &mut HeadValues| {
            (head.as_ptr() == Arc::as_ptr(stored)).then(|| values.clone())
        };
        if let Some(values) = cache.visit_value(&key, find_values).flatten() {
            return Ok(values);
        }
        let schema = stored.head.get_contents(name)?.schema.clone();
        let value_filter = create_value_filter(attribute, None);
        run_parser(&self.runtime, false, move |permit| bind_filter(&schema, &value_filter, permit))
            .await
            .map_err(|error| EngineError::InvalidRequest(format!("overlay.shadow_by: {error}")))?;
        let context = self.head_cache.create_query_context(name);
        let (mut values, mut byte_count) = (Vec::new(), 0);
        // A full page is followed by another, which must be empty.
        while values.len().is_multiple_of(SHADOWED_VALUE_COUNT_MAX) {
            let request = Arc::new(create_value_query(attribute, values.last()));
            let mode = ReadMode::Foreground;
            let query = self.run_visible_query(
                name,
                stored,
                (&request, filter),
                mode,
                &context,
                statistics,
            );
            let Some(QueryResult::Groups(groups)) = query.await?.results.pop() else {
                unreachable!("a query with group_by returns groups")
            };
            if groups.is_empty() {
                break;
            }
            values.extend(groups.into_iter().map(|mut group| group.swap_remove(0).1));
            byte_count = values.iter().map(Value::get_logical_size).sum();
            if values.len() > SHADOWED_VALUE_COUNT_MAX || byte_count > SHADOWED_BYTES_MAX {
                return Err(EngineError::InvalidRequest(format!(
                    "attribute {attribute:?} has over {SHADOWED_VALUE_COUNT_MAX} distinct values or \
                     {SHADOWED_BYTES_MAX} bytes of them, which is too much for an overlay; use a branch"
                )));
            }
        }
        statistics.add_statistics(ReadStatistics::new(0, &context.counters));
        let values = Arc::<[Value]>::from(values);
        let size = ENTRY_OVERHEAD_BYTES + key.1.len() + byte_count + size_of_val(&*values);
        cache.insert_value(key, (Arc::downgrade(stored), values.clone()), size as u64);
        Ok(values)
    }

    /// Drops the cached values of namespace `name`, or of all.
    pub(crate) fn remove_shadow_values(&self, name: Option<&NamespaceName>) {
        self.shadow_values.0.retain_values(|key, _| name.is_some_and(|name| key.0 != *name));
    }
}

/// Every value is above a missing one.
fn create_value_filter(attribute: &str, last: Option<&Value>) -> Filter {
    let predicate = Predicate::Compare(Comparison::Gt, last.cloned().unwrap_or(Value::Null));
    Filter::Attribute(attribute.into(), predicate)
}

/// Lists the distinct values of `attribute` above `last`.
fn create_value_query(attribute: &str, last: Option<&Value>) -> QueryRequest {
    let key =
        GroupKey { label: "value".into(), expression: attribute.into(), for_each_unique: false };
    let query = AggregateQuery {
        aggregates: vec![("count".into(), Aggregate::Count)],
        filter: Some(create_value_filter(attribute, last)),
        group_by: vec![key],
        limit: SHADOWED_VALUE_COUNT_MAX,
    };
    QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None }
}
