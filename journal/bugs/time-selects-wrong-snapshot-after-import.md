# After an import of lost commits, a time selected an older snapshot

**Found by** the independent test of backups.

**Cause.** Versions do not give the order of two histories, but two rules used them.

- The points of a page were merged by version, so one with a new version came last. That also hid a later deletion, whose key a restore point needs, so a revocation was bypassed.
- An import gives the rolled-back snapshot the highest version, and left its old time. So it matched every time of the lost period first.

**Fix.** Paged points from before the last import are merged by time, and later ones by version alone. The import dates a snapshot that is older than the lost writes at its own commit, as a restore does.

**Test.** `time_selects_each_lost_snapshot_after_a_repair`.
