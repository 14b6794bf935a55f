# A repair reverted intact namespaces to another cluster's backup

**Found by** the independent test of the operator's tools.

**Symptom.** A new cluster had restored from the former cluster's backup. `verify --repair` called each head outdated, removed 50 acknowledged rows
and exited with 0.

**Cause.** It compared the ancestries of two unrelated stores.

**Fix.** `verify` applies [the nodes' rule](../backup-source.md), and compares heads only with the store's own backup. It restores only through a
cluster that reports that backup's id. The first version also refused a store that had lost the bucket with `store/backup-source`, and a node in its
first four seconds.

**Test.** `verification_compares_no_head_with_a_foreign_backup` and `store_that_has_lost_the_bucket_with_its_source_id_keeps_its_backup`.
