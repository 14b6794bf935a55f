/// The result of an index operation.
pub type Result<T, E = IndexError> = std::result::Result<T, E>;

/// An error of binding, building or reading.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum IndexError {
    /// The request is invalid. The message names the field and value.
    #[error("{0}")]
    InvalidRequest(String),
    /// A segment predates the schema change that enabled an index.
    #[error("the index of attribute {attribute:?} is still being built")]
    IndexNotReady {
        /// The attribute's name.
        attribute: String,
    },
    /// Stored bytes do not follow the segment format.
    #[error("corrupt segment: {0}")]
    Corrupt(String),
    /// A scratch file or the output of a segment build failed.
    #[error("cannot write the segment: {0}")]
    Io(String),
    /// The caller has dropped the plan.
    #[error("the query was cancelled")]
    Cancelled,
    /// The write is invalid for the stored rows.
    #[error("{message}")]
    RefusedByRows {
        /// It quotes their ids, values, sizes or number.
        message: String,
        /// The same without those, for a client that may not read rows.
        summary: String,
    },
}

impl IndexError {
    /// Returns the refusal whose message has `stored_data`, and whose summary has `placeholder` instead.
    pub fn reject_for_rows(
        format_message: impl Fn(&str) -> String,
        stored_data: &str,
        placeholder: &str,
    ) -> Self {
        Self::RefusedByRows {
            message: format_message(stored_data),
            summary: format_message(placeholder),
        }
    }
}

impl From<std::io::Error> for IndexError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}
