# Unused capacity counted against the JSON limit

- **Found by** the independent review of the fixes of queries.
- **Symptom.** A query with 26 lists of 70,000 ids, which are 56 MiB of values, was a 413 under the new limit of 96 MiB.
- **Cause.** The parser counted the capacity of each list, which is the next power of two.
- **Fix.** A complete list releases its unused capacity. With that alone, 38 such lists took 420 MiB, so their later copies release it too.
- **Cost.** One more reallocation for each list.
- **Test.** `the_lists_of_a_query_are_parsed_in_bounded_memory`.

## The limit of 0.2.0

The limit of 96 MiB still refused queries that 0.2.0 served, so it is 256 MiB again. A body of 16 MiB exceeds 96 MiB only with very short values, which must repeat. The parser now drops
those repetitions, and such a query runs alone. Three concurrent ones of each of six extreme shapes peaked at 583 MiB, with a bound of 768. The test's largest case now expects a 200.
