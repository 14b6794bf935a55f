# A code index of 0.2.0 mishandled an operand with two symbols

- **Found by** an independent comparison of indexes of 0.2.0 with new ones.
- **Cause.** `code_v2` has a token only for the leading symbol.

| Symptom | Fix |
|---|---|
| With `remove_stopwords`, BM25 and `ContainsAnyToken` of `@if#` missed `if#` | `revise_operand` adds the word `if#` |
| The prefix `$i#` matched `$if++` without a highlight | A highlight also uses the prefix of the index's own revision |
| `#c#` missed `$c# #c`, which 0.2.0 and `code_v3` match | A letter with two symbols also verifies its variants |

- **Cost.** The added word raises the BM25 scores of such a query.
- **Tests.** `second_code_revision_ranks_by_both_symbols_of_a_stop_word`, `second_code_revision_highlights_a_prefix_between_two_symbols`,
  `second_code_revision_finds_what_the_third_does_for_two_symbols`.
