//! Decides which threads may parse a pattern.

use std::cell::Cell;

use crate::model::{IndexError, Result};

/// The right to parse patterns on the current thread. A reference to it is not `Send`, so no task
/// keeps one across an `await`.
///
/// A plan gets one from [`Reader::run_parser`](crate::plan::Reader::run_parser), and a request's
/// handler from the engine's `run_parser`. Both move to a pool when a pattern needs that.
pub struct PatternPermit {
    is_pool_thread: bool,
    has_refused: Cell<bool>,
}

impl PatternPermit {
    /// Permits every pattern. Only a function that a pool runs may call this, and the server's
    /// `clippy.toml` forbids it.
    pub fn assume_pool_thread() -> Self {
        Self { is_pool_thread: true, has_refused: Cell::new(false) }
    }

    /// Runs `parse` on any thread. Returns `None` if it has met a pattern that needs a pool.
    pub fn try_inline<T>(parse: impl FnOnce(&Self) -> T) -> Option<T> {
        let permit = Self { is_pool_thread: false, has_refused: Cell::new(false) };
        Some(parse(&permit)).filter(|_| !permit.has_refused.get())
    }

    /// [`Self::try_inline`] discards the error.
    pub(super) fn require_pool_thread(&self) -> Result<()> {
        self.has_refused.set(!self.is_pool_thread);
        if self.is_pool_thread { Ok(()) } else { Err(IndexError::Cancelled) }
    }
}

/// Reports whether a glob is a prefix and a suffix around one wildcard. Any thread may parse such a
/// glob, unless it ignores case.
pub fn is_simple_glob(pattern: &str) -> bool {
    let literal = pattern.replacen("**/*", "", 1);
    let (prefix, suffix) = literal.split_once('*').unwrap_or((&literal, ""));
    ![prefix, suffix.trim_start_matches('*')]
        .iter()
        .any(|part| part.contains(['*', '?', '[', '{', '\\']))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Predicate;
    use crate::model::pattern::PatternBudget;

    #[test]
    fn only_a_simple_glob_is_parsed_outside_a_pool() {
        let create_glob = |pattern: &str, case_insensitive| Predicate::Glob {
            pattern: pattern.into(),
            case_insensitive,
        };
        for (predicate, is_inline) in [
            (create_glob("src/**/*.rs", false), true),
            (create_glob("src/**", true), false),
            (create_glob("*[a-z]", false), false),
            (Predicate::Regex("a".into()), false),
        ] {
            let charge = |permit: &_| PatternBudget::new(permit).charge_predicate(&predicate);
            assert_eq!(PatternPermit::try_inline(charge), is_inline.then_some(Ok(())));
            assert_eq!(charge(&PatternPermit::assume_pool_thread()), Ok(()));
        }
    }
}
