# `_debug/recall` exceeded the memory bound with a long filter, a high `top_k` or a large row

- **Found by** the independent test of variants of the known bugs.
- **Symptom.** One request took 3.1 GB, 1.3 GB and 1.6 GB.
- **Cause.** The size of a batch omitted the filter, which each comparison binds. Every sample kept both results, and all sampled rows were decoded at once.
- **Fix.** Operands, operators and patterns count. A sample keeps its counts, ids and distances, which the request reserves. Sampled rows are read in the batches of a patch.
- **Tests.** `recall_route_exceeds_memory_bound.py` with `--long-list` and `--large-row`.
