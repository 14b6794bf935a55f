# Invisible and equivalent characters

## Problem

Token filters and BM25 silently missed four kinds of text: `applicazione` in `dell'applicazione`, `datenbank` with a soft hyphen,
`ガイド` in NFD, and `(?m);$` before CRLF. No tokenizer normalized Unicode, so zero-width characters, byte order marks, variation
selectors, ligatures, full-width letters and typographic apostrophes hid words too.

## Options

Only the chosen options were built, except where a measurement is given.

| Question | Rejected | Chosen |
|---|---|---|
| Setting | A new revision of each tokenizer: seven more names | One option, `unicode_normalization`. It is on for a new index from format version 4, and an existing index keeps its value |
| Stored form | A new field: the schema and the segment root are positional | The byte of `ascii_folding` gains the values 2 and 3, so older settings keep their bytes |
| Step | After splitting, on each token: `code` splits at a soft hyphen, and `word_v4` at a zero-width space | Before splitting. Binding normalizes operands, so the code that compares slices of an operand is unchanged |
| Form | Plain NFKC: `Java™` becomes `javatm` and `note¹` becomes `note1`, which hides words that were found. A ligature of a phrase grows elevenfold | NFKC without default-ignorable characters. A symbol's letters are a word of their own, a subscript joins its word, and a character whose decomposition has a space stays |
| Zero-width space | Always remove it: `word_v0` to `word_v2` find no other word boundary in Thai or Khmer | Remove it, except there |
| Highlight offsets | A table with an entry for each character: tens of megabytes for a large text without spaces | A cursor that counts decomposed characters in both texts. Composition keeps that count |
| Elision | Lists of articles: Italian elision is an open class (`quest'anno`, `senz'altro`), and the default language would miss all | An apostrophe separates words. With `english` it does so only before a vowel or `h`, so `don't` and `user's` keep their stop words and stems |
| CRLF | The flag `R`: `.` stops matching CR, and `\r$` stops matching, so working patterns would lose rows | `$` matches wherever it did, and also before CR. `(?m)[^;]$` therefore still matches the CR of `;\r\n` |

`pre_tokenized_array`, `Eq`, `Glob` and `Regex` compare exact strings, and are not normalized. Emoji that a zero-width joiner connects
become a sequence of tokens.

## Cost

Tokenizer throughput in MB/s, without and with the option, for documents of 1,500 bytes. Each figure is the best of 60 alternating
passes on a loaded machine. The table has the first of three runs; the other two were faster on both sides. The prose is one repeated sentence.

| Text | `code` | `word_v4` |
|---|---|---|
| Rust source, ASCII | 262, 259 | 158, 143 |
| English, three apostrophes in 15 words | 208, 205 | 174, 154 |
| French, three `’` in 11 words | 48, 44 | 79, 49 |
| Russian | 22, 20 | 48, 43 |
| Chinese with full-width punctuation | 16, 13 | 31, 22 |

- The first version asked ICU about every non-ASCII run, and `word_v4` fell from 48 to 25 for Russian and from 78 to 35 for French.
  A bitmap of the characters that never change brought those to 43 and 49.
- Searching the text for the next apostrophe, instead of scanning each word, was slower: 136 instead of 154 for English, and no faster for source code.

## Wrong guesses

- The rule for the zero-width space first looked at the previous character. A property test found that NFD reorders the marks before it,
  so equivalent texts got different tokens. It now looks at their base.
- The benchmark's reference tokenizer was assumed to match the product. It still emitted one symbol for `$i++`. A property test now compares both.
