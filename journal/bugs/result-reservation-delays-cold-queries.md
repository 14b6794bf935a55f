# The reservation of results made cold queries queue on an idle node

- **Found by** the independent test of clients and answers.
- **Symptom.** At 67 hybrid queries a second with `top_k` 200, the cold p50 was 801 ms and the warm one 257 ms, instead of 176 and 2.
- **Cause.** The [first fix](results-of-few-large-rows.md) of large results reserved 16 times the stored size of the rows through all rounds, even if they returned only a path.
- **Fix.** That estimate is gone, since a plan now [reserves its result as it grows](uneven-results-exceed-memory-bound.md). The medians are 178 and 2 ms.
- **Test.** `cold_queries_with_small_results_do_not_wait_for_each_other`.
