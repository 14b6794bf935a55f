# A group of rows at nearly one distance lost neighbors

- **Found by** the independent test of the fixes of queries and merges. Release 0.4.0 has it too.
- **Symptom.** Recall@10 was 0.82 to 0.89 for a query that is a strong topic of 30 to 60 rows, outside the directions in which rows vary. All codes were read.
- **Cause.** The distances of the group differ by about a tenth of an estimate's error, so the true neighbors are a random part of it. The bounds suit a distribution in which few neighbors are as far as the last one.
  These rows also had about 1.6 times the standard error: 12% were over 1.9 errors too far. The check of the errors only sees the scored rows, and reacts from 1.8 times.
- **Fix.** If the farther two thirds of the neighbors span under 0.35 standard errors, a verified search also scores the rows within 4 errors: the likeliest ones, and at most as many as it has scored, or 512. In a scattered query, every unit does.
- **The first fix was incomplete,** as the independent test of the last fixes showed: three to five nearer rows hid the group (0.84 to 0.89). So a search also takes that step if over half of its scored rows are within 0.5 errors of the last neighbor.
  The span of only the last four neighbors was rejected: by calculation, 3% of ordinary queries would take a further round.
- **Open.** The coordinator of a scattered query has only each unit's nearest rows, so it has only the first rule. Recall is 0.884 on 1.6M rows. `recall_of_units_holds_for_a_group_behind_nearer_rows` is the expected failure.
- **Failed attempt.** Only refusing to neglect the unscored candidates gave 0.930 instead of 0.925. Their usual bounds had already excluded the missed rows.
- **Wrong guess:** that the topic had no residual list, and its clusters were not read.
- **Cost.** One more scan and round for such a query. For 2,000 standard queries of each kind on 50,000 and 200,000 rows, recall, bytes and requests are unchanged to the printed digits.
- **Tests.** `recall_holds_for_a_group_that_no_estimate_orders` had 0.925 against its limit of 0.95, and has 1.0. `tests/faults/recall_is_low_for_strong_topic_of_many_rows.py` is the original case.
  `recall_holds_for_a_group_behind_nearer_rows` ran only with the fix; its script, `recall_is_low_for_group_behind_nearer_rows.py`, failed before and has 1.0.
