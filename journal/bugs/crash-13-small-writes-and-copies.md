# Small writes and copies reserved no memory

**Found by:** The independent tests of stress and of storage.

**Symptom:** Tiny writes to 2,000 uncached namespaces took 1,600 MiB on a slow store, and 32 copies between buckets 1,285 MiB.

**Cause:** Each commit pinned and encoded a head, and each copy buffered 14 parts, under no common budget.

**Fix:** The concurrent writes of a namespace share a reservation of three times its head, which precedes the read. A reservation for each
write would refuse a busy namespace for memory that it does not use. Copies share 128 MiB, part by part, so a long one does not block short
ones.

**Cost:** About 128 namespaces with uncached or full heads commit at once on a node; others wait up to 3 s and get a 429. Striped objects
that pass through a node are copied one at a time.

**Tests:** `small_writes_to_many_namespaces_load_few_heads_at_once`, `concurrent_copies_share_a_budget_for_their_parts`.
