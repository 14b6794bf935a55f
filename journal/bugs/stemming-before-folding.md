# `configuracion` misses `configuración` (specified)

- **Found by** the review of filters and tokenizers.
- **Symptom.** With `stemming` and `ascii_folding`, the two spellings have different tokens, since the Spanish stemmer removes only the ending with an accent.
- **Not changed.** turbopuffer's reference says of `ascii_folding`: "Applied after stemming and stopword removal". A program that follows it depends on this order.
- **Rejected designs.** Folding first separates `configuración` from `configuraciones`. Adding the stems of every accented spelling of a query word adds wrong matches,
  since the stemmer also accepts spellings that do not exist, such as `manerá`. Neither was built.
- **Test.** `folding_follows_stemming` replaces the expected failure.
