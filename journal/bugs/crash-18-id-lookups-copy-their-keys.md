# Each segment's lookup had its own copy of the ids

**Found by** the independent test of large namespaces.

**Symptom.** 24 upserts of 0.7 MB took the owner of 12M rows to 1.1 GiB.

**Cause.** Each segment encoded all ids, and held them and two lists of blocks while it waited for its round: about 50 bytes for each id and segment, without a reservation.

**Fix.** The segments share the keys. Each holds 4 bytes an id, and the plan reserves both.

**Tests.** `lookup_holds_its_ids_once_for_all_segments`, `id_lookups_exceed_memory_bound.py`.
