# A restore point kept a deleted row past the erasure deadline

**Found by** the second independent test of the operator's tools.

**Symptom.** With the longest retention and a restore, a segment with a deleted row stayed for 260 s of a deadline of 240 s.

**Cause.** An object was retained for every point between its first and last user. One in between has no limit from that object's rows.

**Fix.** From format version 5, an object has a range for each series of points. A node of 0.4.0 would collect it with the end of the first range.

**Test.** `restore_point_retains_no_object_that_only_the_points_around_it_use`.
