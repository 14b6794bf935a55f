# A coordinator held the outputs of all units

**Found by** the independent tests of queries, of tenants and of large namespaces.

**Symptom.** A page of 10,000 ids from 256 namespaces, one `Distinct` of 20 segments, or results with long arrays took a node to 1.1 to 1.5 GiB.

**Cause.** The merge started after the last output, and only twice their encoded size was reserved. Each unit kept 32 MiB of its rows decoded.

**Fix.** [Incremental merges](../incremental-merges.md), which reserve decoded sizes. A unit keeps decoded only its share of the 32 MiB.

**Tests.** `api::fuzz::merge_memory`, `query_of_several_namespaces_exceeds_memory_bound.py`, `scattered_distinct_exceeds_memory_bound.py`.
