# A merge of long filterable values held all of them in memory

- **Found by** the independent test of clients.
- **Symptom.** Writing 8,000 strings of 100 KB with the default schema took a node to 1,776 MiB, with a bound of 768. Sixty of 8 MB took 2,391 MiB.
- **Cause.** A run indexes one key for every 64 key lengths, so a run of long keys had only its first. Each range of the merge then read every run whole.
- **Fix.** A run has the first 512 bytes of a longer key, and a locator of the rest. Keys with equal prefixes are sorted from the scratch file, in passes of 8 MiB.
  The two cases peak at 589 and 612 MiB. The format is unchanged.
- **Rejected.** Truncating only the indexed keys puts all files with one license header into one range.
- **Cost.** One scratch read for each long key, on the thread that writes the field, and two more if its prefix repeats. The sort takes [about 50 bytes](long-keys-with-one-prefix-exceed-memory-bound.md) for each key with the same prefix.
- **Tests.** `the_merge_of_a_range_holds_no_long_key`, and `long_keys_of_many_runs_are_sorted_and_distinct` for the result.
