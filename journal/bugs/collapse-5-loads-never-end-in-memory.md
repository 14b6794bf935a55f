# Without a disk cache, loads never ended

- **Found by** the independent test of limits, as a lead.
- **Symptom.** A node whose namespaces exceeded its memory cache loaded 20 to 120 MB/s indefinitely, beside 15 MB/s of queries.
- **Cause.** Memory evicts the unused blocks of a resident segment. Each miss then loaded all of those again, which evicted those of the next resident.
- **Fix.** A resident in memory is loaded again once its misses have cost as many bytes as are missing, or if three quarters of it are gone.
- **Cost.** More queries of such a segment read a row from the store.
- **Test.** `loads_end_although_the_objects_exceed_the_memory`, which loaded 1,349 MB beside 221 MB of queries.
