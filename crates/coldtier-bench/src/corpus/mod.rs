//! Sets of namespaces: their names, sizes and contents.

mod directory;
mod npy;
mod sizes;
mod source;
mod synthetic;

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::value_parser;
use coldtier_storage::keys::compute_slot;
use serde::Serialize;

pub use self::directory::{DirectorySource, export_source};
pub use self::source::{DELETED_REVISION, QueryInput, QueryKind, Source};
pub use self::synthetic::SyntheticSource;
use crate::arguments::parse_positive;
use crate::random::{Random, derive_seed};

/// 2% of 40M namespaces, over 300 nodes.
const FLEET_NAMESPACES_PER_NODE: usize = 2667;

/// The distribution of namespace sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// --namespaces namespaces of --rows rows.
    Uniform,
    /// 200M rows in 2M namespaces, times --scale.
    Scaled,
    /// 10M rows in 200 namespaces of log-normal size, times --scale.
    Production,
    /// --namespaces server-side copies of --sources namespaces, log-normal with mean --rows.
    Fleet,
    /// The fleet with sigma 2.4 instead of 1, and sizes up to --max-rows.
    SkewedFleet,
}

impl Shape {
    fn is_fleet(self) -> bool {
        matches!(self, Self::Fleet | Self::SkewedFleet)
    }
}

/// Selects a corpus. The same values always give the same namespaces.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Corpus")]
pub struct CorpusArgs {
    /// Shape of the synthetic corpus.
    #[arg(long, value_enum, default_value_t = Shape::Uniform)]
    pub corpus: Shape,
    /// Use copies of this corpus directory instead of synthetic data.
    #[arg(long, conflicts_with_all = ["corpus", "rows", "scale"])]
    pub corpus_dir: Option<PathBuf>,
    /// Namespaces, or copies of --corpus-dir [default: 8; in the fleet corpus, 2667 per node].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub namespaces: Option<u32>,
    /// Rows in each namespace of the uniform corpus, or their mean in the fleet corpus [default: 50000].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rows: Option<u32>,
    /// Rows in the first namespace of the uniform corpus or of a fleet, which is then not a copy.
    #[arg(long, value_parser = value_parser!(u32).range(1..), conflicts_with = "corpus_dir")]
    pub first_rows: Option<u32>,
    /// Rows in the largest namespaces of the skewed fleet [default: 10000000].
    #[arg(long, value_parser = value_parser!(u32).range(10..))]
    pub max_rows: Option<u32>,
    /// Distinct contents, and so sizes, of the fleet corpus [default: 24].
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    pub sources: Option<u16>,
    /// Multiplies the namespace count of the scaled and production corpora [default: 1].
    #[arg(long, value_parser = parse_positive)]
    pub scale: Option<f64>,
    /// Seed of the synthetic data.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Names all namespaces so that they hash to one slot, and so always have the same owner.
    #[arg(long, conflicts_with = "corpus")]
    pub single_owner: bool,
    /// Use only the namespaces whose index modulo COUNT is INDEX; one shard per load generator.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    pub shard: Shard,
}

/// The part of a corpus that one load generator owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shard {
    /// From 0 to `count - 1`.
    pub index: usize,
    /// The number of load generators.
    pub count: usize,
}

impl Shard {
    /// Reports whether the shard owns the namespace at `namespace_index`.
    pub fn contains_namespace(self, namespace_index: usize) -> bool {
        namespace_index % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_shard = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse_shard);
        let shard = shard.filter(|shard| shard.index < shard.count);
        shard.ok_or_else(|| format!("expected INDEX/COUNT with INDEX below COUNT, got `{text}`"))
    }
}

/// A list of namespaces, identified by index.
pub struct Corpus {
    arguments: CorpusArgs,
    name_prefix: String,
    /// Empty without `--single-owner`.
    colocated_names: Vec<String>,
    row_counts: Vec<u32>,
    /// For each namespace, the lowest index of a namespace with the same contents.
    source_indexes: Vec<u32>,
    source_count: usize,
    directory_source: Option<Arc<dyn Source>>,
}

