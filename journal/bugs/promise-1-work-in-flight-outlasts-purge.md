# A merge or a read in flight brought purged rows back

**Found by** the independent tests of the data lifecycle and of storage and disks.

**Symptom.** After the purge of a deleted namespace, its running merge uploaded 60 MB of the rows and cached them. A slow GET wrote its blocks to the disk cache after the purge.

**Cause.** A purge waited only for merges of segments in the current head. The disk cache checked a read's token after it had written the pages.

**Fix.** A merge ends as soon as one of its inputs leaves the head or its namespace moves. A failed or cancelled upload is deleted a second later, since the store may still apply its last request.
The owner waits for both before it lists the namespace, and every other node before it erases its cache, which covers a former owner. The disk cache checks the token first, under the permit that an erasure needs.

Waiting without cancelling was rejected: a tombstone has no size from which a timeout could follow, and a former owner's merge would have made purges fail for its duration.

**Cost.** One DELETE for each failed upload. A merge starts again after a brief eviction of its node.

**Tests.** `merge_of_a_deleted_namespace_stores_nothing_after_its_purge`, `read_in_flight_stores_nothing_after_an_erasure`.
