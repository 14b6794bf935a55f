# A Turkish word that resembles a stop word had no highlight

- **Found by** the independent test of [dropped words](turkish-capitals-changed-dropped-words.md).
- **Symptom.** In an index of 0.2.0, `sız` found `SIZ` without a highlight.
- **Cause.** The highlighter split the text with the stored tokenizer, which drops `SIZ` as `siz`.
- **Fix.** It keeps the stop words, and each revision's matcher drops its own.
- **Test.** `first_turkish_revision_highlights_a_word_that_it_drops_as_a_stop_word`.
