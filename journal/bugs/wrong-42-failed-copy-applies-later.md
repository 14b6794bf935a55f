# An asynchronous copy that was reported as failed applied later

**Found by** the independent test of the life cycle.

**Symptom.** A copy finished with a 404. After a restart, another poll copied what then had the source's name.

**Cause.** The failure was only in the owner's memory, and the destination still had the version on which the copy may commit.

**Fix.** A poll reports a failure, or an expiry, only from a head with a higher version. A failed copy raises the version itself. If it cannot, nothing is reported, and the next poll resumes it.
The stored format is unchanged, so a later owner reports a 400 without the first cause.

**Cost.** One swap for a failed copy.

**Test.** `reported_failure_outlasts_a_restart`.
