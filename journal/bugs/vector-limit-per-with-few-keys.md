# `ANN` with a `limit.per` that cannot fill its page is slow

- **Found by** the independent test of clients and connectors.
- **Symptom.** On 50,000 rows with 7 keys, a page of 10 took 935 ms and six rounds cold, and 117 ms warm. A page of 7 took 274 and 1 ms, and 0.2.0 took 1,120 and 64 ms. The answers are right.
- **Cause.** The search deepens to 10,000 neighbors before it excludes the rows of full keys. The [fix for other rankings](limit-per-with-few-keys.md) omits vectors.
- **Not fixed,** and not tried. The key columns could show after the first search that no other key remains.
- **Test.** The expected failure `vector_query_with_a_limit_per_key_takes_three_rounds_when_keys_are_few`.
