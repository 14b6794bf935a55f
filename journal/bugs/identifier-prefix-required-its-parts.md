# The prefix `fileNa` missed `filename`

- **Found by** the independent test of clients and answers.
- **Symptom.** `ContainsAllTokens` with `last_as_prefix` missed a word without parts, which BM25 and the operand `filena` found.
- **Cause.** The filter still required the prefix's earlier part, `file`.
- **Fix.** It requires no token that lies in the prefix.
- **Test.** `identifier_as_a_prefix_finds_a_word_without_parts`.
