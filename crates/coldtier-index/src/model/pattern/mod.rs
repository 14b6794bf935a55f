//! Glob patterns and regular expressions, which a client can make slow to parse.
//!
//! The parsers are private to this module. The only way to them is a [`PatternBudget`], which bounds
//! their time, and which needs a [`PatternPermit`], which keeps them off the request threads.

mod budget;
mod cost;
mod language;
mod permit;
mod syntax;

pub(crate) use self::budget::PatternBudget;
pub(crate) use self::language::StateSimulator;
pub use self::permit::{PatternPermit, is_simple_glob};
