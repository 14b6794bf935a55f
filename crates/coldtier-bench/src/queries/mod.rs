//! The classes of queries, and how to generate one of each.

mod hard;
mod selectivity;

use std::fmt;

use clap::{ValueEnum, value_parser};
use serde::{Serialize, Serializer};

pub use self::selectivity::PathCatalog;
use crate::corpus::{QueryInput, QueryKind, Source};
use crate::model::{Filter, Query, Ranking, get_ancestors};
use crate::random::Random;

/// A ranking and a kind of filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Search {
    /// Nearest neighbors.
    Vector,
    /// BM25.
    Keyword,
    /// Nearest neighbors in a random directory or language.
    Filtered,
    /// Reciprocal rank fusion of vector and keyword search.
    Hybrid,
    /// Hybrid search in a random directory or language.
    HybridFiltered,
    /// Nearest neighbors among 0.01% of the rows.
    #[value(name = "filtered-0.01")]
    FilteredHundredthPercent,
    /// Nearest neighbors among 0.1% of the rows.
    #[value(name = "filtered-0.1")]
    FilteredTenthPercent,
    /// Nearest neighbors among 1% of the rows.
    #[value(name = "filtered-1")]
    Filtered1Percent,
    /// Nearest neighbors among 10% of the rows.
    #[value(name = "filtered-10")]
    Filtered10Percent,
    /// Nearest neighbors among 50% of the rows.
    #[value(name = "filtered-50")]
    Filtered50Percent,
    /// Nearest neighbors among 99% of the rows.
    #[value(name = "filtered-99")]
    Filtered99Percent,
    /// Nearest neighbors in a directory far from the query, with 1% of the rows.
    #[value(name = "opposing-1")]
    Opposing1Percent,
    /// Nearest neighbors in a directory far from the query, with 10% of the rows.
    #[value(name = "opposing-10")]
    Opposing10Percent,
    /// Nearest neighbors among the paths that end like a random one.
    SuffixGlob,
    /// Nearest neighbors whose `start_line` is at least a random row's.
    LineRange,
    /// Nearest neighbors outside the directory nearest to the query, which has 10% of the rows.
    Excluding,
    /// Hybrid search for one word, with a vector that is spread over several topics.
    Word,
    /// Nearest neighbors of the direction that distinguishes one file from another.
    RareTopic,
    /// Nearest neighbors of a random direction.
    Unrelated,
}

impl Search {
    /// The production mix, in equal shares.
    pub const MIX: [Self; 5] =
        [Self::Vector, Self::Vector, Self::Keyword, Self::Filtered, Self::Hybrid];
    /// The searches that may read more than the cold budgets allow.
    pub const HARD: [Self; 3] = [Self::Word, Self::RareTopic, Self::Unrelated];
}

impl fmt::Display for Search {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| formatter.write_str(value.get_name()))
    }
}

impl Serialize for Search {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The unit of reporting, such as `vector/prose`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryClass {
    /// The ranking and filter.
    pub search: Search,
    /// The input.
    pub kind: QueryKind,
}

impl QueryClass {
    /// Returns the prose class and the code class of each search.
    pub fn list_classes(searches: &[Search]) -> Vec<Self> {
        searches
            .iter()
            .flat_map(|&search| QueryKind::ALL.map(|kind| Self { search, kind }))
            .collect()
    }
}

impl fmt::Display for QueryClass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.kind == QueryKind::Prose { "prose" } else { "code" };
        write!(formatter, "{}/{kind}", self.search)
    }
}

/// Options of every query of a workload.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Queries")]
pub struct QueryArgs {
    /// Rows that each query asks for.
    #[arg(long, default_value_t = 10)]
    #[arg(value_parser = value_parser!(u16).range(1..=10_000))]
    pub top_k: u16,
    /// Return only ids, instead of id, path and text.
    #[arg(long)]
    pub ids_only: bool,
    /// Seed of the queries, edits and arrival times.
    #[arg(long, default_value_t = 0)]
    pub traffic_seed: u64,
}

impl QueryArgs {
    /// Generates a query of `class` on the namespace of `catalog`.
    pub fn generate_query(
        &self,
        class: QueryClass,
        catalog: &PathCatalog,
        random: &mut Random,
    ) -> Query {
        let source = catalog.get_source();
        let QueryInput { text, vector } = match class.search {
            Search::Word => hard::generate_word_query(source, class.kind, random),
            Search::RareTopic => hard::generate_rare_topic_query(source, random),
            Search::Unrelated => hard::generate_unrelated_query(source, random),
            _ => source.generate_query(class.kind, random.sample_u64()),
        };
        let mut select_share = |share, opposed| Some(catalog.select_share(share, opposed, random));
        let filter = match class.search {
            Search::Vector | Search::Keyword | Search::Hybrid => None,
            Search::Word | Search::RareTopic | Search::Unrelated => None,
            Search::FilteredHundredthPercent => select_share(0.0001, None),
            Search::FilteredTenthPercent => select_share(0.001, None),
            Search::Filtered1Percent => select_share(0.01, None),
            Search::Filtered10Percent => select_share(0.1, None),
            Search::Filtered50Percent => select_share(0.5, None),
            Search::Filtered99Percent => select_share(0.01, None).map(Box::new).map(Filter::Not),
            Search::Opposing1Percent => select_share(0.01, Some(&vector)),
            Search::Opposing10Percent => select_share(0.1, Some(&vector)),
            Search::Excluding => {
                let opposite: Vec<_> = vector.iter().map(|element| -element).collect();
                Some(Filter::Not(Box::new(catalog.select_share(0.1, Some(&opposite), random))))
            }
            Search::SuffixGlob => Some(sample_suffix_filter(source, random)),
            Search::LineRange => {
                let row_index = random.sample_index(source.get_row_count());
                Some(Filter::StartLineAtLeast(source.generate_document(row_index, 0).start_line))
            }
            Search::Filtered | Search::HybridFiltered => Some(sample_filter(source, random)),
        };
        let ranking = match class.search {
            Search::Keyword => Ranking::Keyword(text),
            Search::Hybrid | Search::HybridFiltered | Search::Word => {
                Ranking::Hybrid { vector, text }
            }
            _ => Ranking::Vector(vector),
        };
        Query { ranking, filter, top_k: self.top_k.into(), ids_only: self.ids_only }
    }
}

/// Selects an ancestor directory of a random row (60%), its language (20%) or both (20%).
fn sample_filter(source: &dyn Source, random: &mut Random) -> Filter {
    let path = source.get_path(random.sample_index(source.get_row_count()));
    let language = Filter::LanguageEquals(path.rsplit('.').next().unwrap_or_default().to_owned());
    let ancestors: Vec<_> = get_ancestors(&path).collect();
    let Some(&directory) = ancestors.get(random.sample_index(ancestors.len())) else {
        return language;
    };
    let directory = Filter::InDirectory(directory.to_owned());
    match random.sample_index(5) {
        0 => language,
        1 => Filter::And(vec![directory, language]),
        _ => directory,
    }
}

/// Selects a random row's extension and the last 0 to 2 characters before it.
fn sample_suffix_filter(source: &dyn Source, random: &mut Random) -> Filter {
    let path = source.get_path(random.sample_index(source.get_row_count()));
    let name = path.rsplit('/').next().unwrap_or_default();
    let start = name.rfind('.').unwrap_or(0).saturating_sub(random.sample_index(3));
    Filter::PathEndsWith(name[name.floor_char_boundary(start)..].to_owned())
}
