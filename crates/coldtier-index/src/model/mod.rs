//! Documents, schemas, requests and responses.
//!
//! Requests arrive with untyped values; [`bind`] checks and coerces them against a [`Schema`].

mod aggregate;
pub mod bind;
mod error;
mod filter;
mod highlight;
pub mod limits;
pub(crate) mod pattern;
mod query;
mod schema;
mod text_form;
mod value;
mod write;

pub use aggregate::*;
pub use error::*;
pub use filter::*;
pub use highlight::*;
pub use pattern::{PatternPermit, is_simple_glob};
pub use query::*;
pub use schema::*;
pub use text_form::*;
pub use value::*;
pub use write::*;

pub use crate::text::{FullTextOptions, Language, TextInput, TextQuery, TokenizerKind};
