# Rows with a subnormal score were left out

- **Found by** the independent test of clients, which compared random queries with a model.
- **Symptom.** A ranking omitted rows whose score was positive but below 2.2e-308, although only those that score 0 may be left out.
- **Cause.** The initial threshold was `f64::MIN_POSITIVE`, the least normal number.
- **Fix.** It is the least positive number.
- **Test.** `subnormal_scores_are_ranked`.
