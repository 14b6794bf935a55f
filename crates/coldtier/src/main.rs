//! The `coldtier` command.

fn main() {}
