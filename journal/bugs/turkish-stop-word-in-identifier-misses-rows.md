# A Turkish stop word in an identifier in capitals misses rows

- **Found by** the independent test of [dropped words](turkish-capitals-changed-dropped-words.md), with random operands.
- **Symptom.** In a Turkish `code` index of 0.2.0 with `remove_stopwords`, `ContainsAllTokens` of `SİZ_İLİŞKİ` misses `Siz İLİŞKİ`, and BM25 of `#SIZ` misses `sız`.
- **Probable cause.** `revise_operand` does not respell the parts of an identifier, so `turkish_v1` decides which of them are stop words.
- **Open.** No fix was attempted. The lowercase of an identifier can have other parts, so a fix has to revise tokens instead of text.
- **Test.** `first_turkish_revision_drops_a_stop_word_in_an_identifier_in_capitals`, an expected failure.
