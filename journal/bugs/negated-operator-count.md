# `NotEq` counted as two operators

- **Found by** the independent review of the fixes of queries.
- **Symptom.** An `And` of 6,000 `NotEq` exceeded the limit of 10,000 operators.
- **Cause.** The parser turns each negated operator into `Not` and its positive form, and the binder counted both.
- **Fix.** A `Not` of one attribute filter counts once. It still takes two of the 32 levels.
- **Cost.** None.
- **Test.** `a_negated_operator_counts_once`.
