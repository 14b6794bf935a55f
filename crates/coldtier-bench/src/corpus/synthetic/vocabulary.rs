//! Distinct pronounceable words, by frequency rank.

use std::sync::LazyLock;

use crate::random::Random;

const WORD_COUNT: usize = 1 << 14;
/// Stop words and keywords take the highest ranks.
const ZIPF_OFFSET: f64 = 12.0;
const CONSONANTS: &[u8; 16] = b"bcdfghklmnprstvw";
const VOWELS: &[u8; 4] = b"aeio";
const ENDINGS: [&str; 8] = ["", "", "", "s", "t", "r", "nd", "ng"];

static WORDS: LazyLock<Vec<String>> = LazyLock::new(|| (0..WORD_COUNT).map(build_word).collect());

/// Quantiles of the Zipf distribution over ranks, so that a sample costs one lookup.
static ZIPF_RANKS: LazyLock<Vec<u16>> = LazyLock::new(|| {
    let mut random = Random::new(0, 1);
    (0..1 << 16).map(|_| random.sample_zipf(WORD_COUNT, ZIPF_OFFSET) as u16).collect()
});

/// Returns the word of `rank`, modulo the size of the vocabulary.
pub(super) fn get_word(rank: usize) -> &'static str {
    &WORDS[rank % WORD_COUNT]
}

/// Returns a word with its Zipf probability.
pub(super) fn sample_word(random: &mut Random) -> &'static str {
    get_word(usize::from(*random.choose_item(&ZIPF_RANKS)))
}

/// Spells a permutation of `rank` in base 64, one syllable per digit: two syllables for the
/// 4,096 most frequent words and three for the others.
fn build_word(rank: usize) -> String {
    let syllable_count = if rank < 1 << 12 { 2 } else { 3 };
    let digits = rank.wrapping_mul(0x2_9e35);
    let mut word = String::new();
    for syllable in (0..syllable_count).map(|index| digits >> (6 * index)) {
        word.push(char::from(CONSONANTS[syllable % 16]));
        word.push(char::from(VOWELS[syllable / 16 % 4]));
    }
    word + ENDINGS[rank % ENDINGS.len()]
}
