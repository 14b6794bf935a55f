# Neighbors in unrelated clusters were missed

- **Found by** the independent test of clients and answers.
- **Symptom.** 12 of 50,000 code chunks began with a comment on the query's topic. Recall@10 was 0.80 on real embeddings and 0.40 on synthetic ones, as in 0.2.0.
- **Cause.** Each such row is in the cluster of its main subject, far in the tail of the normal distribution that the verification assumes.
- **Fix.** A search reads all codes of a segment, or its nearest 64 MB, in three cases:

| Rule | Reason | Synthetic recall without it |
|---|---|---|
| The last neighbor's cosine about the center is below 0.45 | A second subject alone can beat it | 0.89 to 0.95 |
| A found neighbor is so far below its cluster's score that a third of the clusters could hold one | It refutes the model. Real queries are often above the first threshold | |
| The first probe costs half of all codes | It saves the further round of the other two | |

- **Attempts.** Reading just the clusters that could hold such a row gave 0.91, and a further round to 47% to 70% of ordinary queries. Requiring two such rows gave 0.84 to 0.88.
  **Wrong guess:** that ordinary queries differ from these. A fifth of the synthetic ones have the same statistics, and pay too.
- **Cost.** `examples/vector_benchmark` without a filter, before → after:

| Corpus, queries | Recall@10 | GETs | MB | Further rounds |
|---|---|---|---|---|
| 50,000 real rows with the comments; their topics | 0.803 → 0.993 | 36 → 30 | 4.2 → 5.7 | 8% → 18% |
| The same without them; prose | 0.976 → 0.996 | 52 → 54 | 6.6 → 8.9 | 10% → 8% |
| Code | 0.988 → 0.994 | 13 → 14 | 1.7 → 2.4 | 6% → 10% |
| Synthetic, 50,000 rows; prose | 0.991 → 0.995 | 20 → 21 | 1.9 → 4.1 | 3% → 15% |
| Code | 0.995 → 0.997 | 14 → 14 | 1.3 → 3.6 | 4% → 7% |
| Synthetic, 250,000 rows; prose | 0.994 → 0.996 | 52 → 44 | 6.2 → 13.1 | 11% → 13% |

  A warm synthetic query takes about twice as long. The budget of `cold_queries.rs` at 20,000 rows is 4 MB instead of 3, and 22 GETs (hybrid: 24) instead of 24 (32).
- **Replaced** by a [whole scan](recall-is-low-for-query-with-rare-and-common-topic.md), since a common topic in the query defeated the three rules.
- **Test.** `recall_holds_for_the_second_subject_of_scattered_rows`.
