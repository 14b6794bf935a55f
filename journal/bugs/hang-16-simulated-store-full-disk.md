# The simulated store refused writes after a full disk

**Found by.** The independent test of storage and disks.

**Symptom.** Writes failed until a restart.

**Cause.** After an I/O error, redb refuses every transaction.

**Fix.** The next access opens the database again.

**Cost.** A read lock for each access.

**Tests.** `commits_resume_after_an_io_error`.
