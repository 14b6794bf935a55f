//! Tests of the corpus generator, oracle, checker and load generator.

mod checker;
mod consistency;
mod consistency_rounds;
mod corpus;
mod oracle;
mod traffic;

use clap::Parser;
use coldtier_bench::corpus::{Corpus, CorpusArgs};

/// Parses whitespace-separated options.
fn parse_arguments<T: clap::Args>(options: &str) -> Result<T, clap::Error> {
    #[derive(Parser)]
    struct Command<T: clap::Args> {
        #[command(flatten)]
        arguments: T,
    }
    let words = ["bench"].into_iter().chain(options.split_whitespace());
    Command::try_parse_from(words).map(|command| command.arguments)
}

fn open_corpus(options: &str) -> Corpus {
    Corpus::open(&parse_arguments::<CorpusArgs>(options).unwrap(), 3).unwrap()
}
