//! A naive model of a namespace, and the wire form of the requests that it covers.

mod read;
mod write;

use std::collections::BTreeMap;

use bytes::Bytes;
use http::Response;
use serde::{Deserialize, Serialize};

pub(crate) use read::{Query, Read};
pub(crate) use write::{RowWrite, Write};

use crate::random::Random;
use crate::violation::{Check, ViolationKind};

const GROUP_COUNT: u64 = 4;
const WORDS: [&str; 5] = ["lease", "slot", "head", "tail", "swap"];

pub(crate) type Rows = BTreeMap<u64, Row>;

/// The rows by id, or `None` if the namespace does not exist.
pub(crate) type Contents = Option<Rows>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    /// The number of the write that last changed the row.
    value: u64,
    group: u64,
    text: String,
    vector: [f32; 4],
    /// Long in a few rows, so that their segments have several pages and stripes.
    padding: String,
}

impl Row {
    fn generate(random: &Random, value: u64) -> Self {
        let words: Vec<_> =
            (0..random.sample_range(1..5)).map(|_| random.choose_item(&WORDS)).collect();
        let group = random.sample_range(0..GROUP_COUNT);
        let padding_length = if random.sample_bool(0.02) { 4000 } else { 0 };
        let padding = (0..padding_length).map(|_| random.sample_range('A'..='z')).collect();
        Self { value, group, text: words.join(" "), vector: generate_vector(random), padding }
    }
}

/// Small integers, so that distances are exact in any order of summation.
fn generate_vector(random: &Random) -> [f32; 4] {
    std::array::from_fn(|_| f32::from(random.sample_range(-9..=9_i8)))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IdentifiedRow {
    pub(crate) id: u64,
    #[serde(flatten)]
    pub(crate) row: Row,
    #[serde(rename = "$dist", default, skip_serializing)]
    score: f64,
}

/// A decoded response.
#[derive(Debug)]
pub(crate) enum Reply {
    Success(SuccessBody),
    Error(ErrorBody),
}

#[derive(Debug, Deserialize)]
pub(crate) struct SuccessBody {
    pub(crate) snapshot_version: u64,
    #[serde(default)]
    pub(crate) rows: Vec<IdentifiedRow>,
    pub(crate) rows_affected: Option<u64>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct ErrorBody {
    pub(crate) code: String,
    #[serde(rename = "error")]
    pub(crate) message: String,
}

impl Reply {
    pub(crate) fn decode(response: &Response<Bytes>) -> Check<Self> {
        let reply = if response.status().is_success() {
            serde_json::from_slice(response.body()).map(Self::Success)
        } else {
            serde_json::from_slice(response.body()).map(Self::Error)
        };
        reply.or_else(|error| ViolationKind::WrongResult.fail(format!("{error} in {response:?}")))
    }
}
