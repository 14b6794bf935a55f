# The glob `**/` was mistranslated beside a brace

- **Found by** the independent test of the index.
- **Symptom.** `{src/,lib/}**/x` missed `src/x`, and `src{**/x,y}` matched `srcx`. 0.2.0 does the same.
- **Cause.** `globset` and `normalize_wildcards` decided from the previous character whether `**/` starts a path component.
- **Fix.** `normalize_wildcards` tracks that through the alternatives. A group whose alternatives disagree, as in `{src/,lib}**/x`, is expanded first.
  On a running node, all 4,000 random globs matched the union of their expansions. Before the fix, 200 did not.
- **First attempt.** Without the expansion, 124 of 8,000 still differed.
- **Cost.** Expansions count toward the limit on compiled patterns, so a glob with about ten such groups is a 400. During an upgrade, these globs match different rows on old and new nodes.
- **Tests.** `a_directory_wildcard_beside_a_brace_matches_like_its_expansions`, `an_exponential_expansion_is_refused`.
