# `ANN` pages of one version repeated rows across a merge

**Found by** the independent tests of vector search and of the data lifecycle: 53 of 200 pinned queries repeated a row after the settling merge.

**Cause.** The page sequence depends on the vector indexes. A merge rebuilt them under the same `snapshot_version`, and a pin preferred the current head of its version.

**Fix.** Every swap that changes the segments of a namespace with a vector column raises the
version, which covers unpinned pages, purges, trims, upgrades and a pin that is taken again after a failover. Small segments are not exempt,
since their search also uses estimates.

**Cost.** Versions rise without a write. A pin that was taken before a merge retains its objects, and ends at a failover even if nothing was written.
A merge by release 0.2.0, during a rolling upgrade, still keeps the version.

**Test.** `a_version_has_one_vector_index`.
