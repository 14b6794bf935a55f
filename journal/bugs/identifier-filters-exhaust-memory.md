# Token filters with many identifiers exhausted the memory of several nodes

- **Found by** the independent test of clients and answers.
- **Symptom.** An `Or` of 1,900 `ContainsAllTokens` operands of 2,730 identifiers took over 3.3 GiB, as a query, a write filter or a condition.
- **Cause.** Each identifier had its own strings and its own future, and an operator counted 2 KiB whatever its operand.
- **Fix.** An operand holds each identifier and token once, and looks up all keys in one call. A filter measures its operands one at a time, and reserves their sum as working memory before
  it compiles them. A long operand counts as several operators of a batch.
- **Cost.** An operand is tokenized once more. A cold filter takes a round for about each 200,000 keys. A condition checks the limit, but reserves nothing.
- **Test.** `identifiers_of_token_filters_count_as_working_memory`.
