//! Compares indexed with exhaustive vector search on one snapshot.

use std::sync::Arc;

use coldtier_index::model::{
    Filter, IndexError, Projection, Query, QueryRequest, QueryResult, Ranking, ResultRow, RowQuery,
    Value, ValueType, VectorQuery,
};
use coldtier_index::plan::{Reader, try_join_all};
use coldtier_index::query;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;

use crate::head::Contents;
use crate::{Engine, NamespaceName, RecallRequest, RecallSample, Result};

impl Engine {
    /// Runs the request's query, or samples of the stored vectors, in both ways.
    pub async fn measure_recall(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: RecallRequest,
    ) -> Result<Vec<RecallSample>> {
        let stored = self.get_current_head(name).await?;
        let contents = stored.head.get_contents(name)?;
        let context = self.create_query_context(name);
        let mut executor = self.create_executor(
            name,
            &contents.segments,
            &context,
            Some(BlockingClass::Foreground),
        );
        let snapshot = contents.create_snapshot();
        let rows = self.sample_rows(contents, request.sample_count);
        let plan = |reader| async move {
            let queries = match &request.query {
                Some(query) => vec![query.clone()],
                None => read_queries(&snapshot, &reader, &rows).await?,
            };
            // Joined, so that the samples share the rounds of one exhaustive read.
            let compare = |query| compare_searches(&snapshot, &reader, &request, query);
            try_join_all(queries.into_iter().map(compare).collect::<Vec<_>>()).await
        };
        executor.run_plan(plan).await
    }

    /// Draws the segment index and ordinal of `count` live rows, with replacement.
    fn sample_rows(&self, contents: &Contents, count: usize) -> Vec<(usize, u32)> {
        let live_ordinals: Vec<_> =
            contents.segments.iter().map(|s| s.list_live_ordinals()).collect();
        let sample_row = |_| {
            let mut rank = self.runtime.generate_u64().checked_rem(contents.count_rows())?;
            live_ordinals.iter().enumerate().find_map(|(index, ordinals)| {
                let ordinal = ordinals.select(rank.try_into().ok()?);
                rank = rank.saturating_sub(ordinals.len());
                Some((index, ordinal?))
            })
        };
        (0..count).filter_map(sample_row).collect()
    }
}

/// Reads the first vector column of `rows`.
async fn read_queries(
    snapshot: &Snapshot,
    reader: &Reader,
    rows: &[(usize, u32)],
) -> Result<Vec<VectorQuery>, IndexError> {
    let (name, attribute) = (snapshot.schema.attributes.iter())
        .find(|(_, attribute)| matches!(attribute.value_type, ValueType::Vector(_)))
        .ok_or_else(|| IndexError::InvalidRequest("the namespace has no vector column".into()))?;
    let reads = rows.iter().map(|&(index, ordinal)| async move {
        snapshot.segments[index].segment.read_documents(reader, &snapshot.schema, &[ordinal]).await
    });
    let documents = try_join_all(reads).await?;
    let vectors = documents.iter().flatten().filter_map(|document| {
        match document.get_value(attribute.id)? {
            Value::Vector(vector) => Some(vector.to_f32().into_owned()),
            _ => None,
        }
    });
    Ok(vectors.map(|vector| VectorQuery { attribute: name.clone(), vector }).collect())
}

async fn compare_searches(
    snapshot: &Snapshot,
    reader: &Reader,
    request: &RecallRequest,
    query: VectorQuery,
) -> Result<RecallSample, IndexError> {
    let search = async |ranking, filter| -> Result<Vec<ResultRow>, IndexError> {
        let query = Query::Rows(RowQuery {
            ranking,
            filter,
            limit: request.top_k,
            offset: 0,
            limit_per_key: None,
            projection: Projection::Include(Vec::new()),
            computed_attributes: Vec::new(),
        });
        let request = QueryRequest { queries: vec![query], fusion: None };
        match query::execute_query(snapshot, reader, &request).await?.results.pop() {
            Some(QueryResult::Rows(rows)) => Ok(rows),
            _ => unreachable!("a row query returns rows"),
        }
    };
    let exact_filter = request.filter.clone().unwrap_or(Filter::And(Vec::new()));
    Ok(RecallSample {
        approximate_rows: search(
            Ranking::ApproximateNearest(query.clone()),
            request.filter.clone(),
        )
        .await?,
        exact_rows: search(Ranking::ExactNearest(query.clone()), Some(exact_filter)).await?,
        query_vector: query.vector,
    })
}
