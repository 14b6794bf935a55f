# A page of another segment was valid

**Found by.** The independent test of storage and disks.

**Symptom.** A query returned another namespace's values from a page that had been replaced.

**Cause.** The checksum depended only on the offset, so that the store could copy an object.

**Fix.** From format version 3, a segment's name has a random seed, which a copy inherits. In the name, it reaches every reader without a
change of the head or the peer protocol. Earlier segments get one when a merge rewrites them; until then they accept each other's pages.

**Cost.** A format change.

**Tests.** `page_of_another_segment_is_an_error`, and as an expected failure `page_of_another_segment_is_an_error_before_the_upgrade_of_the_store`.

**Earlier segments.** No reader can detect it in their stored bytes. A page's checksum covers only its data and offset, the root has no hash of the data,
and the head has no ETag of the object. So two segments with equal roots, which the test builds, accept exactly the same objects. A hash that is computed
later would trust whatever the store has by then, and needs the same full read as the rewrite that gives the segment a seed.

Maintenance already rewrites the earlier segments of a namespace that is queried or written: `a_query_upgrades_a_segment_to_each_later_version`.
Rewriting idle namespaces at the upgrade would not help either. The rewrite reads through the same checksums, so it would make a misplaced page permanent.
It would also break the promises that an idle namespace is not rewritten, and that a branch shares its source's objects.
