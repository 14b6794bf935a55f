# `import` stored unannotated Parquet text as base64, even if it was declared `string`

- **Found by** the independent test of clients and connectors.
- **Symptom.** BM25 and `Eq` found nothing, and there was no notice.
- **Cause.** Every binary value became base64.
- **Fix.** It is decoded as UTF-8 if `--schema` gives a type other than `bytes` or a vector, or if the attribute has a text index. Other bytes are then an error. Undeclared values stay base64, with a notice.
- **Rejected.** Decoding whatever is valid UTF-8 would encode a column of short digests in two ways.
- **Cost.** Declaring `string` no longer selects base64.
- **Test.** `test_binary_value_is_text_if_it_is_declared_so`.
