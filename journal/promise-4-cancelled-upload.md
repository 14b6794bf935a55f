# A cancelled write left its multipart upload

**Found by.** The independent test of storage and disks.

**Symptom.** 21 MB stayed in the store after a deletion and a purge.

**Cause.** An upload was aborted only after an error.

**Fix.** Dropping an open upload starts a task that aborts it, with retries for five minutes.

**Cost.** None.

**Tests.** `cancelled_upload_is_aborted`.
