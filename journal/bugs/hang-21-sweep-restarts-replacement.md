# The sweep restarted a copy with `replace`

**Found by** the independent test of the life cycle.

**Symptom.** A replacement that took longer than the sweep interval started over until its 503.

**Cause.** The sweep spared the destination of a running copy only if that had no segment. Otherwise it fenced the copied objects as orphans.

**Fix.** It leaves the orphaned segments of any such destination to its next pass.

**Test.** `replacement_that_outlasts_several_sweeps_commits`.
