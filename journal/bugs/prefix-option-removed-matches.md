# `last_as_prefix` removed matches

- **Found by** the independent test of clients and exactness.
- **Symptom.** `userName` found `getUserName` only without the option, and BM25 ranked it last with it.
- **Cause.** The last part was dropped as incomplete, and the whole identifier was required as the start of a token.
- **Fix.** A filter also accepts what it matches without the option. BM25 and `ContainsAnyToken` keep the last part as a token.
- **Rejected.** Taking the last part as a prefix: `getUs` would match `get user`, which the manual does not say.
- **Cost.** Such a filter verifies the same rows as without the option. BM25 adds the score of the last part.
- **Test.** `last_as_prefix_only_adds_matches` in `crates/coldtier-index/tests/index/query/text_matching.rs`.
