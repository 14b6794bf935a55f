# A token sequence matched across an overlong token

- **Found by** the review of filters and tokenizers.
- **Symptom:** a deletion by the sequence `commit reverted` also deleted `commit <40-byte hash> reverted`. With `code`, the parts of an identifier matched across an overlong part.
- **Cause:** the tokenizer drops a token above `max_token_length` without a gap, both in the verification and in the token pairs.
- **Fix:** the verification, which write conditions share, keeps such tokens, and the builder ends a pair at one. A segment with such exact pairs lists the empty string as its first common token.
  In other segments, pairs only select candidates. The marker needs no format version: 0.2.0 takes it for a token that no query has.
- **Cost:** in a segment that 0.2.0 wrote, a sequence of two common tokens verifies its rows, like any longer one, until a merge rewrites the segment.
- **Tests:** `overlong_token_interrupts_a_sequence`, `overlong_part_interrupts_an_identifier`, `pairs_without_the_exactness_marker_are_verified`.
