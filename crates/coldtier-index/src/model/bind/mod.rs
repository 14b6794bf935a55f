//! Checks untyped requests against a schema and coerces their values.
//!
//! Binding is idempotent: it also accepts values that already have the types of the schema.

/// Returns an [`IndexError::InvalidRequest`] with a formatted message.
macro_rules! reject {
    ($($message:tt)*) => {
        return Err($crate::model::IndexError::InvalidRequest(format!($($message)*)))
    };
}

mod aggregate;
mod expression;
mod full_text;
mod inference;
mod number;
mod query;
mod schema;
#[cfg(test)]
mod tests;
mod tokens;
mod type_sample;
mod vacuous_filter;
mod value;
mod vector;
mod write;

use std::fmt::Display;

pub(crate) use aggregate::find_expression_type;
pub use expression::ExpressionSize;
pub(crate) use expression::bind_comparison;
pub use number::find_inexact_integer;
pub use query::{bind_filter, bind_query};
pub use schema::evolve_schema;
pub use type_sample::TypeSample;
pub use vacuous_filter::check_token_filter;
pub use value::{coerce_id, coerce_scalar};
pub use vector::{decode_base64_vector, read_vector_elements};
pub use write::{RowBinder, bind_write, bind_write_filters, check_patched_size, check_unique_ids};

use super::limits::{NAME_BYTES_MAX, check_limit};
use super::{IndexError, Result, quote_text};

/// Prefixes the message of `error` with the part of the request that caused it.
fn add_context(error: IndexError, context: impl Display) -> IndexError {
    IndexError::InvalidRequest(format!("{context}: {error}"))
}

/// Checks an attribute name or a label.
pub fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX || name.starts_with('$') {
        let name = quote_text(name);
        reject!("invalid name {name}, expected 1 to {NAME_BYTES_MAX} bytes and no leading $");
    }
    Ok(())
}

fn check_range(parameter: &str, value: f64, minimum: f64, maximum: f64) -> Result<()> {
    if !(minimum..=maximum).contains(&value) {
        reject!("{parameter} is {value:?}, expected {minimum:?} to {maximum:?}");
    }
    Ok(())
}

fn check_positive(parameter: &str, value: f64, maximum: f64) -> Result<()> {
    if !(value > 0.0 && value <= maximum) {
        reject!("{parameter} is {value:?}, expected a positive number up to {maximum:?}");
    }
    Ok(())
}
