//! Matches the start of a word, whose indexed token may be a shorter stem.

use std::collections::BTreeSet;

use super::Language;
use super::Tokenizer;
use super::stemming::stem_word;

/// A stemmer only normalizes the letters of a word with this ending.
const NEUTRAL_ENDING: &str = "a01";

/// A longer prefix has the stem candidates of this many bytes, which include its own.
const CANDIDATE_BYTES_MAX: usize = 32;

/// Whatever the English stemmer removes or replaces is a concatenation of these.
const ENGLISH_SUFFIX_PARTS: &str =
    "' s e i y l ed er or al ab ib anc enc ant ent at ic ing ion ism it iv iz ous ful ness ment";

/// The last word of an operand with `last_as_prefix`.
pub(crate) struct Prefix {
    /// The token of the word, which may be complete.
    pub(crate) token: String,
    /// The normalized forms of the word, without stemming.
    pub(crate) spellings: BTreeSet<String>,
}

/// A superset of the stems of the words that start with a [`Prefix`].
#[derive(Default)]
pub(crate) struct StemCandidates {
    pub(crate) tokens: BTreeSet<String>,
    /// Each stands for the tokens that start with it.
    pub(crate) prefixes: BTreeSet<String>,
}

impl Prefix {
    /// Returns `None` if `tokenizer` drops `word`.
    pub(crate) fn new(tokenizer: &Tokenizer, word: &str) -> Option<Self> {
        let token = tokenizer.convert_token(word)?;
        let mut spellings = BTreeSet::from([tokenizer.normalize_word(word).into_owned()]);
        if !tokenizer.case_sensitive {
            // A sigma has the form `ς` only at the end of a word.
            let word = word.strip_suffix(['σ', 'ς']).map_or(word.into(), |s| format!("{s}Σ"));
            let mut continued = tokenizer.normalize_word(&format!("{word}a")).into_owned();
            continued.pop();
            spellings.extend([continued, tokenizer.normalize_word(&word).into_owned()]);
        }
        Some(Self { token, spellings })
    }

    /// Reports whether `token`, which the text `source` gave, matches.
    pub(crate) fn matches_token(&self, tokenizer: &Tokenizer, token: &str, source: &str) -> bool {
        token == self.token
            || self.is_start_of(token)
            || tokenizer.stemmer.is_some() && self.is_start_of(&tokenizer.normalize_word(source))
    }

    /// Reports whether a token of `text` starts with the prefix before its stemming.
    pub(crate) fn matches_unstemmed_text(&self, tokenizer: &Tokenizer, text: &str) -> bool {
        let mut is_match = false;
        tokenizer.split_text(&tokenizer.normalize_text(text), |raw, _| {
            is_match = is_match
                || self.is_start_of(&tokenizer.normalize_word(raw))
                    && tokenizer.convert_token(raw).is_some();
        });
        is_match
    }

    fn is_start_of(&self, word: &str) -> bool {
        self.spellings.iter().any(|spelling| word.starts_with(spelling))
    }

    /// Leaves out the tokens that start with a spelling. Returns `None` without stemming.
    pub(crate) fn list_stem_candidates(&self, tokenizer: &Tokenizer) -> Option<StemCandidates> {
        let (stemmer, mut candidates) = (tokenizer.stemmer.as_ref()?, StemCandidates::default());
        for spelling in &self.spellings {
            let start = &spelling[..spelling.floor_char_boundary(CANDIDATE_BYTES_MAX)];
            let word = [start, NEUTRAL_ENDING].concat();
            let normalized = stem_word(stemmer, &word);
            let normalized = normalized.strip_suffix(NEUTRAL_ENDING).unwrap_or_default();
            for prefix in BTreeSet::from([start, normalized]) {
                candidates.add_stems(tokenizer.language, prefix);
            }
        }
        candidates.prefixes.retain(|prefix| !self.is_start_of(prefix));
        Some(candidates)
    }
}

