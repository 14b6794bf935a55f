//! Namespaces: head, commit, compaction, garbage collection and query executor.
