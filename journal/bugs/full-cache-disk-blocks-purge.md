# A full cache disk failed every purge

- **Found by** the independent test of the operator's tools and the data lifecycle.
- **Symptom.** With `ENOSPC` on one node, each purge was a 503, and deleted rows stayed on that disk beyond the erasure deadline.
- **Cause.** An erasure first rewrites the cache's index. Only a failure of the next step, hole punching, emptied the cache.
- **Fix.** Any failure empties it, by truncation.
- **Test.** `tests/faults/full_cache_disk_blocks_purge.py`.
