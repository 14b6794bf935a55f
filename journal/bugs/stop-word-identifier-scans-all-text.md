# An identifier of stop words scanned all text

- **Found by** the review of filters and tokenizers.
- **Symptom.** With `code` and `remove_stopwords`, the filters `$this`, `i++` and `__all__` took 2 to 5 s on 50,000 rows. In 0.2.0 they took 1 ms, but did not match by parts.
- **Cause.** The index had no token for any part, so every row was a candidate.
- **Fix.** A segment of version 3 has a key for each stop word, and for each one with a symbol. They do not count for BM25. An older segment is scanned until its upgrade.
- **Rejected.** The postings of the whole identifier miss `$thisValue`, and a prefix scan misses `row_i++` and overlong identifiers.
  Skipping the texts without the symbol helps neither `__all__` nor PHP, where every text has a `$`.
- **Variant.** `as_str` verified every row with `str`, as the independent test of clients found. It now verifies those that also have `as`.
- **Also found.** A write condition matched `owned#` with the stop word in `own#`, and a query did not. Both now need the token.
- **Cost.** Such an attribute is tokenized twice in a build.
- **Tests.** `identifier_of_stop_words_reads_only_its_candidates`, `identifiers_of_stop_words_match_as_in_a_scan`.
