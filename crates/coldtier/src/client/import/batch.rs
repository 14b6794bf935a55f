//! Groups rows into write requests.

use std::collections::HashMap;

use anyhow::Result;
use serde_json::Value;
use twox_hash::XxHash3_64;

use super::mapping::MappedRow;
use crate::client::api::get_api_error;

/// The rows of one write request.
#[derive(Default)]
pub(super) struct Batch {
    /// The last row of each id, since a request may not name an id twice.
    pub(super) rows: Vec<MappedRow>,
    indexes_by_id: HashMap<Value, usize>,
    /// Includes the replaced rows, as does `byte_count`.
    pub(super) row_count: usize,
    byte_count: usize,
}

/// The rows before an invalid one are returned before its error.
pub(super) fn group_rows(
    rows: impl Iterator<Item = Result<MappedRow>>,
    batch_bytes: u64,
    has_uuids: bool,
) -> impl Iterator<Item = Result<Batch>> {
    let mut rows = rows.peekable();
    std::iter::from_fn(move || {
        Some(rows.next()?.map(|first_row| {
            let mut batch = Batch::default();
            batch.add_row(first_row, has_uuids);
            while let Some(Ok(row)) = rows
                .next_if(|row| row.as_ref().is_ok_and(|row| batch.can_add_row(row, batch_bytes)))
            {
                batch.add_row(row, has_uuids);
            }
            batch
        }))
    })
}

impl Batch {
    fn can_add_row(&self, row: &MappedRow, batch_bytes: u64) -> bool {
        ((self.byte_count + row.json.len()) as u64) < batch_bytes
    }

    fn add_row(&mut self, mut row: MappedRow, has_uuids: bool) {
        self.row_count += 1;
        self.byte_count += row.json.len() + 1;
        let id = normalize_id(&row.id, has_uuids);
        row.id_hash = XxHash3_64::oneshot(id.to_string().as_bytes());
        let index = *self.indexes_by_id.entry(id).or_insert(self.rows.len());
        match self.rows.get_mut(index) {
            Some(previous_row) => *previous_row = row,
            None => self.rows.push(row),
        }
    }

    pub(super) fn split_off_half(&mut self) -> Self {
        let rows = self.rows.split_off(self.rows.len() / 2);
        let row_count = std::mem::replace(&mut self.row_count, self.rows.len()) - self.rows.len();
        Self { rows, row_count, ..Self::default() }
    }

    /// Names the row that the API's message refers to, by index or by id, or else the whole batch.
    pub(super) fn locate_error(&self, error: &anyhow::Error, row_noun: &str) -> String {
        let message = get_api_error(error).map_or("", |error| &error.message);
        let find_by_index = || {
            let (index, _) = message.strip_prefix("upsert_rows[")?.split_once(']')?;
            self.rows.get(index.parse::<usize>().ok()?)
        };
        let find_by_id = || {
            let names_id = |id: &Value| {
                let prefixes = [
                    format!("upsert of id {id}:"),
                    format!("upsert: id is {id},"),
                    format!("id is {id},"),
                ];
                prefixes.iter().any(|prefix| message.starts_with(prefix))
            };
            self.rows.iter().find(|row| names_id(&row.id))
        };
        let rows = find_by_index().or_else(find_by_id).map_or(&self.rows[..], std::slice::from_ref);
        let numbers = rows.iter().map(|row| row.number);
        match (numbers.clone().min().unwrap_or(0), numbers.max().unwrap_or(0)) {
            (first, last) if first == last => format!("{row_noun} {first}"),
            (first, last) => format!("{row_noun}s {first} to {last}"),
        }
    }
}

/// Returns one value for all spellings of `id`.
fn normalize_id(id: &Value, is_uuid: bool) -> Value {
    match id {
        Value::String(text) if is_uuid && let Ok(uuid) = uuid::Uuid::parse_str(text) => {
            uuid.to_string().into()
        }
        Value::Number(_)
            if id.is_f64()
                && let Some(number) = id.as_f64()
                && number as u64 as f64 == number =>
        {
            (number as u64).into()
        }
        _ => id.clone(),
    }
}
