# crash-3: group keys exhausted the memory

- **Found by** the independent tests of overload, of filter results and of the clients.
- **Symptom.** Grouping one row by a 1 MB string and an array of 10,000 integers needed 10 GB.
- **Cause.** Each group of each segment held a copy of its key, and no limit counted groups.
- **Fix.** Groups hold ranks. A merge decodes one key for each segment at a time, and counts each returned group against the result limit.
  Sort keys and those of `limit.per` had the same copies; long ones are now shared, and count as working memory.
- **Variant.** The independent test of queries grouped many rows by long arrays. Each part of the key listed the rows of all its groups, at 12 bytes for each element.
  Groups are now visited one at a time, or in batches of a million elements. An array is transposed only within the working memory; above it, each earlier group takes a pass over the postings.
- **Not chosen.** Counting keys as each segment creates its groups would refuse a small page for groups that are not on it.
- **Cost.** Groups above 64 MiB are a 400.
- **Tests.** `group_keys_count_against_the_result_limit`, `array_group_keys_do_not_list_the_rows_of_all_groups`, `sort_keys_are_shared_between_rows`.
