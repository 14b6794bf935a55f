# A missing head looked like a new namespace

**Found by.** The independent test of storage and disks, after a review of the journal.

**Symptom.** After another tool deleted a head, queries got a 404, versions restarted, and the sweep deleted the segments.

**Cause.** The stored objects were those of an unfinished first write.

**Fix.** The first commit gives the listing marker a body before its acknowledgement, and a node that finds no head lists the markers. Empty
markers are created conditionally, so a slow first write cannot undo that. A write or a sweep confirms the markers of 0.2.0.

A flag beside the head was rejected: it would outlive a deletion, and vanish with the prefix. Listing only after the 404 halved the capacity
for queries of absent names, so both requests share a round trip while the previous first read found no head. A branch commits a tombstone
in its second round trip, and so keeps three.

Nothing can tell a head that 0.2.0 wrote, and that is lost before its confirmation, from a failed first write. A lost tombstone has no
marker either.

**Cost.** A creation takes five requests instead of three, and a branch another head PUT. An uncached absent name costs a LIST, and needs
the bucket of its marker. The first write after a head is loaded adds a background GET.

**Tests.** `missing_head_is_an_error_and_its_segments_outlast_the_sweep`,
`missing_head_of_an_earlier_release_is_detected_after_a_write_or_a_sweep`.
