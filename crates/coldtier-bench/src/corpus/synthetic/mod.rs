//! A synthetic source tree in which any row is a function of the seed and its index.
//!
//! Files belong to topics, and rows to subtopics of their file's topic. A row's vector and words
//! both derive from these. `journal/synthetic-corpus.md` has the calibration against real data.

mod text;
mod tree;
mod vectors;
mod vocabulary;

use std::ops::Range;

use half::f16;
use half::vec::HalfFloatVecExt;

use self::tree::{File, Tree};
use super::source::{QueryInput, QueryKind, Source, get_revised_id};
use crate::model::Document;
use crate::random::{Random, derive_seed};

const AREA_COUNT: usize = 12;
const SUBTOPICS_PER_TOPIC: usize = 16;
/// The probability that a row has its file's topic.
const ON_TOPIC_PROBABILITY: f64 = 0.8;
const LINES_PER_CHUNK: usize = 12;

/// A namespace that is generated on demand. Creating one costs nothing.
#[derive(Clone, Debug)]
pub struct SyntheticSource {
    tree: Tree,
}

/// The seeds of the latent factors of one chunk or query.
struct Factors {
    primary: Subject,
    secondary: Subject,
    file_seed: u64,
}

/// The seeds of a subtopic and of its ancestors.
#[derive(Clone, Copy)]
struct Subject {
    area_seed: u64,
    topic_seed: u64,
    subtopic_seed: u64,
}

impl SyntheticSource {
    /// Creates the namespace of `row_count` rows (at least 1) that `seed` selects.
    pub fn new(seed: u64, row_count: usize) -> Self {
        Self { tree: Tree::new(seed, row_count) }
    }

    fn sample_factors(&self, file: &File, random: &mut Random) -> Factors {
        let on_topic = random.sample_bool(ON_TOPIC_PROBABILITY);
        let primary_topic = if on_topic { file.topic } else { self.tree.sample_topic(random) };
        let secondary_topic = self.tree.sample_topic(random);
        Factors {
            primary: self.sample_subject(primary_topic, random),
            secondary: self.sample_subject(secondary_topic, random),
            file_seed: file.seed,
        }
    }

    fn sample_subject(&self, topic: usize, random: &mut Random) -> Subject {
        let area_seed = derive_seed(!self.tree.seed, (topic % AREA_COUNT) as u64);
        let topic_seed = derive_seed(area_seed, topic as u64);
        let subtopic = random.sample_zipf(SUBTOPICS_PER_TOPIC, 4.0);
        Subject { area_seed, topic_seed, subtopic_seed: derive_seed(topic_seed, subtopic as u64) }
    }
}

impl Source for SyntheticSource {
    fn get_row_count(&self) -> usize {
        self.tree.row_count
    }

    fn get_dimension_count(&self) -> usize {
        vectors::DIMENSION_COUNT
    }

    fn get_file_rows(&self, row_index: usize) -> Range<usize> {
        self.tree.get_file_rows(row_index)
    }

    fn get_path(&self, row_index: usize) -> String {
        self.tree.generate_file(row_index).path
    }

    fn generate_document(&self, row_index: usize, revision: u32) -> Document {
        let file = self.tree.generate_file(row_index);
        let row_seed = derive_seed(file.seed, row_index as u64);
        let factors = self.sample_factors(&file, &mut Random::new(row_seed, u64::MAX));
        let mut random = Random::new(row_seed, revision.into());
        let vector = vectors::generate_vector(&factors, QueryKind::Code, &mut random);
        Document {
            id: get_revised_id(row_index as u64, revision),
            start_line: ((row_index - file.first_row) * LINES_PER_CHUNK + 1) as u32,
            language: file.language.to_owned(),
            path: file.path,
            text: text::generate_chunk(&factors, &mut random),
            vector: Vec::<f16>::from_f32_slice(&vector),
        }
    }

    fn generate_query(&self, kind: QueryKind, seed: u64) -> QueryInput {
        let mut random = Random::new(seed, self.tree.seed);
        let file = self.tree.generate_file(random.sample_index(self.tree.row_count));
        let factors = self.sample_factors(&file, &mut random);
        let vector = vectors::generate_vector(&factors, kind, &mut random).to_vec();
        let text = match kind {
            QueryKind::Prose => text::generate_sentence(&factors, &mut random),
            QueryKind::Code => text::generate_chunk(&factors, &mut random),
        };
        QueryInput { text, vector }
    }
}
