//! The settings of a full-text index. They are part of the stored schema, so fields and variants
//! keep their order.

use serde::{Deserialize, Serialize};

use crate::format::FormatVersion;

/// The settings of a full-text index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredOptions", into = "StoredOptions")]
pub struct FullTextOptions {
    /// Term frequency saturation.
    pub k1: f64,
    /// Length normalization.
    pub b: f64,
    /// Query term frequency saturation.
    pub k3: f64,
    /// How text is split.
    pub tokenizer: TokenizerKind,
    /// Keeps letter case.
    pub case_sensitive: bool,
    /// Reduces tokens to their stems in `language`.
    pub stemming: bool,
    /// Drops the stop words of `language`.
    pub remove_stopwords: bool,
    /// Maps letters to ASCII, as the last step.
    pub ascii_folding: bool,
    /// The language of stems and stop words.
    pub language: Language,
    /// Longer tokens, in bytes, are dropped.
    pub max_token_length: u8,
    /// Gives the same tokens to texts that look the same, and splits off elided articles. It needs
    /// format version 4.
    pub unicode_normalization: bool,
}

/// The stored form of [`FullTextOptions`].
#[derive(Serialize, Deserialize)]
struct StoredOptions {
    k1: f64,
    b: f64,
    k3: f64,
    tokenizer: TokenizerKind,
    case_sensitive: bool,
    stemming: bool,
    remove_stopwords: bool,
    folding: Folding,
    language: Language,
    max_token_length: u8,
}

/// Before format version 4, this was the boolean `ascii_folding`, which has the bytes of the first
/// two variants.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Folding {
    None,
    Ascii,
    Unicode,
    UnicodeAndAscii,
}

impl From<FullTextOptions> for StoredOptions {
    fn from(options: FullTextOptions) -> Self {
        Self {
            k1: options.k1,
            b: options.b,
            k3: options.k3,
            tokenizer: options.tokenizer,
            case_sensitive: options.case_sensitive,
            stemming: options.stemming,
            remove_stopwords: options.remove_stopwords,
            folding: match (options.unicode_normalization, options.ascii_folding) {
                (false, false) => Folding::None,
                (false, true) => Folding::Ascii,
                (true, false) => Folding::Unicode,
                (true, true) => Folding::UnicodeAndAscii,
            },
            language: options.language,
            max_token_length: options.max_token_length,
        }
    }
}

impl From<StoredOptions> for FullTextOptions {
    fn from(stored: StoredOptions) -> Self {
        Self {
            k1: stored.k1,
            b: stored.b,
            k3: stored.k3,
            tokenizer: stored.tokenizer,
            case_sensitive: stored.case_sensitive,
            stemming: stored.stemming,
            remove_stopwords: stored.remove_stopwords,
            ascii_folding: matches!(stored.folding, Folding::Ascii | Folding::UnicodeAndAscii),
            language: stored.language,
            max_token_length: stored.max_token_length,
            unicode_normalization: matches!(
                stored.folding,
                Folding::Unicode | Folding::UnicodeAndAscii
            ),
        }
    }
}

impl FullTextOptions {
    /// Returns the default settings for `tokenizer` in format version 3.
    pub fn new(tokenizer: TokenizerKind) -> Self {
        Self {
            k1: 1.2,
            b: 0.75,
            k3: 8.0,
            tokenizer,
            case_sensitive: tokenizer == TokenizerKind::PreTokenizedArray,
            stemming: false,
            remove_stopwords: false,
            ascii_folding: false,
            language: Language::English,
            // A SHA-512 digest in hexadecimal has 128 characters.
            max_token_length: if tokenizer.is_code() { 128 } else { 39 },
            unicode_normalization: false,
        }
    }

    /// Returns the first format version that can store these settings.
    pub fn get_required_version(&self) -> FormatVersion {
        match (self.tokenizer, self.language) {
            _ if self.unicode_normalization => FormatVersion::V4,
            (TokenizerKind::CodeV3, _) | (_, Language::TurkishV2) => FormatVersion::V3,
            (TokenizerKind::Code, _) => FormatVersion::V2,
            _ => FormatVersion::V1,
        }
    }

    /// Reports whether both settings produce the same tokens, so that they can share an index.
    pub fn has_same_tokens(&self, other: &Self) -> bool {
        *other == Self { k1: other.k1, b: other.b, k3: other.k3, ..self.clone() }
    }
}

/// A way of splitting text into tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenizerKind {
    /// Like `WordV1`, without emoji.
    WordV0,
    /// Alphanumeric runs, ideographs included, and emoji.
    WordV1,
    /// Alphanumeric runs, single ideographs and emoji.
    WordV2,
    /// Unicode word segmentation.
    WordV3,
    /// Unicode word segmentation; the default.
    WordV4,
    /// Runs without white space.
    Whitespace,
    /// Each array element is one token.
    PreTokenizedArray,
    /// Whole identifiers and their parts.
    #[serde(rename(serialize = "code"))]
    CodeV1,
    /// Adds plural acronyms, symbols and scripts without spaces. It needs format version 2.
    #[serde(rename(deserialize = "code_v2"))]
    Code,
    /// Emits both symbols of `$i++`. It needs format version 3.
    #[serde(rename(serialize = "code"))]
    CodeV3,
}

impl TokenizerKind {
    /// Returns the name that selects exactly this revision of `code`.
    pub fn get_revision_name(self) -> Option<&'static str> {
        match self {
            Self::CodeV1 => Some("code_v1"),
            Self::Code => Some("code_v2"),
            Self::CodeV3 => Some("code_v3"),
            _ => None,
        }
    }

    /// Reports whether this is a revision of the `code` tokenizer.
    pub(crate) fn is_code(self) -> bool {
        matches!(self, Self::CodeV1 | Self::Code | Self::CodeV3)
    }
}

/// A language for stemming and stop words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are language names")]
pub enum Language {
    Arabic,
    Danish,
    Dutch,
    English,
    Finnish,
    French,
    German,
    Greek,
    Hungarian,
    Italian,
    Norwegian,
    Portuguese,
    Romanian,
    Russian,
    Spanish,
    Swedish,
    Tamil,
    /// Converts `I` and `İ` to lowercase as other languages do.
    #[serde(rename(serialize = "turkish"))]
    TurkishV1,
    /// Converts `I` to `ı`, and `İ` to `i`. It needs format version 3.
    #[serde(rename(serialize = "turkish"))]
    TurkishV2,
    /// Only in a request, where it selects a revision.
    Turkish,
}

impl Language {
    /// Returns the name that selects exactly this revision of `turkish`.
    pub fn get_revision_name(self) -> Option<&'static str> {
        match self {
            Self::TurkishV1 => Some("turkish_v1"),
            Self::TurkishV2 => Some("turkish_v2"),
            _ => None,
        }
    }
}
