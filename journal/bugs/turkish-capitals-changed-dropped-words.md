# Capitals changed which words a Turkish index of 0.2.0 dropped

- **Found by** an independent comparison of indexes of 0.2.0 with new ones, and by a review of its results.
- **Cause.** `turkish_v1` converts `İ` to three bytes and `I` to `i`, before it checks the length and the stop words.

| Symptom | Fix |
|---|---|
| A filter for `İLİŞKİLENDİRİLEBİLİRLİĞİNİ` was a 400, and BM25 ignored the word | `revise_operand` converts such a word to lowercase |
| The stop word `İÇİN` was required by a filter, and ranked by BM25. `SIZ` (`sız`) was dropped as `siz` | The same. BM25 and `ContainsAnyToken` keep a stop word with `I`, since `MI` also finds `mi` |
| `İÇİN` in a text interrupted a sequence | The rows with such a key and all words of the operand are verified |
| A short prefix or an inflection missed the long word, and `sız` missed `SIZ` | A segment of version 3 has a key for each dropped word. An older one is scanned once, and keeps the result in memory |
| A word that is overlong only with `ı` was ignored for the rows that have another query word in capitals | The verification raises its length limit to fit the operand |
| With stemming, `il` missed `İle` | The stem `İ` is a candidate for every word that starts with `i` |

- **Failed attempt.** Skipping the verification for a word that is overlong with `ı` lost the rows that do have it.
- **Cost.** Until a segment of 0.2.0 is rewritten, a node's first prefix or stemmed query reads all its text. A filter of only `İÇİN` has no token, like one of `için`.
- **Limits.** The BM25 length of a text counts the tokens of its own revision. A segment from a development build of version 3 lacks the new keys until a merge.
- **Tests.** `first_turkish_revision_finds_the_words_that_only_one_revision_drops`, `first_turkish_revision_drops_a_stop_word_in_capitals`,
  `first_turkish_revision_requires_a_long_word_with_dotless_capitals`, `first_turkish_revision_finds_a_long_word_in_capitals_by_a_short_prefix`.
