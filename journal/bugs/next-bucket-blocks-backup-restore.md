# The outage of another bucket failed a restore from the backup

**Found by** the independent test of backups.

**Cause.** The restore or overwrite of a source added the branches of its copy to its holder list, which is in the next bucket.

**Fix.** It does so only if the head does not descend from the copy. Otherwise the head has those branches. The repair of a damaged or rolled-back source still needs that bucket.

**Test.** `outage_of_next_bucket_blocks_backup_restore.py`.
