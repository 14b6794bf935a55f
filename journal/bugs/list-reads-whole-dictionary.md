# A long list read a whole dictionary at once

- **Found by** the independent test of clients.
- **Symptom.** A cold `In` of 100,000 values, on 220,000 strings of 4 KB, took 1,344 MiB, with a bound of 768.
- **Cause.** A lookup read the term blocks of all its keys in one round. Reads below 1 MiB had no limit in a round either.
- **Fix.** A list reads its blocks in batches of 32 MiB, and small reads wait once a round has 96 MiB of them. A waiting read holds no bytes. The peak is 613 MiB.
- **First attempt.** Without the last rule, an `Or` of 1,000 lists took 1,174 MiB: each waiting list retained the blocks that others had read.
- **Cost.** A cold list or `ContainsAnyToken` takes one round for each batch.
- **Tests.** `long_keys_are_read_in_batches`, `distinct_small_reads_wait_while_a_round_is_full`, `a_read_that_waits_for_a_later_round_retains_no_bytes`.
