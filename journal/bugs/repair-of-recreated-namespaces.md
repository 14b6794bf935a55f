# Repairs of recreated namespaces

All were **found by** the independent test of the last repairs. Each script is in `tests/faults`. The tester saw each fail, and those of the fixed bugs now hold.

| Bug | Cause | State | Script |
|---|---|---|---|
| A rolled-back namespace is deleted and recreated. Until the backup has imported the loss, `verify --repair` replaces the new rows by the deleted ones | Only an imported loss recorded the deletion | Fixed: a head whose deletion names the copy is not outdated | `repair_replaces_recreated_namespace_before_import.py` |
| A repair drops the restore points of a deleted incarnation while its key is disabled, and fails if its successor is deleted too | [An earlier fix](revoked-key-of-deleted-namespace-blocks-repair.md) imported only the deletion's own point sealed. It had replaced a refusal, so this loss was its regression | Fixed: every point of an incarnation with a successor is imported sealed | `repair_with_revoked_earlier_key.py` |
| The first bug, at any later time, if the backup took over 2 s during the deletion | Such a deletion [names no commit](../decisions-on-losses.md#which-commits-a-deletion-follows), so the loss stays undecided | Open. That entry's other options for ordering a deletion have each failed. Refusing the deletion would make it depend on the backup | `repair_replaces_namespace_deleted_during_backup_delay.py` |
| After a repair, a sweep, a rollback past the repair and a second repair, the old restore points give 500s, and `verify` fails | By the symptom, the rolled-back head lists points whose objects the sweep has deleted | Open; no fix was tried. The snapshots survive under other versions | `rollback_past_repair_breaks_restore_points.py` |
