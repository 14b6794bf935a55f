//! Adjacent common tokens, as further terms of a text field.
//!
//! A token sequence has many candidates only if all its tokens are common. Their pairs select
//! those rows at a fraction of the size of positions. See `journal/token-pairs.md`.

use serde::{Deserialize, Serialize};

/// No UTF-8 string has this byte, so no token or prefix matches the key of a pair.
const PAIR_MARKER: u8 = 0xff;

/// Starts the common tokens of a field whose pairs are exact. No token is empty.
pub(crate) const EXACT_PAIRS_MARKER: &str = "";

/// The tokens whose pairs a text field has, in ascending order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommonTokens(pub(crate) Vec<String>);

impl CommonTokens {
    /// Returns `false` if a pair may span a token above `max_token_length`, as in segments of 0.2.0.
    pub(crate) fn has_exact_pairs(&self) -> bool {
        self.0.first().is_some_and(|token| token == EXACT_PAIRS_MARKER)
    }

    /// Returns the key of the rows in which `second` follows `first`, if both are common.
    pub(crate) fn find_pair_key(&self, first: &str, second: &str) -> Option<[u8; 3]> {
        let find_index = |token: &str| {
            u8::try_from(self.0.binary_search_by(|common| common.as_str().cmp(token)).ok()?).ok()
        };
        Some(encode_pair_key(find_index(first)?, find_index(second)?))
    }
}

/// Returns the key of the common tokens with the given indexes.
pub(crate) fn encode_pair_key(first_index: u8, second_index: u8) -> [u8; 3] {
    [PAIR_MARKER, first_index, second_index]
}
