//! Documents, schemas, requests and responses.
//!
//! Requests arrive with untyped values; [`bind`] checks and coerces them against a [`Schema`].

pub mod bind;
mod error;
mod filter;
mod query;
mod schema;
mod value;
mod write;

pub use error::*;
pub use filter::*;
pub use query::*;
pub use schema::*;
pub use value::*;
pub use write::*;
