# A filter on a code index of 0.2.0 missed an identifier in another case

- **Found by** the independent test of the query fixes, which compared indexes of 0.2.0 with new ones.
- **Symptom.** `ContainsAllTokens` with `$rowcount++` matched `$rowCount++` in 0.2.0 and in a new index, but not in the upgraded one. `rowcount++` missed it too.
- **Cause.** `code_v2` has no token `rowcount++`. Without `remove_stopwords`, a filter relied on the parts of the identifier instead, and those depend on its case.
- **Fix.** Every token filter with a trailing symbol also verifies the rows that have the identifier with a leading one.
- **Cost.** Such a filter at first read all those rows, whatever its other words. At 100,000 rows, an independent test measured 440 to 610 ms instead of 1 ms for `i++ rareword`.
  So one letter, which has no parts, is exempt again. The other words now narrow the candidates of longer ones, which `second_code_revision_reads_no_other_rows_for_an_identifier_with_a_symbol` tests.
- **Test.** `second_code_revision_finds_an_identifier_between_two_symbols_in_any_case`.
