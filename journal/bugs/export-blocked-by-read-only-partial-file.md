# A killed export blocked all later ones to a read-only file

**Found by** the independent test of the fixes to the commands.

**Symptom.** Each export of an unprivileged user failed with "Permission denied" until `FILE.partial` was removed.

**Cause.** The partial file had the mode of the backup, such as 0400.

**Fix.** Its owner can write it until it is renamed.

**Test.** `test_export_replaces_a_read_only_file_after_a_killed_export`.
