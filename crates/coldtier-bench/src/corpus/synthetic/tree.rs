//! The directory tree: a recursive, uneven partition of the row indexes.

use std::fmt::Write;
use std::ops::Range;

use super::vocabulary::get_word;
use crate::random::{Random, derive_seed};

/// Files never span blocks, so a file's bounds depend on one block only.
const BLOCK_ROWS: usize = 20;
/// The probability that a row starts a file, which gives files of 9 rows on average.
const FILE_START_PROBABILITY: f64 = 1.0 / 16.0;
/// A directory of more blocks has subdirectories.
const LEAF_BLOCKS_MAX: usize = 8;
/// The probabilities that a directory and a file have the topic of their parent.
const DIRECTORY_INHERITANCE: f64 = 0.25;
const FILE_INHERITANCE: f64 = 0.75;
const ROWS_PER_TOPIC: usize = 142;
const LANGUAGES: [&str; 16] = [
    "py", "py", "py", "py", "py", "py", "py", "py", "py", "py", "ts", "ts", "ts", "md", "md", "go",
];

#[derive(Clone, Debug)]
pub(super) struct Tree {
    pub seed: u64,
    pub row_count: usize,
    topic_count: usize,
}

pub(super) struct File {
    pub seed: u64,
    pub first_row: usize,
    pub path: String,
    pub language: &'static str,
    pub topic: usize,
}

impl Tree {
    pub(super) fn new(seed: u64, row_count: usize) -> Self {
        Self { seed, row_count, topic_count: row_count / ROWS_PER_TOPIC + 4 }
    }

    pub(super) fn sample_topic(&self, random: &mut Random) -> usize {
        random.sample_zipf(self.topic_count, self.topic_count as f64 / 8.0)
    }

    pub(super) fn get_file_rows(&self, row_index: usize) -> Range<usize> {
        let is_start = |index: &usize| {
            index.is_multiple_of(BLOCK_ROWS)
                || Random::new(self.seed, *index as u64).sample_bool(FILE_START_PROBABILITY)
        };
        let start = (0..=row_index).rev().find(is_start).unwrap_or(0);
        start..(row_index + 1..self.row_count).find(is_start).unwrap_or(self.row_count)
    }

    /// Descends from the root to the file that contains `row_index`.
    pub(super) fn generate_file(&self, row_index: usize) -> File {
        let mut blocks = 0..self.row_count.div_ceil(BLOCK_ROWS);
        let mut random = Random::new(self.seed, u64::MAX);
        let mut topic = self.sample_topic(&mut random);
        let mut path = String::with_capacity(48);
        loop {
            let parent_seed = random.sample_u64();
            let child_index;
            (child_index, blocks) = find_child(blocks, row_index / BLOCK_ROWS, &mut random);
            random = Random::new(parent_seed, child_index);
            topic = self.inherit_topic(topic, DIRECTORY_INHERITANCE, &mut random);
            // Siblings have consecutive ranks, and so distinct names.
            path.push_str(get_word((parent_seed % 1024 + child_index) as usize));
            path.push('/');
            if blocks.len() <= LEAF_BLOCKS_MAX {
                break;
            }
        }
        let first_row = self.get_file_rows(row_index).start;
        let seed = derive_seed(random.sample_u64(), first_row as u64);
        let mut random = Random::new(seed, u64::MAX);
        let language = *random.choose_item(&LANGUAGES);
        let stem = get_word(random.sample_index(4096));
        // Writing to a `String` cannot fail.
        let _ = write!(path, "{stem}{}.{language}", first_row - blocks.start * BLOCK_ROWS);
        File {
            seed,
            first_row,
            path,
            language,
            topic: self.inherit_topic(topic, FILE_INHERITANCE, &mut random),
        }
    }

    fn inherit_topic(&self, parent_topic: usize, probability: f64, random: &mut Random) -> usize {
        if random.sample_bool(probability) { parent_topic } else { self.sample_topic(random) }
    }
}

/// Gives each child up to half of the remaining blocks, and returns the child that has `block`.
fn find_child(blocks: Range<usize>, block: usize, random: &mut Random) -> (u64, Range<usize>) {
    let mut child = (0, blocks.start..blocks.start);
    loop {
        let start = child.1.end;
        let share = random.sample_fraction().powi(2) / 2.0;
        child = (child.0 + 1, start..start + 1 + ((blocks.end - start) as f64 * share) as usize);
        if child.1.contains(&block) {
            return child;
        }
    }
}
