//! Sends batches of rows to a namespace.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use coldtier_server::SPLIT_UPSERTS_HINT;
use indicatif::ProgressBar;
use reqwest::StatusCode;
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::sync::mpsc;

use super::batch::Batch;
use super::mapping::{ID_ATTRIBUTE, MappedRow};
use crate::client::api::{ApiClient, get_api_error};

/// An element has at least 2 bytes, so the short lists of a row, or the lists of a patch, are within
/// the values of one write.
const SHORT_LIST_BYTES_MAX: usize = 1 << 10;
const PATCH_BYTES_MAX: usize = 4 << 20;
/// The base64 of any vector is shorter, so it stays in the upsert.
const SHORT_STRING_BYTES_MAX: usize = 64 << 10;

pub(super) struct BatchWriter<'a> {
    pub(super) client: &'a ApiClient,
    pub(super) namespace: &'a str,
    /// The fields that accompany the rows in each write.
    pub(super) options: &'a Value,
    /// Whether a row may take several writes, because no reader uses `namespace`.
    pub(super) is_staging: bool,
    pub(super) row_noun: &'static str,
    /// Its position is the number of the file's rows that were written.
    pub(super) progress_bar: &'a ProgressBar,
    pub(super) written_id_hashes: Vec<u64>,
}

impl BatchWriter<'_> {
    /// Writes `batches` in order, and prepares each while the previous one is written.
    pub(super) async fn write_batches(
        &mut self,
        mut batches: impl Iterator<Item = Result<Batch>> + Send + 'static,
    ) -> Result<()> {
        let (sender, mut receiver) = mpsc::channel(1);
        let reader = std::thread::spawn(move || {
            batches.try_for_each(|batch| sender.blocking_send(batch)).ok()
        });
        while let Some(batch) = receiver.recv().await {
            self.write_batch(batch?).await?;
        }
        ensure!(reader.join().is_ok(), "the reader of the file panicked");
        Ok(())
    }

    /// Returns the number of distinct ids that were written. A collision of hashes can only lower it.
    pub(super) fn count_stored_rows(&mut self) -> u64 {
        self.written_id_hashes.sort_unstable();
        self.written_id_hashes.dedup();
        self.written_id_hashes.len() as u64
    }

    /// Sends a write with the options and the JSON object member `operation`.
    pub(super) async fn send_operation(&self, operation: &str) -> Result<()> {
        let fields = self.options.as_object().into_iter().flatten();
        let fields = String::from_iter(fields.map(|(name, value)| format!("{name:?}:{value},")));
        self.client.send_write(self.namespace, format!("{{{fields}{operation}}}").into()).await?;
        Ok(())
    }

    /// Halves a batch that the node finds too large.
    async fn write_batch(&mut self, batch: Batch) -> Result<()> {
        let mut parts = vec![batch];
        while let Some(mut batch) = parts.pop() {
            let rows = Vec::from_iter(batch.rows.iter().map(|row| row.json.as_str()));
            let operation = format!(r#""upsert_rows":[{}]"#, rows.join(","));
            let mut result = self.send_operation(&operation).await;
            if result.as_ref().is_err_and(is_too_large) {
                if batch.rows.len() > 1 {
                    parts.extend([batch.split_off_half(), batch]);
                    continue;
                }
                if self.is_staging {
                    result = self.write_oversized_row(&batch.rows[0]).await;
                }
            }
            if let Err(error) = result {
                let location = batch.locate_error(&error, self.row_noun);
                return Err(error).context(location);
            }
            self.written_id_hashes.extend(batch.rows.iter().map(|row| row.id_hash));
            self.progress_bar.inc(batch.row_count as u64);
            self.progress_bar.set_message(format!("{} rows", self.progress_bar.position()));
        }
        Ok(())
    }

    async fn write_oversized_row(&self, row: &MappedRow) -> Result<()> {
        for (index, part) in split_long_values(row)?.iter().enumerate() {
            let field = if index == 0 { "upsert_rows" } else { "patch_rows" };
            self.send_operation(&format!(r#""{field}":[{part}]"#)).await?;
        }
        Ok(())
    }
}

/// A node limits the bytes, the number of values and the columns of a request.
fn is_too_large(error: &anyhow::Error) -> bool {
    get_api_error(error).is_some_and(|error| {
        error.status == StatusCode::PAYLOAD_TOO_LARGE || error.message.ends_with(SPLIT_UPSERTS_HINT)
    })
}

/// Returns the JSON objects of an upsert without the long values, and of the patches that add them.
fn split_long_values(row: &MappedRow) -> Result<Vec<String>> {
    let values: BTreeMap<String, &RawValue> = serde_json::from_str(&row.json)?;
    let id = (ID_ATTRIBUTE.to_owned(), values[ID_ATTRIBUTE]);
    let (mut parts, mut patch_bytes) = (vec![BTreeMap::new()], PATCH_BYTES_MAX);
    for (name, value) in values {
        let size = value.get().len();
        let is_list = value.get().starts_with('[');
        if size <= if is_list { SHORT_LIST_BYTES_MAX } else { SHORT_STRING_BYTES_MAX } {
            parts[0].insert(name, value);
            continue;
        }
        patch_bytes += size;
        if patch_bytes > PATCH_BYTES_MAX {
            parts.push(BTreeMap::from([id.clone()]));
            patch_bytes = size;
        }
        parts.last_mut().expect("it starts with the upsert").insert(name, value);
    }
    parts.iter().map(|part| Ok(serde_json::to_string(part)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::api::ApiError;

    #[test]
    fn batch_is_split_after_a_400_only_if_its_columns_are_too_large() {
        let is_split =
            |message| is_too_large(&ApiError { status: StatusCode::BAD_REQUEST, message }.into());
        assert!(is_split(format!("the columns exceed 1073741824 bytes; {SPLIT_UPSERTS_HINT}")));
        assert!(!is_split("id is -1, expected an unsigned integer".into()));
    }
}
