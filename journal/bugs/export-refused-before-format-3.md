# An export with the `code` tokenizer could not be restored below format version 3

- **Found by** the independent test of the operator's tools and the data lifecycle.
- **Symptom.** `import` got a 422 from 0.2.0, and a 400 under `--max-format-version 2`.
- **Cause.** An export names `code_v3` and `turkish_v2`, which were added after the list of settings that `import` omits.
- **Fix.** After such a refusal, it sends `code` and `turkish`, with a warning.
- **Test.** `revisions_of_format_version_3_are_replaced_if_a_node_refuses_them`.
