# A group of rows at nearly one distance lost neighbors

- **Found by** the independent test of the fixes of queries and merges. Release 0.4.0 has it too.
- **Symptom.** Recall@10 was 0.82 to 0.89 for a query that is a strong topic of 30 to 60 rows, outside the directions in which rows vary. All codes were read.
- **Cause.** The distances of the group differ by about a tenth of an estimate's error, so the true neighbors are a random part of it. The bounds suit a distribution in which few neighbors are as far as the last one.
  These rows also had about 1.6 times the standard error: 12% were over 1.9 errors too far. The check of the errors only sees the scored rows, and reacts from 1.8 times.
- **Fix.** If the farther two thirds of the neighbors span under 0.35 standard errors, a verified search also scores the rows within 4 errors: the likeliest ones, and at most as many as it has scored, or 512. In a scattered query, every unit does.
- **The first fix was incomplete,** as the independent test of the last fixes showed: three to five nearer rows hid the group (0.84 to 0.89). So a search also takes that step if over half of its scored rows are within 0.5 errors of the last neighbor.
  The span of only the last four neighbors was rejected: by calculation, 3% of ordinary queries would take a further round.
- **The second fix was incomplete too.** The coordinator of a scattered query had only each unit's nearest rows, and so only the first rule: 0.884 on 1.6M rows.
  Now a unit also reports its next 256 scored rows, and one that continues gets those of the others. The coordinator and every search call one function.
  The rows extend lists that release 0.4.0 already cuts, so no message has changed. A segment that a node of 0.4.0 searches keeps that release's recall.
  On real processes, the case of 1.6M rows has 1.0. A query of eight namespaces on two nodes has 0.998, and 0.88 to 0.91 while one of them runs 0.4.0, with valid rows through either.
- **Small segments hid the group,** as new layouts showed: 100 rows in four segments gave 0.89 on one node. All of them are scored, so the group was no longer half of the scored rows. Rows beyond 4 errors now do not count.
  Over eight layouts (four seeds, 2 to 9 segments, both metrics, 3 to 7 nearer rows, groups of 11 to 296, a filter) a scattered search has 0.975 to 1.0, instead of 0.895 to 1.0.
  The least of one search is 0.92, as before, for a group of eleven behind seven rows, whose scored part does not outnumber the neighbors.
  For 100 ordinary queries of two kinds in four units, with 10, 100 and 1,000 neighbors, the rounds, tasks, ranges and bytes are the same as before.
- **Failed attempt.** Only refusing to neglect the unscored candidates gave 0.930 instead of 0.925. Their usual bounds had already excluded the missed rows.
- **Wrong guess:** that the topic had no residual list, and its clusters were not read.
- **Cost.** One more scan and round for such a query. For 2,000 standard queries of each kind on 50,000 and 200,000 rows, recall, bytes and requests are unchanged to the printed digits.
- **Tests.** `recall_holds_for_a_group_that_no_estimate_orders` had 0.925 against its limit of 0.95, and has 1.0. `tests/faults/recall_is_low_for_strong_topic_of_many_rows.py` is the original case.
  `recall_holds_for_a_group_behind_nearer_rows` ran only with the fix; its script, `recall_is_low_for_group_behind_nearer_rows.py`, failed before and has 1.0.
  `recall_of_units_holds_for_a_group_behind_nearer_rows` had 0.917. The layouts of `recall_holds_for_a_group_that_is_spread_over_many_units` and `recall_holds_for_a_group_beside_small_segments` had 0.91 and 0.89.
