//! Corpus generator, load generator, oracle and history checker.
