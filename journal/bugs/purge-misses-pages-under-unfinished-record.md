# A purge missed the pages under an unfinished cache record

- **Found by** the independent test of the operator's tools and storage.
- **Symptom.** A node was killed while it loaded one namespace. After the purge of another one, 334 to 507 of the purged rows stayed in `blocks.data`.
- **Cause.** A slot is written before its pages. After the restart the record was live, and its unwritten part held the pages that it had evicted.
- **Fix.** The first erasure of a process verifies the newest 1 GiB of records, and erases the invalid ones. A kill can interrupt only the newest.
- **Rejected.** A second write of the slot covers a kill, but no power loss. A sync of each record slows every load, and verifying all records reads up to 2 TiB at each start.
- **Cost.** A node reads up to 1 GiB of its cache at its start, and writes nothing to it meanwhile.
  At 30 MB/s that made a purge time out, so the verification also ends after 3 s. That limit has no test.
- **What remains.** A power loss with more unwritten bytes, shown only in a unit test with a lower limit.
- **Tests.** `purge_erases_the_pages_under_an_unfinished_record`, and the expected failure `purge_erases_the_pages_under_a_lost_record_beyond_the_verified_ones`.
