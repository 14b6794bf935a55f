# A repair reverted a backed-up key rotation

**Found by** the second independent test of the operator's tools.

**Symptom.** After a rollback to before a rotation, the repair encrypted the namespace under the earlier key, or was a 403 if that key was retired.

**Cause.** A restore always kept the key of the head that it replaced.

**Fix.** Version 5 stores the time of the last rotation. A restore over lost commits keeps the head's key only if that was rotated later than the copy's.
Heads of version 4 have no time, so the copy's key wins.

**Rejected.** A count of rotations needs no clock, but is wrong if the copy has two and the head a later one.

**Test.** `repair_keeps_the_latest_rotation_and_the_read_only_setting`.
