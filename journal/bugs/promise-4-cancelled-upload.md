# A cancelled write left its multipart upload

**Found by.** The independent test of storage and disks.

**Symptom.** 21 MB stayed in the store after a deletion and a purge.

**Cause.** An upload was aborted only after an error.

**Fix.** Dropping an open upload starts a task that aborts it, with retries until the store has answered. They first ended after five minutes,
and the independent test of operations found the parts of a merge after a longer outage.

**Variant.** The independent test of the operator's tools stopped a node with SIGTERM during a merge, and up to 438 MB stayed: the process exited
before any drop. The storage client now lists its open uploads, and a leaving node aborts them. A store that is down for over five minutes, or at the exit, still keeps the parts until the bucket's lifecycle rule deletes them.

**Cost.** None.

**Tests.** `cancelled_upload_is_aborted`, `failed_upload_is_aborted_after_an_outage_of_a_day`, `stopping_aborts_a_running_upload_and_refuses_a_later_one`.
