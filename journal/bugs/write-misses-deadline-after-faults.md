# A write misses its deadline after the faults have ended

**Found by** seed 93325 of the simulation at `d4d6226d`: `NoRecovery`, since the probe's write still got `unavailable` at 36.3 s. Open and not examined, so it may be the product or the check. It has no test in CI.
