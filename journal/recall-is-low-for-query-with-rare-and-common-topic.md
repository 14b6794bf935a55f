# Recall is low for query with rare and common topic

- **Found by** the independent test of answers and clients.
- **Symptom.** On synthetic vectors, recall@10 is 0.26 for queries that mix a rare and a common topic.
- **Cause,** from the code. The common topic supplies neighbors just above the cosine threshold of 0.45, so the search does not widen.
- **Fix.** Open.
- **Test.** `tests/faults/recall_is_low_for_query_with_rare_and_common_topic.py`, an expected failure.
