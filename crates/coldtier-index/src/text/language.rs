//! Stemmers, stop words and ASCII folding.

use std::sync::OnceLock;

use rust_stemmers::{Algorithm, Stemmer};
use rustc_hash::FxHashSet;

use super::Language;

/// The Snowball list. The `stop-words` crate has the NLTK list, which also drops words such as
/// `can`, `now` and `will`.
const ENGLISH_STOPWORDS: &str = "a about above after again against all am an and any are aren't \
    as at be because been before being below between both but by can't cannot could couldn't did \
    didn't do does doesn't doing don't down during each few for from further had hadn't has \
    hasn't have haven't having he he'd he'll he's her here here's hers herself him himself his \
    how how's i i'd i'll i'm i've if in into is isn't it it's its itself let's me more most \
    mustn't my myself no nor not of off on once only or other ought our ours ourselves out over \
    own same shan't she she'd she'll she's should shouldn't so some such than that that's the \
    their theirs them themselves then there there's these they they'd they'll they're they've \
    this those through to too under until up very was wasn't we we'd we'll we're we've were \
    weren't what what's when when's where where's which while who who's whom why why's with \
    won't would wouldn't you you'd you'll you're you've your yours yourself yourselves";

const LANGUAGE_COUNT: usize = Language::Turkish as usize + 1;

pub(super) type Stopwords = FxHashSet<&'static str>;

pub(super) fn create_stemmer(language: Language) -> Stemmer {
    Stemmer::create(get_algorithm_and_code(language).0)
}

pub(super) fn get_stopwords(language: Language) -> &'static Stopwords {
    static SETS: [OnceLock<Stopwords>; LANGUAGE_COUNT] = [const { OnceLock::new() }; _];
    SETS[language as usize].get_or_init(|| match language {
        Language::English => ENGLISH_STOPWORDS.split(' ').collect(),
        _ => stop_words::get(get_algorithm_and_code(language).1).iter().copied().collect(),
    })
}

/// Returns the Snowball algorithm and the ISO 639-1 code of `language`.
fn get_algorithm_and_code(language: Language) -> (Algorithm, &'static str) {
    match language {
        Language::Arabic => (Algorithm::Arabic, "ar"),
        Language::Danish => (Algorithm::Danish, "da"),
        Language::Dutch => (Algorithm::Dutch, "nl"),
        Language::English => (Algorithm::English, "en"),
        Language::Finnish => (Algorithm::Finnish, "fi"),
        Language::French => (Algorithm::French, "fr"),
        Language::German => (Algorithm::German, "de"),
        Language::Greek => (Algorithm::Greek, "el"),
        Language::Hungarian => (Algorithm::Hungarian, "hu"),
        Language::Italian => (Algorithm::Italian, "it"),
        Language::Norwegian => (Algorithm::Norwegian, "no"),
        Language::Portuguese => (Algorithm::Portuguese, "pt"),
        Language::Romanian => (Algorithm::Romanian, "ro"),
        Language::Russian => (Algorithm::Russian, "ru"),
        Language::Spanish => (Algorithm::Spanish, "es"),
        Language::Swedish => (Algorithm::Swedish, "sv"),
        Language::Tamil => (Algorithm::Tamil, "ta"),
        Language::Turkish | Language::TurkishV1 | Language::TurkishV2 => (Algorithm::Turkish, "tr"),
    }
}

pub(super) fn convert_to_lowercase(language: Language, word: &str) -> String {
    match language {
        Language::TurkishV2 => {
            word.replace("I\u{307}", "i").replace('İ', "i").replace('I', "ı").to_lowercase()
        }
        _ => word.to_lowercase(),
    }
}

/// Replaces Latin letters, ligatures and typographic quotes with their ASCII equivalents, and
/// removes combining diacritical marks. Other scripts are not transliterated.
pub(super) fn fold_to_ascii(token: &str) -> String {
    let mut folded = String::with_capacity(token.len());
    for character in token.chars() {
        match character {
            '\u{0300}'..='\u{036F}' => {}
            '\u{00C0}'..='\u{024F}'
            | '\u{1E00}'..='\u{1EFF}'
            | '\u{2018}'..='\u{201F}'
            | '\u{FB00}'..='\u{FB06}'
            | '\u{FF01}'..='\u{FF5E}'
                if let Some(replacement) = deunicode::deunicode_char(character) =>
            {
                folded.push_str(replacement)
            }
            _ => folded.push(character),
        }
    }
    folded
}
