# A cache directory that was unusable at the start raised no alert

**Found by** the independent test of the operator's tools.

**Cause.** The node logged one warning and ran without a disk cache, so the alert's error counter stayed 0.

**Fix.** The node tries to open the files at every write and every 30 s, and counts each failure. It uses the directory as soon as that is repaired.

**Test.** `unusable_directory_counts_errors_until_it_is_repaired`.
