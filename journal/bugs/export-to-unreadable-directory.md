# An export to an unreadable directory failed

**Found by** the independent test of the fixes to the commands.

**Symptom.** In a directory of mode 0733, an export replaced its file and then exited with 1.

**Cause.** Syncing a directory requires opening it for reading.

**Fix.** The file is synced again instead. Whether that makes the rename durable depends on the file system.

**Test.** `test_export_to_an_unreadable_directory_succeeds`.
