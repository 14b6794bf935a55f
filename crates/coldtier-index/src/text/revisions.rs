//! Locates the words that an index of an earlier revision has under another token.

use std::collections::BTreeSet;

use super::{Tokenizer, code::LEADING_SYMBOLS};
use crate::model::{FullTextOptions, Language, TokenizerKind};

/// What `turkish_v1` makes of `İ`.
const DOTTED_I: &str = "i\u{307}";

/// The last letters of a Turkish stem that change before a suffix.
const ALTERNATING_CONSONANTS: [char; 4] = ['p', 'ç', 't', 'k'];

/// The tokenizer of an index, and the revision that corrects its omissions.
pub(crate) struct Revision {
    pub(crate) stored: Tokenizer,
    pub(crate) revised: Tokenizer,
    pub(crate) options: FullTextOptions,
}

/// The other keys under which an index may have a word.
pub(crate) struct WordVariants {
    /// The revised token of the word.
    pub(crate) token: String,
    pub(crate) keys: BTreeSet<String>,
    /// The starts of further keys. Unless the word is a prefix, only its inflections count.
    pub(crate) prefixes: BTreeSet<String>,
    pub(crate) is_prefix: bool,
}

impl Revision {
    /// Returns `None` if an index with `options` omits nothing.
    pub(crate) fn find(stored: &FullTextOptions) -> Option<Self> {
        let mut options = stored.clone();
        if options.tokenizer == TokenizerKind::Code {
            options.tokenizer = TokenizerKind::CodeV3;
        }
        if options.language == Language::TurkishV1 && !options.case_sensitive {
            options.language = Language::TurkishV2;
        }
        (options != *stored).then(|| Self {
            stored: Tokenizer::new(stored),
            revised: Tokenizer::new(&options),
            options,
        })
    }

    pub(crate) fn changes_case(&self) -> bool {
        self.stored.language != self.revised.language
    }

    /// Returns `None` if the index has every occurrence of `word` under its token.
    pub(crate) fn list_variants(&self, word: &str, is_prefix: bool) -> Option<WordVariants> {
        let Self { stored, revised, .. } = self;
        let has_symbol = stored.kind == TokenizerKind::Code && word.ends_with(['+', '#']);
        if !has_symbol && !self.changes_case() {
            return None;
        }
        let token = revised.convert_token(word)?;
        let mut spellings = self.list_spellings(&revised.convert_case(word));
        let list_prefixes = |spellings: &[String]| {
            BTreeSet::from_iter(spellings.iter().map(|s| stored.normalize_word(s).into_owned()))
        };
        let mut prefixes = BTreeSet::new();
        if is_prefix {
            prefixes = list_prefixes(&spellings);
            prefixes.remove(&*stored.normalize_word(word));
        } else if self.changes_case() && stored.stemmer.is_some() {
            let start = token.strip_suffix(ALTERNATING_CONSONANTS).filter(|start| start.len() > 1);
            prefixes = list_prefixes(&self.list_spellings(start.unwrap_or(&token)));
        }
        if has_symbol {
            for spelling in spellings.clone() {
                let identifier = spelling.trim_end_matches(['+', '#']);
                spellings.extend(LEADING_SYMBOLS.map(|symbol| [symbol, identifier].concat()));
            }
        }
        let own_key = stored.convert_token(word);
        let keys = spellings.iter().filter_map(|spelling| stored.convert_token(spelling));
        let keys = BTreeSet::from_iter(keys.filter(|key| Some(key) != own_key.as_ref()));
        (keys.len() + prefixes.len() > 0).then_some(WordVariants {
            token,
            keys,
            prefixes,
            is_prefix,
        })
    }

    /// Returns the lowercase `word`, and its capitalized and uppercase forms where they give other tokens.
    fn list_spellings(&self, word: &str) -> Vec<String> {
        if !self.changes_case() {
            return vec![word.to_owned()];
        }
        // The suffix of a proper noun follows an apostrophe, and may have another case.
        let ends = [0, word.ceil_char_boundary(1), word.find(['\'', '’']).unwrap_or(0), word.len()];
        ends.map(|end| word[..end].replace('i', "İ").replace('ı', "I") + &word[end..]).into()
    }

    /// Reports whether the index may have `word` under `key`, besides its own token.
    pub(crate) fn is_variant(&self, word: &WordVariants, key: &str) -> bool {
        word.keys.contains(key)
            || word.prefixes.iter().any(|prefix| key.starts_with(prefix))
                && (word.is_prefix || self.is_inflection(key, &word.token))
    }

    /// Reports whether `key` may be a word with the stem `token`, whose capitals misled the stemmer.
    fn is_inflection(&self, key: &str, token: &str) -> bool {
        let word = key.replace(DOTTED_I, "İ");
        let spellings = [word.replace('i', "I"), word.replacen('i', "I", 1), word];
        key != token
            && spellings.iter().any(|s| {
                self.revised.normalize_word(s) == token
                    || self.revised.convert_token(s).is_some_and(|t| t == token)
            })
    }
}
