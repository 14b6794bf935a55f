# Cold scans block the reads of other tenants

- **Found by** the independent test of the overload fixes. It came with [the window](../link-window.md), and is in no release.
- **Symptom.** Two cold `kNN` scans on a link of 40 MB/s delayed another key's queries and patches by up to 5.3 s. At 15 MB/s the patches got 429s.
- **Cause.** The window got its limit while the scans had many times that in flight, so it granted nothing until nearly all of those reads had ended.
- **Fix.** A query's bytes beyond 4 MiB have [a lane of their own](../link-lanes.md), which takes at most a third of the window from the others. Reads in a lane without a queue are hedged.
- **Failed attempts.** Exempting all earlier reads failed `hot_object_becomes_cached_in_a_congested_bucket`. Exempting the tenants above twice the limit left 2.2 to 4.2 s, since the scans' later reads still came first. The lanes without hedges gave 3.1 and 2.5 s.
- **Result.** The other key's slowest request took 2.6, 2.1 and 2.3 s on a busy machine, and 1.1 s in 0.4.0. In a trace it never waited for the window, but shared the link with about 40 connections that the scans had opened before the limit. At 15 MB/s it took 5.1 s with only the lanes; 0.4.0 took 2.6 s and refused two of eight.
- **Cost.** A query above 4 MiB can be refused after its first rounds.
- **Tests.** `scans_block_no_query_or_write_of_another_tenant`, `stalled_read_beside_a_scan_is_hedged`, and `tests/faults/cold_scans_block_reads_of_other_tenants.py`.