impl Corpus {
    /// Computes the namespace sizes, and reads the corpus directory if there is one. `node_count`
    /// sets the default size of the fleet corpus.
    pub fn open(arguments: &CorpusArgs, node_count: usize) -> Result<Self> {
        let CorpusArgs { corpus, namespaces, rows, sources, scale, seed, shard, .. } = *arguments;
        if corpus == Shape::Uniform || corpus.is_fleet() {
            ensure!(scale.is_none(), "--scale needs --corpus scaled or --corpus production");
        } else {
            ensure!(
                namespaces.or(rows).is_none(),
                "--namespaces and --rows need --corpus uniform or --corpus fleet"
            );
        }
        ensure!(sources.is_none() || corpus == Shape::Fleet, "--sources needs --corpus fleet");
        ensure!(
            arguments.first_rows.is_none() || corpus == Shape::Uniform || corpus.is_fleet(),
            "--first-rows needs --corpus uniform, fleet or skewed-fleet"
        );
        ensure!(
            arguments.max_rows.is_none() || corpus == Shape::SkewedFleet,
            "--max-rows needs --corpus skewed-fleet"
        );
        let default_count =
            if corpus.is_fleet() { FLEET_NAMESPACES_PER_NODE * node_count } else { 8 };
        let namespaces = namespaces.map_or(default_count, |count| count as usize);
        let (rows, sources, scale) =
            (rows.unwrap_or(50_000), sources.unwrap_or(24), scale.unwrap_or(1.0));
        let mut random = Random::new(seed, u64::MAX);
        let mut directory_source: Option<Arc<dyn Source>> = None;
        let max_rows = arguments.max_rows.unwrap_or(10_000_000);
        let (mut label, mut source_sizes) = match (&arguments.corpus_dir, corpus) {
            (Some(directory), _) => {
                let source = directory_source.insert(Arc::new(DirectorySource::open(directory)?));
                let rows = u32::try_from(source.get_row_count())?;
                (format!("directory{rows}"), vec![rows])
            }
            (None, Shape::Uniform) => {
                let uniform_count = namespaces - usize::from(arguments.first_rows.is_some());
                (format!("uniform{rows}"), vec![rows; uniform_count])
            }
            (None, Shape::Scaled) => {
                (format!("scaled{scale}"), sizes::generate_scaled_sizes(scale, &mut random))
            }
            (None, Shape::Production) => {
                (format!("production{scale}"), sizes::generate_production_sizes(scale, &mut random))
            }
            (None, Shape::Fleet) => (
                format!("fleet{sources}x{rows}"),
                sizes::generate_stratified_sizes(sources.into(), rows, &mut random),
            ),
            (None, Shape::SkewedFleet) => {
                (format!("skewed{rows}max{max_rows}"), sizes::list_skewed_sizes(max_rows))
            }
        };
        let first_copied_source = usize::from(arguments.first_rows.is_some());
        if let Some(first_rows) = arguments.first_rows {
            label += &format!("first{first_rows}");
            source_sizes.insert(0, first_rows);
        }
        let source_count = source_sizes.len();
        let namespace_count = match corpus {
            Shape::Uniform | Shape::Fleet | Shape::SkewedFleet => namespaces,
            Shape::Scaled | Shape::Production => source_count,
        };
        let copied_sizes = &source_sizes[first_copied_source..];
        let select_source = |index: usize| match corpus {
            _ if index < source_count => index,
            Shape::SkewedFleet => {
                first_copied_source + sizes::sample_skewed_size(copied_sizes, rows, &mut random)
            }
            _ => first_copied_source + (index - first_copied_source) % copied_sizes.len(),
        };
        let source_indexes: Vec<_> =
            (0..namespace_count).map(select_source).map(|index| index as u32).collect();
        let row_counts: Vec<_> =
            source_indexes.iter().map(|&index| source_sizes[index as usize]).collect();
        ensure!(
            shard.count <= row_counts.len(),
            "--shard has {} shards but the corpus has only {} namespaces",
            shard.count,
            row_counts.len()
        );
        let name_prefix = format!("bench-{label}-seed{seed}");
        let colocated_indexes = 0..if arguments.single_owner { namespace_count } else { 0 };
        let colocated_names = colocated_indexes
            .map(|index| find_name(&format!("{name_prefix}-{index}"), |slot| slot == 0))
            .collect();
        Ok(Self {
            arguments: arguments.clone(),
            name_prefix,
            colocated_names,
            row_counts,
            source_indexes,
            source_count: source_count.min(namespace_count),
            directory_source,
        })
    }

    /// Returns the options that selected this corpus.
    pub fn get_arguments(&self) -> &CorpusArgs {
        &self.arguments
    }

    /// Reports whether this is a fleet corpus, whose namespaces are copies and exceed all caches.
    pub fn is_fleet(&self) -> bool {
        self.arguments.corpus.is_fleet()
    }

    /// Reports whether a namespace is loaded as a server-side copy, instead of row by row.
    pub fn is_copy(&self, namespace_index: usize) -> bool {
        self.is_fleet() && (namespace_index > 0 || self.arguments.first_rows.is_none())
    }

    /// Returns the row count of every namespace, in all shards.
    pub fn get_row_counts(&self) -> &[u32] {
        &self.row_counts
    }

    /// Returns the indexes of the namespaces in this load generator's shard.
    pub fn get_shard_namespaces(&self) -> impl Iterator<Item = usize> + use<> {
        let shard = self.arguments.shard;
        (0..self.row_counts.len()).filter(move |&index| shard.contains_namespace(index))
    }

    /// Returns the number of rows in this load generator's shard.
    pub fn count_shard_rows(&self) -> u64 {
        self.get_shard_namespaces().map(|index| u64::from(self.row_counts[index])).sum()
    }

    /// Returns the prefix of all namespace names.
    pub fn get_name_prefix(&self) -> &str {
        &self.name_prefix
    }

    /// Returns the name of a namespace. Different corpora have different names.
    pub fn get_name(&self, namespace_index: usize) -> String {
        let name = self.colocated_names.get(namespace_index).cloned();
        name.unwrap_or_else(|| format!("{}-{namespace_index}", self.name_prefix))
    }

    /// Returns the number of distinct contents. The namespaces below this index have one each.
    pub fn get_source_count(&self) -> usize {
        self.source_count
    }

    /// Returns the lowest index of a namespace with the same contents.
    pub fn get_source_index(&self, namespace_index: usize) -> usize {
        self.source_indexes[namespace_index] as usize
    }

    /// Returns the contents of a namespace.
    pub fn get_source(&self, namespace_index: usize) -> Arc<dyn Source> {
        self.directory_source.clone().unwrap_or_else(|| {
            let seed =
                derive_seed(self.arguments.seed, self.get_source_index(namespace_index) as u64);
            Arc::new(SyntheticSource::new(seed, self.row_counts[namespace_index] as usize))
        })
    }
}

/// Returns `prefix` with the lowest numeric suffix whose routing slot `accepts_slot` accepts.
pub(crate) fn find_name(prefix: &str, accepts_slot: impl Fn(u16) -> bool) -> String {
    let mut names = (0u64..).map(|suffix| format!("{prefix}-{suffix}"));
    names.find(|name| accepts_slot(compute_slot(name))).unwrap_or_default()
}
