# Writes during an import of lost commits shadowed it, or restarted it forever

**Found by** the independent test of backups.

**Symptom.** `restore --from-backup` succeeded with the rows of another snapshot. With one overwrite every 5 s, the import started ten times in 200 s, and no later write was backed up.

**Cause.** An imported restore point keeps its version, which the rolled-back namespace gives to its next writes. The commit checked for that only among the inline points, so it missed one that had moved to a page.
Where it found one, it began the whole import again.

**Fix.** If the namespace has taken a write during the copy, the imported points from its version on get new ones, which no write can reach. That rewrites only their records.
The commit also checks the ranges of pages that are newer than the import.

The import also held the contents of every point until its commit: 709 MiB for 1,600. It now keeps the names of their objects.

**Tests.** `point_that_moves_to_a_page_during_an_import_does_not_shadow_the_lost_commits` and `overwrites_do_not_restart_an_import_of_lost_commits`. The memory has no test in the repository: it takes 3 GB of restore points.
