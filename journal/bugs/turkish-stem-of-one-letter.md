# A Turkish index of 0.2.0 missed `İti`

- **Found by** an independent comparison of `turkish_v1` with `turkish_v2`, on inflections of 29 stems.
- **Symptom.** With `stemming`, `it` missed `İti` and `İtin`.
- **Cause.** The stored stem is `İ` alone, which is shorter than every prefix that the query scanned.
- **Fix.** That key is a candidate for such a stem. The comparison then showed no miss.
- **Limit.** Words in capitals whose suffix breaks vowel harmony, such as `RENKLARI`, can still have another stem than in `turkish_v2`.
- **Test.** `first_turkish_revision_finds_an_inflection_whose_stored_stem_is_one_letter`.
