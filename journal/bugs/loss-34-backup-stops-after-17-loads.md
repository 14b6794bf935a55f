# Seventeen loads without the option stopped a namespace's backup

**Found by** the independent test of the operator's tools.

**Symptom.** After 18 restarts and writes without `--backup-store`, the backup said that the store may have lost commits, and never copied that namespace again.

**Cause.** A node without a backup keeps 16 runs of the ancestry, so the head could no longer prove its descent.

**Fix.** Such a head [keeps the old copy as a restore point](../lost-commits.md), and the backup continues. That copies the namespace twice, and stores its old snapshot for up to 18.75 days.

**Rejected.** Keeping 1,024 runs on every node whose store has had a backup: it only moves the limit, and adds up to 12 KB to each swap of a store that has abandoned its backup.

**Test.** `backup_continues_after_more_reloads_than_a_head_records`.
