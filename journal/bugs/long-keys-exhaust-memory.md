# Grouping and ordering by long strings exceeded the memory bound

- **Found by** the independent test of queries.
- **Symptom.** `group_by` or ordering on strings of 40 KB took 1.7 to 2.1 GiB.
- **Cause.** Groups, sort keys, range filters and projections read a whole dictionary, or the blocks of all their keys, at once.
- **Fix.** They read term blocks in batches. Grouping uses ranks and postings, and reads only the keys of its result from a large dictionary.
- **Cost.** A round for each 32 MiB of a scanned dictionary, and for each 64 MiB of blocks with group keys.
- **Test.** `long_keys_are_read_in_batches`.
