# A promotion failed for good after many branches

**Found by** the independent test of the operator's tools.

**Symptom.** After the rollback of one head and 26,000 branches, the promotion and each repeat timed out, and left the backup fenced.
A corrupt `store/backup-state` blocked it too.

**Cause.** Each new branch had a link record, which only the least watermark expired. The promotion read all of them under one deadline.

**Fix.** A promoted store [audits its checkpoints](../checkpoint-audit.md) before it deletes a segment, so format version 5 has no links, and nodes
delete the earlier ones. A damaged state is recreated from the recorded location and the nodes' progress.

The first fix wrote no links in format version 4 either. The independent test of the fixes then lost a branch after a return to 0.4.0, which has no audit.
So that version keeps them, and a promotion converts the oldest and the latest 1,000. With more, 0.4.0 may still lose a branch that this release has promoted.

**Rejected.** Expiring each link by the copies of its own namespaces: a head does not name the branches between it and its origin, so each check would read them all.

**Test.** The tests of `backup/promotion.rs`. The million branches there are their links, the only objects of a branch that a promotion reads.
