//! A namespace of generated source code, and its expected contents.

use std::sync::Arc;

use coldtier_bench::client::{Client, decode_rows, encode_write};
use coldtier_bench::corpus::{QueryKind, Source, SyntheticSource};
use coldtier_bench::model::{Document, Filter, Query, Ranking, Write};
use coldtier_bench::oracle::Oracle;

use crate::support::wait_until;

const BATCH_ROW_COUNT: usize = 5000;
const QUERY_COUNT_PER_KIND: u64 = 4;

#[derive(Clone)]
pub(crate) struct Namespace {
    pub(crate) name: String,
    pub(crate) oracle: Oracle,
    client: Client,
    source: Arc<dyn Source>,
    row_count: usize,
}

impl Namespace {
    pub(crate) async fn load_synthetic(client: &Client, name: &str, row_count: usize) -> Self {
        Self::load_rows(client, name, Arc::new(SyntheticSource::new(1, row_count)), row_count).await
    }

    /// Writes the first `row_count` rows of `source`.
    pub(crate) async fn load_rows(
        client: &Client,
        name: &str,
        source: Arc<dyn Source>,
        row_count: usize,
    ) -> Self {
        let (name, client) = (name.to_owned(), client.clone());
        let mut namespace = Self { name, oracle: Oracle::default(), client, source, row_count };
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let upserts =
                namespace.source.generate_documents(start..row_count.min(start + BATCH_ROW_COUNT));
            namespace.apply_write(Write { upserts, ..Write::default() }).await;
        }
        namespace
    }

    pub(crate) fn with_client(self, client: Client) -> Self {
        Self { client, ..self }
    }

    pub(crate) async fn apply_write(&mut self, write: Write) {
        self.client.write_with_retries(&self.name, encode_write(&write).unwrap()).await.unwrap();
        self.oracle.apply_write(write);
    }

    /// Replaces `edited_count` consecutive rows, at a position that depends on `revision`.
    pub(crate) async fn edit_rows(&mut self, revision: u32, edited_count: usize) {
        let start = revision as usize * 7919 % (self.row_count - edited_count + 1);
        let revise_row = |row_index| {
            let id = self.source.generate_document(row_index, 0).id;
            Document { id, ..self.source.generate_document(row_index, revision) }
        };
        let upserts = (start..start + edited_count).map(revise_row).collect();
        self.apply_write(Write { upserts, ..Write::default() }).await;
    }

    pub(crate) async fn wait_until_settled(&self) {
        let is_settled = async || self.client.is_settled(&self.name).await.unwrap();
        wait_until("compaction is done", is_settled).await;
    }

    /// Returns a vector, a keyword, a filtered and a hybrid query.
    pub(crate) fn build_queries(&self, seed: u64) -> [Query; 4] {
        let input = self.source.generate_query(QueryKind::Prose, seed);
        let filter = Filter::LanguageEquals(self.source.generate_document(0, 0).language);
        let rankings = [
            (Ranking::Vector(input.vector.clone()), None),
            (Ranking::Keyword(input.text.clone()), None),
            (Ranking::Vector(input.vector.clone()), Some(filter)),
            (Ranking::Hybrid { vector: input.vector, text: input.text }, None),
        ];
        rankings.map(|(ranking, filter)| Query { ranking, filter, top_k: 10, ids_only: false })
    }

    pub(crate) fn build_scan(&self) -> Query {
        Query { ranking: Ranking::Id, filter: None, top_k: self.row_count, ids_only: false }
    }

    /// Checks one query, and returns its recall and its number of storage requests.
    pub(crate) async fn verify_query(&self, query: &Query) -> (f64, u64) {
        let node_index = self.client.choose_node();
        let response = self.client.send_query(node_index, &self.name, query).await.unwrap();
        let rows = decode_rows(&response.body).unwrap();
        (self.oracle.verify_response(query, &rows).unwrap(), response.performance.storage_requests)
    }

    /// Checks queries of every kind, and then every row.
    pub(crate) async fn verify_contents(&self) {
        let queries =
            Vec::from_iter((0..QUERY_COUNT_PER_KIND).flat_map(|seed| self.build_queries(seed)));
        let mut recall_sum = 0.0;
        for query in &queries {
            recall_sum += self.verify_query(query).await.0;
        }
        let recall = recall_sum / queries.len() as f64;
        assert!(recall >= 0.9, "namespace {} has a mean recall of {recall}", self.name);
        self.verify_query(&self.build_scan()).await;
    }
}
