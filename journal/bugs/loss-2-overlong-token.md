# loss-2: a dropped token widened a filter

- **Found by** the independent review of suspected losses.
- **Symptom.** `delete_by_filter` with `ContainsAllTokens` of a 40-character hash deleted every row.
- **Cause.** The tokenizer drops a token above `max_token_length`, and an operand without tokens matches every row that has the attribute.
- **Fix.** The binder tokenizes the operand without the limit, and refuses an overlong token wherever dropping it adds matches: `ContainsAllTokens`,
  `ContainsTokenSequence`, and `ContainsAnyToken` under an odd number of `Not`. In a write it refuses it everywhere, and also an operand without tokens or with a stop word as its prefix.
- **Not chosen.** Exact evaluation would scan all text, since the index lacks the token.
- **Cost.** Token filters are tokenized once more. Such queries now get a 400.
- **Tests.** `an_overlong_token_never_widens_a_match`, `a_token_filter_in_a_write_requires_a_token`.
