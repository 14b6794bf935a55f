//! Changes and checks the settings of a full-text index.

use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use super::check_range;
use crate::format::FormatVersion;
use crate::model::limits::SCORE_PARAMETER_MAX;
use crate::model::{
    FullTextChange, FullTextOptions, Language, Result, TokenizerKind, ValueType, quote_text,
};

/// An omitted setting keeps its value. Only a new index gets the defaults of its tokenizer.
pub(super) fn apply_full_text_change(
    current: Option<FullTextOptions>,
    change: &FullTextChange,
    version: FormatVersion,
) -> Result<FullTextOptions> {
    let current_tokenizer = current.as_ref().map_or(TokenizerKind::WordV4, |c| c.tokenizer);
    let tokenizer = match change.tokenizer.as_deref() {
        None => current_tokenizer,
        // Clients repeat their schema in every write, which must not start a rebuild.
        Some("code") if current_tokenizer.is_code() => current_tokenizer,
        Some(name) => parse_tokenizer(name)?,
    };
    let can_normalize = tokenizer != TokenizerKind::PreTokenizedArray;
    let unicode_normalization = match change.unicode_normalization {
        Some(true) if !can_normalize => {
            reject!("tokenizer pre_tokenized_array does not support unicode_normalization")
        }
        Some(true) if version < FormatVersion::V4 => {
            reject!("unicode_normalization requires that every node reads format version 4")
        }
        Some(is_enabled) => is_enabled,
        None => {
            let default = version >= FormatVersion::V4;
            can_normalize && current.as_ref().map_or(default, |c| c.unicode_normalization)
        }
    };
    let current = current.unwrap_or(FullTextOptions::new(tokenizer));
    let language = match change.language {
        None => current.language,
        Some(Language::Turkish) if current.language.get_revision_name().is_some() => {
            current.language
        }
        Some(Language::Turkish) => Language::TurkishV2,
        Some(language) => language,
    };
    Ok(FullTextOptions {
        k1: change.k1.unwrap_or(current.k1),
        b: change.b.unwrap_or(current.b),
        k3: change.k3.unwrap_or(current.k3),
        tokenizer,
        case_sensitive: change.case_sensitive.unwrap_or(current.case_sensitive),
        stemming: change.stemming.unwrap_or(current.stemming),
        remove_stopwords: change.remove_stopwords.unwrap_or(current.remove_stopwords),
        ascii_folding: change.ascii_folding.unwrap_or(current.ascii_folding),
        language,
        max_token_length: match change.max_token_length {
            None => current.max_token_length,
            Some(length @ 1..=254) => length as u8,
            Some(length) => reject!("max_token_length is {length}, expected 1 to 254"),
        },
        unicode_normalization,
    })
}

fn parse_tokenizer(name: &str) -> Result<TokenizerKind> {
    if name == "code" {
        return Ok(TokenizerKind::CodeV3);
    }
    let Ok(tokenizer) = TokenizerKind::deserialize(StrDeserializer::<Error>::new(name)) else {
        reject!("tokenizer {} is not supported", quote_text(name))
    };
    Ok(tokenizer)
}

pub(super) fn check_full_text_options(
    options: &FullTextOptions,
    value_type: ValueType,
) -> Result<()> {
    check_range("k1", options.k1, 0.0, SCORE_PARAMETER_MAX)?;
    check_range("b", options.b, 0.0, 1.0)?;
    check_range("k3", options.k3, 0.0, SCORE_PARAMETER_MAX)?;
    let uses_language = options.stemming || options.remove_stopwords;
    match options.tokenizer {
        TokenizerKind::PreTokenizedArray if !matches!(value_type, ValueType::Array(_)) => {
            reject!("tokenizer pre_tokenized_array requires type []string, not {value_type}")
        }
        TokenizerKind::PreTokenizedArray if uses_language || !options.case_sensitive => reject!(
            "tokenizer pre_tokenized_array requires case_sensitive, and supports neither stemming \
             nor remove_stopwords"
        ),
        TokenizerKind::Whitespace if uses_language => {
            reject!("tokenizer whitespace supports neither stemming nor remove_stopwords")
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revisions_require_their_format_version() {
        let parse_change = |json: &str| serde_json::from_str::<FullTextChange>(json).unwrap();
        for version in [FormatVersion::V3, FormatVersion::V4] {
            let latest = parse_change(r#"{"tokenizer": "code", "language": "turkish"}"#);
            let options = apply_full_text_change(None, &latest, version).unwrap();
            assert_eq!(options.get_required_version(), version);
            for json in [r#"{"tokenizer": "code_v3"}"#, r#"{"language": "turkish_v2"}"#] {
                let result = apply_full_text_change(None, &parse_change(json), version);
                assert!(result.is_ok(), "{json}");
            }
        }
    }

    #[test]
    fn only_a_new_index_of_format_version_4_is_normalized_by_default() {
        use FormatVersion::{V3, V4};
        let apply_change = |current, json: &str, version| {
            apply_full_text_change(current, &serde_json::from_str(json).unwrap(), version)
        };
        let existing = apply_change(None, "{}", V3).ok();
        let (enabled, pre_tokenized) =
            (r#"{"unicode_normalization": true}"#, r#"{"tokenizer": "pre_tokenized_array"}"#);
        for (current, json, version, expected) in [
            (None, "{}", V3, Some(false)),
            (None, "{}", V4, Some(true)),
            (None, enabled, V3, None),
            (None, pre_tokenized, V4, Some(false)),
            (apply_change(None, pre_tokenized, V4).ok(), enabled, V4, None),
            (existing.clone(), "{}", V4, Some(false)),
            (existing.clone(), enabled, V4, Some(true)),
        ] {
            let options = apply_change(current, json, version).ok();
            assert_eq!(options.map(|o| o.unicode_normalization), expected, "{json}, {version}");
        }
    }
}
