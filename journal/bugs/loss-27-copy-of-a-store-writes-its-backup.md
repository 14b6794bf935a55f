# A cluster on a copy of the bucket overwrote the original's backup

**Found by** the independent test of the operator's tools.

**Symptom.** A staging cluster named production's backup to read it. Its upsert replaced a copy, and its purge erased a namespace there.

**Cause.** The backup knew its source only by an id in the bucket, which a copy shares.

**Fix.** The backup also records [its source's location](../backup-source.md), and a moved store takes it over with `coldtier backup --adopt`. It
costs each node a GET and a PUT in each round.

**Test.** `cluster_on_a_copy_of_the_store_only_reads_the_backup`. `backup_continues_through_another_endpoint_of_its_store` shows that a new endpoint
does not stop the backup.
