# Five costs of queries that exceed their budgets

**Open.** They were found in the measurements of [large namespaces](../shared-bounds.md) and of the [cosine bounds](../cosine-bounds.md), and had no test. Each now has an expected failure. No fix was attempted.

| Case | Measured | Budget | Cause | Expected failure |
|---|---|---|---|---|
| Templated rows | All codes | 23% of them: 1.5 MB at 50,000 rows | Every cluster has a cosine bound that admits a neighbor. Without it, recall was 0.39 to 0.89 | `search_of_templated_rows_is_within_the_byte_budget` |
| A segment of 0.4.0 | 46% of the codes | 20%, as on 0.4.0 and after the rewrite | It has no cosine bounds | `test_search_is_selective_before_the_recalibration` |
| A filter without an ordered copy | All codes | 40%, as for other filters with many matches | The root has no counts for it, and a round for the filter costs more | `filter_on_an_attribute_without_a_copy_reads_few_codes` |
| 24 keywords in six segments | 151 ranges | 96 GETs at 5M rows | Exact BM25 needs each token's postings in each segment | `keyword_query_of_six_segments_is_within_the_request_budget` |
| Counting a phrase of three frequent words | 6.6 MB | 1.5 MB at 50,000 rows | The postings have no positions | `count_of_a_frequent_phrase_is_within_the_byte_budget` |

The keyword test has small segments, so it counts ranges, which are separate GETs only in large ones.
A phrase of two frequent words is within the budget, since the index has their pair.
