# Cold scans block the reads of other tenants

- **Found by** the independent test of the overload fixes. It came with [the window](../link-window.md), and is in no release.
- **Symptom.** Two cold `kNN` scans on a link of 40 MB/s delayed another key's queries and patches by up to 5.3 s. At 15 MB/s the patches got 429s.
- **Cause.** The window got its limit while the scans had many times that in flight, so it granted nothing until nearly all of those reads had ended.
- **Fix.** At the onset, the reads of a tenant that holds over twice the limit stop counting.
- **Failed attempt.** Exempting all earlier reads failed `hot_object_becomes_cached_in_a_congested_bucket`, whose backlog consists of many ordinary queries.
- **Cost.** Up to one more limit of bytes is in flight while they last.
- **Still open.** In three runs on a busy machine, the other key's slowest request took 4.2, 2.2 and 3.7 s. It took 4.2 to 5.3 s before, and 1.4 s in 0.4.0.
  `tests/faults/cold_scans_block_reads_of_other_tenants.py` allows 3 s, and is an expected failure.
- **Test.** `scan_that_precedes_the_limit_blocks_no_read_of_another_tenant`.
