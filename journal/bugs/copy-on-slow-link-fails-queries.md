# A copy on a slow link fails queries

- **Found by** the independent test of the fixes of copies, as a lead.
- **Symptom.** During a copy of 100 MB between buckets, on a node that received 8 MB/s, 8 of 175 small requests got a 503 and the slowest took 10 s. On 0.2.0, 23 of 226 did.
  Within one bucket none failed, and the slowest took 4 s. At 40 MB/s none failed, and the slowest took 0.5 s.
- **Probable cause.** The copy reads up to 14 parts at once, outside the bulk windows. A small response waits behind them until the store counts as unreachable.
- **Open.** No fix was attempted. The bulk windows would not suffice, since they start at 128 MiB and shrink only after a late read.
- **Test.** The expected failure `tests/faults/copy_on_slow_link_fails_queries.py`.
