# A failed or overlapping export destroyed the previous backup

**Found by** the independent test of the operator's tools.

**Symptom.** A failed export through a symbolic link left a valid gzip file with 2,000 of 60,000 rows. A full disk emptied
the schema file. Two exports to one file left it unreadable, although one had succeeded.

**Cause.** A link counted as a stream, the schema was written in place, both exports shared `FILE.partial` without a lock,
and nothing was synced.

**Fix.** Rows and schema each go to a locked partial file beside the link's target. Both are synced before either is renamed,
and each directory after. A second export waits for the lock. A failed export removes its partial files, and writes no gzip
trailer to a pipe. A crash between the two renames leaves the new schema beside the earlier rows.

**Rejected.** Unique partial names: killed exports would accumulate, and a slow export would replace a newer backup.

**Test.** `failed_export_keeps_a_linked_backup_and_its_schema` and `export_waits_for_another_export_to_its_file`. No test
cuts the power.
