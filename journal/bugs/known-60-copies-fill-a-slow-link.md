# Restores from a backup on a slow link never ended, and a copy failed other requests (known-60)

**Found by** the independent tests of the operator's tools and of slow links.

**Symptom.** At 2 MB/s, a restore of 73 MB transferred twice its size and failed. At 8 MB/s, 32 restores all reached their deadlines. At 4 MB/s, a copy between buckets gave queries 503s.

**Cause.** A copy started up to 14 reads of 8 MB at once, outside any window. A restore's deadline assumed 1 MB/s for each, however many shared the link.
A sweep of the namespace also restarted its restore, and so the import of lost commits, by fencing their uploads.

**Fix.** The reads of copies pass [a window](../copy-window.md). The copy of a restore no longer counts toward its deadline: it lasts while each request makes progress, its client waits and its owner stays.
The sweep leaves its uploads alone, as those of a copy.

**Cost.** A restore from a backup that stops answering fails after its retries, up to 90 s, instead of at its deadline.

**Tests.** `backup/slow_links.rs`, `copy_window.rs`, `backup_restore_on_slow_link_never_ends.py`, `prefix_restore_times_out_on_shared_link.py` and `copy_on_slow_link_fails_queries.py`.

## The queued copy of known-55 stays open

Two tests have the same 200 copies, for which the store needs 40 s. One requires that all succeed without a retry, and the expected failure that each is answered within 11 s. No implementation passes both.
A 429 at the deadline would meet the second. But an SDK gives up after six retries, so a large batch of copies would fail where it now succeeds. The asynchronous route answers at once.
