# A promotion failed for good after many branches

**Found by** the independent test of the operator's tools.

**Symptom.** After the rollback of one head and 26,000 branches, the promotion and each repeat timed out, and left the backup fenced.
A corrupt `store/backup-state` blocked it too.

**Cause.** Each new branch had a link record, which only the least watermark expired. The promotion read all of them under one deadline.

**Fix.** A promoted store [audits its checkpoints](../checkpoint-audit.md) before it deletes a segment, so there are no links, and a promotion reads no
head. Nodes delete those of 0.4.0. A damaged state is recreated from the recorded location and the nodes' progress.

**Rejected.** Expiring each link by the copies of its own namespaces: a head does not name the branches between it and its origin, so each check would read them all.

**Test.** The tests of `backup/promotion.rs`. The million branches there are the link records of 0.4.0, the only objects of a branch that a promotion read.
