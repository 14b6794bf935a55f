# A missing head looked like a new namespace

**Found by.** The independent test of storage and disks, after a review of the journal.

**Symptom.** After another tool deleted a head, queries got a 404, versions restarted, and the sweep deleted the segments.

**Cause.** The stored objects were those of an unfinished first write.

**Fix.** The first commit gives the listing marker a body before its acknowledgement, and a node that finds no head lists the markers. Empty
markers are created conditionally, so a slow first write cannot undo that. A write or a sweep confirms the markers of 0.2.0.

A flag beside the head was rejected: it would outlive a deletion, and vanish with the prefix. Listing only after the 404 halved the capacity
for queries of absent names, so both requests share a round trip while the previous first read found no head. A branch commits a tombstone
in its second round trip, and so keeps three.

**Cost.** A creation takes five requests instead of three, and a branch another head PUT. An uncached absent name costs a LIST, and needs
the bucket of its marker. The first write after a head is loaded adds a background GET.

**Tests.** `missing_head_is_an_error_and_its_segments_outlast_the_sweep`,
`missing_head_of_an_earlier_release_is_detected_after_a_write_or_a_sweep`.

## A lost tombstone, and an unconfirmed head

**Found by.** The independent test of the storage fixes.

**Symptom.** The versions restarted at 1 after the loss of a tombstone, or of a head that 0.2.0 wrote.

**Cause.** A deleted namespace had no other object, and an empty marker counted as a failed first write.

**Fix.** A deletion stores a *head record* outside the namespace's prefix before its acknowledgement, and the sweep adds one to each older
tombstone. A new marker is no longer empty, so an empty one is from an earlier release. Before a write or a sweep uses the absent head of a
name with either, it stores a tombstone whose counters come from the clock. Queries store nothing, so an operator can still put the head back.

Rejected: a record under the marker's prefix, which one LIST would find, because every listing would pass over all deleted names. A floor for
the versions of each slot, because unrelated namespaces would start at it. Reading the record in every query of an absent name lowered their
capacity from over 4,000 to 2,896 answers in `lasting_overload_is_refused_before_it_reads_storage_and_ends_with_its_cause`; only writes read it now.

**Cost.** A creation takes six requests instead of five, and a deletion another PUT. A deleted name keeps 16 more bytes in a second object. After a
first write that failed on 0.2.0, the versions of that name start near 1.8e15.

**Tests.** `versions_rise_after_the_loss_of_a_tombstone`, `versions_rise_after_the_loss_of_an_unconfirmed_head`.

## Evidence that 0.2.0 left

**Symptom.** A lost head with an empty marker was still a 404, and the sweep deleted its segments.

**Fix.** Two facts show that such a name had a head, and make it a 500.

- The marker is over 48 hours old, by the listing's `LastModified`. Both earlier releases delete the marker of a failed first write in their daily sweep.
- A segment has an upload generation above 0, which only a stored head gives out.

Without either, the sweep leaves a name with segments as it is, so the head can be put back. A client's write or deletion still replaces the head.

**Cost.** A first write that failed on an earlier release makes its name a 500 until a `DELETE`, if no client repeats it for 48 hours, and [no sweep ran](failed-first-write-becomes-lost-head.md).

**Tests.** `unconfirmed_marker_that_has_outlasted_two_sweeps_shows_a_lost_head`, `segment_of_a_later_generation_shows_a_lost_head`,
`segments_of_an_unconfirmed_head_stay_until_it_is_restored_or_deleted`.

**What remains.** With a younger marker, which includes those of a new copy of the bucket, the lost head is a 404. No node can know better: after
0.2.0 commits a first write and the head is lost, the store has the same keys and bytes as after a crash before that swap. A 500 for both would
block a name after an ordinary crash, or a handover during the upgrade. The expected failure is `loss_of_an_unconfirmed_head_is_an_error`.
