# `limit.per` with few keys ranked every match

- **Found by** the independent test of latency.
- **Symptom.** A page of 10 with at most 2 rows for each of 3 keys exceeded 50 ms on 200,000 rows.
- **Cause.** The page cannot fill, so the ranking grew until it had read the key of every match.
- **Fix.** From 2,048 candidates on, a ranking by score or attributes excludes the rows that have the ranks of a rejected one. The query takes 17 ms.
- **Cost.** Such a query reads the whole column of each key attribute.
- **Tests.** `limit_per_key_with_few_keys_does_not_rank_every_match`, `limit_per_key_skips_the_rows_of_full_keys`.
