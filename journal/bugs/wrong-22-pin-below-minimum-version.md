# `query_snapshot` ignored `min_snapshot_version`

**Found by** the independent test of histories: a minimum of 2 was answered at version 1.

**Cause.** The minimum was checked against the current head, which the pinned one then replaced.

**Fix.** A pinned version below the minimum is a 400 that names both. It has no cost.

**Test.** `a_pin_below_min_snapshot_version_is_refused`.
