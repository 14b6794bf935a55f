# An evicted node of an earlier release lists only some namespaces (open)

- **Found by** the independent test of storage and the data lifecycle, and repeated by the test of its fixes.
- **Symptom.** On two buckets, a paused 0.2.0 node was evicted, and the cluster switched to format version 3. Once resumed, the node listed 6 of 12 namespaces with status 200. Its `/readyz` was a 503.
- **Cause.** Format version 3 stores a marker in the bucket of its head, under a prefix that 0.2.0 does not list. A listing of 0.2.0 needs no routing map, so the unreadable map does not fail it.
- **Not fixed.** The released program cannot change. A second marker in the shard's bucket would make each creation depend on that bucket again, which version 3 removed.
  Stored in the background, it would leave the listing incomplete during an outage.
  No current node takes part in the older node's listing, so only stored markers could change its answer.
- **Tried.** The marker in the shard's bucket, and in the head's bucket only after 1 s without an answer. The expected failure then passed, but a creation failed with an
  unknown outcome if the other bucket began to hang before the marker's confirmation. Names from an outage would still be missing.
- **Test.** `namespace_of_format_version_3_is_listed_by_an_earlier_release`, an expected failure on the stored keys.
