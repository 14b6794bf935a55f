# Bugs beside the fixes of backups and of large packets

All were **found by** the independent test of the last fixes. Those of backups are now fixed by [one rule](../decisions-on-losses.md) and by [a search for missing heads](new-owner-omits-missing-head.md), and those of large packets for [joins](join-fails-while-large-packets-are-lost.md) and [short timeouts](short-timeout-hides-loss-of-large-packets.md).

| Bug | Cause, from reading | Script |
|---|---|---|
| A head goes missing before its last write is copied, and the node restarts. `coldtier backup` succeeds, and a promotion reports a time after that write without naming the namespace. Also in 0.4.0 | A new owner finds [no task for a missing head](status-omits-excluded-namespace.md) | `restart_hides_missing_head_from_backup.py` |
| A deletion never reaches the backup, the head is repaired, and the store later rolls it back to that deletion. A purge erases the lost commits | [No ancestry has that deletion](old-tombstone-after-repair-counts-as-deletion.md), so it counts as a new one | `purge_after_rollback_to_uncopied_deletion_erases_lost_commits.py` |
| A restore or overwrite of a second loss that no commit has followed ends the first loss, and a purge then erases it | `release_lost_copy` and `discard_lost_copy` act on the head's lost copy, which is still the first | `decision_on_pending_loss_ends_earlier_loss.py` |
| While a loss is undecided, the repair of a corrupt head makes the lost snapshot current instead of the backup's latest, and exits with 0. The later writes remain in an ordinary restore point | `run_backup_restore` selects the copy's lost snapshot whenever it has no selector. It should only if the head is intact and descends from the copy, and only then release that loss | `repair_restores_undecided_earlier_loss.py` |
| While all links lose large packets, a restarted node never joins | A join is padded, and only a member changes to small packets | `restarted_node_never_joins_while_large_packets_are_lost.py` |

With a client timeout of 1 s, the change to small packets also took 18 to 39 s instead of 5. That has no test.
