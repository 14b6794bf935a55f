# Each sweep called the key service for every idle namespace (promise-30)

**Found by** the independent test of outside services.

**Cause.** Every read of a head decrypted it, also those of the sweep, the backup, listings and collection.

**Fix.** A read outside the head cache leaves the head sealed. A sealed head has the sizes, the objects and the times of deletions, so only due work loads it with its key: a merge, a collection or an erasure.

**Cost.** A sealed head does not show an unfinished index, or a vector index of release 0.4.0. In an idle encrypted namespace those wait for its next request, instead of the sweep.

**Tests.** `sweep_and_backup_of_an_idle_namespace_unwrap_no_key`, `sweep_erases_the_overdue_rows_of_an_idle_encrypted_namespace` and `sweep_calls_kms_for_idle_namespaces.py`.
