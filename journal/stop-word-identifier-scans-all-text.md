# An identifier of stop words scans all text (open)

- **Found by** the review of filters and tokenizers.
- **Symptom:** with `code` and `remove_stopwords`, the filters `$this`, `i++` and `__all__` take 2 to 5 s on 50,000 rows. In 0.2.0 they took 1 ms, but did not match by parts.
- **Cause:** the index has no token for any part, so every row is a candidate.
- **Rejected designs:** the postings of the whole identifier miss `$thisValue`, and a prefix scan misses `row_i++` and overlong identifiers.
  Skipping the texts without the symbol helps neither `__all__` nor PHP, where every text has a `$`. An exact bound needs the stop words in the index.
