//! Hard queries for any source: their neighbors are not in the clusters that are nearest to them.

use half::slice::HalfFloatSliceExt;

use crate::corpus::{QueryInput, QueryKind, Source};
use crate::random::Random;

/// The embedding of a single word is about equally far from several topics.
const WORD_TOPIC_COUNT: usize = 4;

/// Returns one word of a query, with the sum of the vectors of several queries.
pub(super) fn generate_word_query(
    source: &dyn Source,
    kind: QueryKind,
    random: &mut Random,
) -> QueryInput {
    let QueryInput { text, mut vector } = source.generate_query(kind, random.sample_u64());
    for _ in 1..WORD_TOPIC_COUNT {
        add_scaled(&mut vector, 1.0, &source.generate_query(kind, random.sample_u64()).vector);
    }
    let words = text.split(|character: char| !character.is_alphabetic());
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    let word = words.get(random.sample_index(words.len())).unwrap_or(&"the");
    QueryInput { text: (*word).to_owned(), vector }
}

/// Returns the mean of a file's rows minus that of the next file, which mostly has the same topic.
pub(super) fn generate_rare_topic_query(source: &dyn Source, random: &mut Random) -> QueryInput {
    let file_rows = source.get_file_rows(random.sample_index(source.get_row_count()));
    let next_file_rows = source.get_file_rows(file_rows.end % source.get_row_count());
    if next_file_rows == file_rows {
        return generate_unrelated_query(source, random);
    }
    let mut vector = vec![0.0; source.get_dimension_count()];
    for (rows, sign) in [(file_rows, 1.0), (next_file_rows, -1.0)] {
        for row_index in rows.clone() {
            let row_vector = source.generate_document(row_index, 0).vector.to_f32_vec();
            add_scaled(&mut vector, sign / rows.len() as f32, &row_vector);
        }
    }
    QueryInput { text: String::new(), vector }
}

/// Returns a uniformly random direction.
pub(super) fn generate_unrelated_query(source: &dyn Source, random: &mut Random) -> QueryInput {
    let vector = (0..source.get_dimension_count()).map(|_| random.sample_normal() as f32).collect();
    QueryInput { text: String::new(), vector }
}

fn add_scaled(sum: &mut [f32], factor: f32, vector: &[f32]) {
    sum.iter_mut().zip(vector).for_each(|(sum, element)| *sum += factor * element);
}
