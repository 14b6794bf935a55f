# loss-5: a tokenizer change reset declared options

- **Found by** the independent test of keyword and filter results.
- **Symptom.** After a change from `code` to `word_v4`, a declared `max_token_length` of 128 was 39, and a filter for one hash deleted every row.
- **Cause.** A value that equalled the old tokenizer's default counted as undeclared, and followed the new tokenizer.
- **Fix.** An omitted option always keeps its value, as the manual says. Only a new index gets its tokenizer's defaults.
- **Not chosen.** Recording which options were declared needs a format change, and cannot help existing schemas.
- **Cost.** A change to `code` must state `max_token_length: 128` to get it, and one to `pre_tokenized_array` must state `case_sensitive: true`.
- **Test.** `a_tokenizer_change_keeps_every_omitted_option`.
