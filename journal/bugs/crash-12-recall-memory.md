# `_debug/recall` exceeded the memory bound

Found by the independent test of vector search. 200 samples on 400,000 rows took 1.4 GB.

**Cause.** All exhaustive searches ran together, and each held its ordinals and the capacity for a batch of distances while it waited.

**Fix.** A search allocates the distances after its read, and the samples run in batches of an estimated 128 MiB. Each batch reads the vectors again: about 26 samples share a read at 1M rows.

**Test.** The fault test `recall_route_exceeds_memory_bound.py`.
