# Two filters verify many rows of an index of 0.2.0

- **Found by** the independent test of [dropped words](turkish-capitals-changed-dropped-words.md), on 100,000 rows that all have the trigger.
- **Symptoms.** With Turkish stop words, the sequence `okul ev` takes 685 to 838 ms warm, and took up to 26 ms before that fix. With `code`, `count++ rar` as a prefix takes 256 to 395 ms.
- **Causes.** A capitalized stop word such as `İçin` separates its neighbors in the index, so each row with one and with all words of the sequence is verified.
  `TokenCondition::from_words` leaves out the prefix, so each row with `$count` is verified.
- **Open.** No fix was attempted. The first is the cost of a complete result, since the index has no positions. A rebuild of the index ends both.
- **Tests.** The expected failures `first_turkish_revision_reads_no_other_rows_for_a_sequence` and `second_code_revision_reads_no_other_rows_for_a_symbol_and_a_prefix`.
