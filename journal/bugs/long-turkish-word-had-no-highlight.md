# A long Turkish word in capitals had no highlight

- **Found by** the independent test of the query fixes.
- **Symptom.** On a `turkish_v1` index, BM25 [found](folded-turkish-inflections-were-missed.md) `İLİŞKİLENDİRİLEBİLİRLİĞİNİ`, but its highlight was empty.
- **Cause.** The stored tokenizer dropped the word for its length before the highlighter could try the shorter revised token.
- **Fix.** The highlighter splits text without the length limit, and applies that to each revision's token.
- **Test.** `first_turkish_revision_highlights_a_long_word_in_capitals`.
