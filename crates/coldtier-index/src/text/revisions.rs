//! Locates the words that an index of an earlier revision has under another token.

use std::collections::BTreeSet;

use super::{FullTextOptions, Language, TokenizerKind};
use super::{Prefix, Tokenizer, code::LEADING_SYMBOLS};

/// The last letters of a Turkish stem that change before a suffix.
const ALTERNATING_CONSONANTS: [char; 4] = ['p', 'ç', 't', 'k'];

/// The spellings of a word vary the case of this many `i` and `ı`. A scan finds those of further ones.
const VARIED_LETTER_COUNT: usize = 3;

/// The tokenizer of an index, and the revision that corrects its omissions.
pub(crate) struct Revision {
    pub(crate) stored: Tokenizer,
    pub(crate) revised: Tokenizer,
    pub(crate) options: FullTextOptions,
}

/// The other keys under which an index may have a word.
#[derive(Default)]
pub(crate) struct WordVariants {
    /// The revised token of the word.
    pub(crate) token: String,
    pub(crate) keys: BTreeSet<String>,
    /// The starts of further keys.
    pub(crate) prefixes: BTreeSet<String>,
    /// Those of `prefixes` that are spellings of a word that is itself a prefix.
    open_prefixes: BTreeSet<String>,
    /// The starts of the [omitted words](Revision::for_each_omitted_word) that may match.
    pub(crate) omitted_prefixes: BTreeSet<String>,
    /// Whether the word exceeds `max_token_length` in capitals, so that any row may have it without a key.
    pub(crate) may_lack_key: bool,
}

impl WordVariants {
    /// Returns the variants that make every row a candidate.
    pub(crate) fn match_any_row() -> Self {
        Self { may_lack_key: true, ..Self::default() }
    }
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

    /// Reports whether a token filter finds `word` by its identifier, as it finds `i++` in `$i++` by `i`.
    /// The parts of a longer identifier depend on its case.
    pub(crate) fn is_found_by_identifier(&self, word: &str) -> bool {
        word.trim_end_matches(['+', '#']).len() == 1
            && !self.changes_case()
            && !self.options.remove_stopwords
    }

