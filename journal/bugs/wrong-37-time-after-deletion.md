# A restore to a time recreated namespaces that were deleted before it (wrong-37)

**Found by** the independent tests of the life cycle, of the clients and of public bug reports.

**Cause.** A time was compared only with a snapshot's last write.

**Fix.** A time after a deletion selects no snapshot from before it, also if the name was created again. That is a 410, which `--prefix` skips.

**Test.** `time_after_a_deletion_selects_no_earlier_snapshot`.
