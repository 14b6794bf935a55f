//! Code-like chunks and prose sentences.

use super::Factors;
use super::vocabulary::sample_word;
use crate::random::Random;

/// A chunk ends at the first line break after this many characters.
const CHUNK_LENGTH_MIN: usize = 490;
/// A chunk reuses this many identifiers and line templates.
const IDENTIFIER_COUNT: usize = 15;
const TEMPLATE_COUNT: usize = 6;

/// `$` is an identifier of the chunk, `%` a word, `~` a stop word, `^` a keyword and `#` a number.
const LINE_TEMPLATES: [&str; 16] = [
    "\n    def $(self, $):\n",
    "        $ = self.$($, $)\n",
    "        self.$($.%, #)\n",
    "        ^ $ == $:\n",
    "            return $[\"%\"]\n",
    "        ^ % in $.$():\n",
    "            $.$(%=^)\n",
    "        $ = $(\n            $,\n        )\n",
    "\n\n^ $($):\n",
    "        ^ $(\"%\") -> %:\n",
    "            ^ $(\"% ~ %\")\n",
    "                \"%\": [#, $],\n",
    "^ %.% ^ $\n",
    "        // % ~ % % $.\n",
    "    \"\"\"% ~ % % ~ % ``$``.\"\"\"\n",
    "                $=$,\n",
];

const KEYWORDS: [&str; 24] = [
    "if",
    "for",
    "class",
    "True",
    "None",
    "with",
    "from",
    "import",
    "assertEqual",
    "False",
    "raise",
    "else",
    "try",
    "except",
    "const",
    "let",
    "while",
    "yield",
    "async",
    "await",
    "match",
    "type",
    "lambda",
    "super",
];

const STOP_WORDS: [&str; 24] = [
    "the", "a", "to", "is", "in", "of", "and", "for", "if", "be", "that", "with", "this", "not",
    "it", "an", "on", "or", "when", "by", "are", "should", "can", "has",
];

/// Returns a chunk of about 512 characters and 43 distinct tokens.
pub(super) fn generate_chunk(factors: &Factors, random: &mut Random) -> String {
    let identifiers: [Random; IDENTIFIER_COUNT] =
        std::array::from_fn(|_| sample_term(factors, random));
    let templates: [&str; TEMPLATE_COUNT] =
        std::array::from_fn(|_| *random.choose_item(&LINE_TEMPLATES));
    let mut text = String::with_capacity(CHUNK_LENGTH_MIN + 128);
    while text.len() < CHUNK_LENGTH_MIN {
        for symbol in random.choose_item(&templates).chars() {
            match symbol {
                '$' => push_identifier(&mut text, random.choose_item(&identifiers).clone()),
                '%' => text.push_str(sample_word(&mut sample_term(factors, random))),
                '~' => text.push_str(sample_skewed(&STOP_WORDS, random)),
                '^' => text.push_str(sample_skewed(&KEYWORDS, random)),
                '#' => text.push_str(&random.sample_zipf(1000, 0.3).to_string()),
                _ => text.push(symbol),
            }
        }
    }
    text
}

/// Returns a sentence of about 9 distinct tokens.
pub(super) fn generate_sentence(factors: &Factors, random: &mut Random) -> String {
    let word_count = 6 + random.sample_index(8);
    let mut sample_token = |_| match random.sample_bool(0.42) {
        true => sample_skewed(&STOP_WORDS, random),
        false => sample_word(&mut sample_term(factors, random)),
    };
    (0..word_count).map(&mut sample_token).collect::<Vec<_>>().join(" ")
}

/// Prefers the first of `words`.
fn sample_skewed(words: &[&'static str], random: &mut Random) -> &'static str {
    let first_index = random.sample_index(words.len());
    words[random.sample_index(first_index + 1)]
}

/// Returns the generator of one term from the vocabulary of the area, topic, subtopic or file.
/// Its first word is the same whether it is used as a word or as an identifier.
fn sample_term(factors: &Factors, random: &mut Random) -> Random {
    let subject = &factors.primary;
    let (seed, term_count) = *random.choose_item(&[
        (0, 256),
        (subject.area_seed, 256),
        (subject.topic_seed, 32),
        (subject.subtopic_seed, 6),
        (factors.file_seed, 12),
    ]);
    Random::new(seed, random.sample_index(term_count) as u64)
}

/// Appends one to three words in snake case or camel case.
fn push_identifier(text: &mut String, mut term: Random) {
    text.push_str(sample_word(&mut term));
    let is_camel_case = term.sample_bool(0.3);
    for _ in 0..*term.choose_item(&[0, 0, 0, 1, 1, 2]) {
        if !is_camel_case {
            text.push('_');
        }
        let start = text.len();
        text.push_str(sample_word(&mut term));
        if is_camel_case {
            text[start..=start].make_ascii_uppercase();
        }
    }
}
