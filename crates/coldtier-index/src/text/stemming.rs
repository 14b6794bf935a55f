//! Runs a stemmer with bounded time, and without its panics.

use std::borrow::Cow;
use std::cell::Cell;

use rust_stemmers::Stemmer;

/// The stemmers take quadratic time. This is four times the largest `max_token_length`.
const STEMMED_WORD_BYTES_MAX: usize = 1024;

thread_local! {
    static IS_STEMMING: Cell<bool> = const { Cell::new(false) };
}

/// Reports whether this thread is in a stemmer. A panic there is handled, so a hook may ignore it.
pub fn is_stemming() -> bool {
    IS_STEMMING.get()
}

/// Returns `word` itself if it is too long, or if `stemmer` panics, as the Greek one does on `αντίθετε`.
pub(super) fn stem_word<'a>(stemmer: &Stemmer, word: &'a str) -> Cow<'a, str> {
    if word.len() > STEMMED_WORD_BYTES_MAX {
        return Cow::Borrowed(word);
    }
    IS_STEMMING.set(true);
    let stem = std::panic::catch_unwind(|| stemmer.stem(word));
    IS_STEMMING.set(false);
    stem.unwrap_or(Cow::Borrowed(word))
}
