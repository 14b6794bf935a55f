# A filter refused a long identifier with short parts

- **Found by** the independent review of the fixes of queries.
- **Symptom.** With `code`, `ContainsAllTokens` of an identifier above `max_token_length` was a 400. It found its rows before [loss-2](loss-2-overlong-token.md) was fixed.
- **Cause.** The binder required the token of the whole identifier, although the filter verifies the sequence of its parts.
- **Fix.** The binder accepts an overlong identifier that has an indexed part. An overlong part is still refused.
- **Cost.** The query verifies the rows that have all parts.
- **Test.** `an_overlong_identifier_matches_by_its_parts`. `an_overlong_token_never_widens_a_match` asserted the refusal, and now uses an overlong part.
