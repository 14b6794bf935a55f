# A filter on a code index of 0.2.0 missed an identifier in another case

- **Found by** the independent test of the query fixes, which compared indexes of 0.2.0 with new ones.
- **Symptom.** `ContainsAllTokens` with `$rowcount++` matched `$rowCount++` in 0.2.0 and in a new index, but not in the upgraded one. `rowcount++` missed it too.
- **Cause.** `code_v2` has no token `rowcount++`. Without `remove_stopwords`, a filter relied on the parts of the identifier instead, and those depend on its case.
- **Fix.** Every token filter with a trailing symbol also verifies the rows that have the identifier with a leading one.
- **Cost.** Such a filter reads those rows until the index is rebuilt, whatever its other words. At 100,000 rows, an independent test measured 440 to 610 ms instead of 1 ms for `i++ rareword`.
  So one letter, which has no parts, is exempt again. `second_code_revision_reads_no_other_rows_for_an_identifier_with_a_symbol` is the expected failure for longer ones.
- **Test.** `second_code_revision_finds_an_identifier_between_two_symbols_in_any_case`.

**Still open.** With `remove_stopwords`, BM25 or `ContainsAnyToken` of `@if#` misses `if#`, since `code_v2` gives the query only the token `@if`.
A further query token would change the scores that 0.2.0 returned, so only a [rebuild](wrong-27-two-symbols.md#existing-indexes) adds it.
The expected failure is `second_code_revision_ranks_by_both_symbols_of_a_stop_word`.