impl StemCandidates {
    /// A stem is a root, which is a start of the normalized word, and perhaps a new ending.
    fn add_stems(&mut self, language: Language, prefix: &str) {
        use Language::*;
        let endings = match language {
            Danish | Finnish | German | Norwegian | Russian | Swedish => "",
            Dutch => "id",
            English => "e i ie l le y",
            French => "c i l nt qu t u x",
            Hungarian => "a e",
            Italian | Spanish => "t te",
            Portuguese => "c ent ente",
            Romanian => "at i st t",
            Turkish | TurkishV1 | TurkishV2 => "c ç ı i k p t u ü",
            // These stemmers also rewrite the start of a word.
            Arabic | Greek | Tamil => {
                self.prefixes.insert(String::new());
                return;
            }
        };
        for variant in list_root_variants(language, prefix) {
            // Only the Turkish stemmer may replace the first letter.
            let root_length_min = usize::from(!matches!(language, Turkish | TurkishV1 | TurkishV2));
            for (length, _) in variant.char_indices().skip(root_length_min) {
                let (root, suffix) = variant.split_at(length);
                if language != English || may_remove_english_suffix(root, suffix) {
                    let endings = endings.split(' ').chain([""]);
                    self.tokens.extend(endings.map(|ending| [root, ending].concat()));
                }
            }
            self.prefixes.insert(variant);
        }
    }
}

/// Returns `prefix`, and the results of the changes that the stemmer may make before a word's end.
fn list_root_variants(language: Language, prefix: &str) -> impl Iterator<Item = String> {
    use Language::*;
    let variants = prefix.char_indices().filter_map(move |(offset, letter)| {
        let (before, after) = (&prefix[..offset], &prefix[offset + letter.len_utf8()..]);
        match (language, letter) {
            (English, 'Y') => Some(prefix.replace('Y', "y")),
            (French, 'é' | 'è') => Some([before, "e", after].concat()),
            (Dutch | Finnish | Hungarian, _) if before.ends_with(letter) => {
                Some([before, after].concat())
            }
            _ => None,
        }
    });
    variants.chain([prefix.into()])
}

/// Reports whether `root` may lose an ending that starts with `suffix`. This excludes most of the
/// short and frequent roots, such as `in` for `install`.
fn may_remove_english_suffix(root: &str, suffix: &str) -> bool {
    // The roots without a vowel are those of words such as `dying`, `http's` and `skies`.
    let is_root = root.contains(['a', 'e', 'i', 'o', 'u', 'y'])
        || suffix.starts_with(['y', '\''])
        || root.ends_with("ss")
        || root == "sk";
    is_root && is_english_suffix_start(root, suffix)
}

fn is_english_suffix_start(preceding: &str, text: &str) -> bool {
    // The stemmer also removes the second `n` of `running`.
    let is_doubled = |letter| "bdfgmnprt".contains(letter) && preceding.ends_with(letter);
    [text].into_iter().chain(text.strip_prefix(is_doubled)).any(|text| {
        ENGLISH_SUFFIX_PARTS.split(' ').any(|part| match text.strip_prefix(part) {
            Some(remaining) => is_english_suffix_start(part, remaining),
            None => part.starts_with(text),
        })
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::text::{FullTextOptions, TokenizerKind};

    const ENGLISH_WORD: &str = "[a-z]{1,5}(s|es|ed|ing|ly|ies|eed|'s|y|e|ational|ency|izer|ization|\
        ator|alism|ality|fulness|ously|iveness|ivity|ability|ibility|logy|lessly|icate|ative|ical|\
        ance|able|ant|ement|ment|tion){0,3}";

    /// Returns a prefix of `word` for which the index does not give the stem of `word`.
    fn find_missed_prefix<'a>(tokenizer: &Tokenizer, word: &'a str) -> Option<&'a str> {
        let stem = tokenizer.convert_token(word)?;
        word.char_indices().map(|(length, _)| &word[..length]).find(|start| {
            let Some(prefix) = Prefix::new(tokenizer, start) else { return false };
            let StemCandidates { tokens, prefixes } =
                prefix.list_stem_candidates(tokenizer).unwrap();
            prefix.token != stem
                && !tokens.contains(&stem)
                && !prefixes.union(&prefix.spellings).any(|prefix| stem.starts_with(prefix))
        })
    }

    fn create_tokenizer() -> Tokenizer {
        let options = FullTextOptions::new(TokenizerKind::WordV4);
        Tokenizer::new(&FullTextOptions { stemming: true, ..options })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]
        #[test]
        fn candidates_include_the_stem_of_each_continuation(word in ENGLISH_WORD) {
            prop_assert_eq!(find_missed_prefix(&create_tokenizer(), &word), None);
        }
    }

    #[test]
    fn english_candidates_exclude_roots_without_a_suffix() {
        let tokenizer = create_tokenizer();
        let candidates =
            Prefix::new(&tokenizer, "instal").unwrap().list_stem_candidates(&tokenizer);
        assert!(candidates.unwrap().tokens.iter().all(|token| token.starts_with("inst")));
    }
}