    /// Calls `emit` with the revised token and the unstemmed form of each word that the stored tokenizer
    /// drops only for its capitals, as overlong or as a stop word.
    pub(crate) fn for_each_omitted_word<'a>(
        &self,
        texts: impl Iterator<Item = &'a str>,
        mut emit: impl FnMut(&str),
    ) {
        let has_capitals = |text: &str| text.contains('I') || text.contains('İ');
        for text in texts.filter(|_| self.changes_case()) {
            let text = &*self.revised.normalize_text(text);
            if has_capitals(text) {
                self.revised.split_text(text, |word, _| {
                    if has_capitals(word)
                        && self.stored.convert_token(word).is_none()
                        && let Some(token) = self.revised.convert_token(word)
                    {
                        emit(&token);
                        self.revised.find_unstemmed_word(&token, word).iter().for_each(|w| emit(w));
                    }
                });
            }
        }
    }

    pub(crate) fn has_omitted_word<'a>(&self, texts: impl Iterator<Item = &'a str>) -> bool {
        let mut has_word = false;
        self.for_each_omitted_word(texts, |_| has_word = true);
        has_word
    }

    /// Returns the revised options with a `max_token_length` that keeps each indexed word of `texts`,
    /// although `ı` has one byte more than `i`. Returns `None` if no such length exists.
    pub(crate) fn fit_token_length(&self, texts: &[String]) -> Option<FullTextOptions> {
        let unlimited = Tokenizer::new(&self.options).without_length_limit();
        let mut length = self.revised.max_token_length;
        for text in texts.iter().filter(|_| self.changes_case()) {
            self.stored.for_each_token_with_source(text, |_, word| {
                length = length.max(unlimited.convert_token(word).map_or(0, |token| token.len()));
            });
        }
        Some(FullTextOptions { max_token_length: length.try_into().ok()?, ..self.options.clone() })
    }

    /// Returns the keys that the index has for stop words with capitals.
    pub(crate) fn list_stop_word_variants(&self) -> Option<WordVariants> {
        let words = self.revised.stopwords.filter(|_| self.changes_case())?;
        let spellings = words.iter().flat_map(|word| self.list_spellings(word));
        let keys = spellings.filter_map(|spelling| self.stored.convert_token(&spelling)).collect();
        Some(WordVariants { keys, ..WordVariants::default() })
    }

    /// Returns `None` if the index has every occurrence of `word` under its token.
    pub(crate) fn list_variants(&self, word: &str, is_prefix: bool) -> Option<WordVariants> {
        let Self { stored, revised, .. } = self;
        let has_symbol = stored.kind == TokenizerKind::Code && word.ends_with(['+', '#']);
        // A stop word between two symbols has only the token with the leading one.
        let has_hidden_completions =
            is_prefix && stored.kind == TokenizerKind::Code && self.options.remove_stopwords;
        if !has_symbol && !has_hidden_completions && !self.changes_case() {
            return None;
        }
        let token = revised.convert_token(word)?;
        let lowercase = revised.convert_case(word);
        let mut spellings = self.list_spellings(&lowercase);
        let list_prefixes = |start: &str| {
            let spellings = self.list_spellings(self.truncate_to_varied_letters(start));
            BTreeSet::from_iter(spellings.iter().map(|s| stored.normalize_word(s).into_owned()))
        };
        let (mut open_prefixes, mut short_stems) = (BTreeSet::new(), BTreeSet::new());
        let is_truncated = self.truncate_to_varied_letters(&lowercase) != lowercase;
        if is_prefix {
            open_prefixes = list_prefixes(&lowercase);
            open_prefixes.remove(&*stored.normalize_word(word));
            if has_hidden_completions {
                for start in list_prefixes(lowercase.trim_end_matches(['+', '#'])) {
                    open_prefixes.extend(LEADING_SYMBOLS.map(|symbol| [symbol, &start].concat()));
                }
            }
            for spelling in open_prefixes.clone() {
                let prefix = Prefix { token: String::new(), spellings: [spelling].into() };
                let stems = prefix.list_stem_candidates(stored).unwrap_or_default();
                short_stems.extend(stems.tokens);
                open_prefixes.extend(stems.prefixes);
            }
        }
        let mut prefixes = open_prefixes.clone();
        if self.changes_case() && stored.stemmer.is_some() {
            let start = token.strip_suffix(ALTERNATING_CONSONANTS);
            if token.starts_with('i') {
                // The stemmer takes the dot of `İ` for a consonant, and so reduces `İti` to one letter.
                short_stems.insert(stored.normalize_word("İ").into_owned());
            }
            let start = start.filter(|start| start.len() > 1);
            prefixes.extend(list_prefixes(start.unwrap_or(&token)));
        } else if is_truncated {
            prefixes.extend(list_prefixes(&lowercase));
        }
        if has_symbol {
            for spelling in spellings.clone() {
                let identifier = spelling.trim_end_matches(['+', '#']);
                spellings.extend(LEADING_SYMBOLS.map(|symbol| [symbol, identifier].concat()));
            }
        }
        let own_key = stored.convert_token(word);
        let keys = spellings.iter().filter_map(|spelling| stored.convert_token(spelling));
        let keys = keys.chain(short_stems);
        let keys = BTreeSet::from_iter(keys.filter(|key| Some(key) != own_key.as_ref()));
        let capitals = lowercase.replace('i', "İ");
        let may_lack_key =
            self.changes_case() && stored.normalize_word(&capitals).len() > stored.max_token_length;
        let mut omitted_prefixes = BTreeSet::new();
        if self.changes_case()
            && (is_prefix
                || stored.stemmer.is_some()
                || spellings.iter().any(|s| stored.is_stop_word(s)))
        {
            omitted_prefixes.insert(token.clone());
            omitted_prefixes.extend(is_prefix.then(|| revised.normalize_word(word).into_owned()));
        }
        (keys.len() + prefixes.len() + omitted_prefixes.len() > 0 || may_lack_key).then_some(
            WordVariants { token, keys, prefixes, open_prefixes, omitted_prefixes, may_lack_key },
        )
    }

    /// Returns the start of the lowercase `word` whose spellings [`Self::list_spellings`] lists in full.
    fn truncate_to_varied_letters<'a>(&self, word: &'a str) -> &'a str {
        let next = word.match_indices(['i', 'ı']).nth(VARIED_LETTER_COUNT);
        next.filter(|_| self.changes_case()).map_or(word, |(end, _)| &word[..end])
    }

    /// Returns the lowercase `word` with each combination of capitals among its first `i` and `ı`.
    fn list_spellings(&self, word: &str) -> Vec<String> {
        if !self.changes_case() {
            return vec![word.to_owned()];
        }
        combine_replacements(word, &[('i', 'İ'), ('ı', 'I')], VARIED_LETTER_COUNT)
    }

    /// Reports whether the index may have `word` under `key`, besides its own token. Capitals can
    /// mislead the stemmer at any suffix, so only the text can exclude a key with the stem's start.
    pub(crate) fn is_variant(&self, word: &WordVariants, key: &str) -> bool {
        let starts_with_any =
            |prefixes: &BTreeSet<String>| prefixes.iter().any(|p| key.starts_with(p));
        word.keys.contains(key)
            || starts_with_any(&word.open_prefixes)
            || starts_with_any(&word.prefixes) && key != word.token
    }
}

/// Returns `word` with each subset of the first `letter_count` possible `replacements`.
fn combine_replacements(
    word: &str,
    replacements: &[(char, char)],
    letter_count: usize,
) -> Vec<String> {
    let mut words = vec![String::new()];
    for letter in word.chars() {
        let mut replaced = Vec::new();
        if let Some((_, replacement)) = replacements.iter().find(|pair| pair.0 == letter)
            && words.len() < 1 << letter_count
        {
            replaced.extend(words.iter().map(|start| format!("{start}{replacement}")));
        }
        words.iter_mut().for_each(|start| start.push(letter));
        words.append(&mut replaced);
    }
    words
}
