# A repair cleared `read_only`, or was refused because of it

**Found by** the second independent test of the operator's tools.

**Cause.** A repair was an ordinary restore, which needs a writable namespace and leaves one.

**Fix.** A restore of the newest snapshot over confirmed damage keeps `read_only` and the pinned replicas, and is permitted on a read-only namespace.

**Test.** `repair_keeps_the_latest_rotation_and_the_read_only_setting`.
