# The simulation's checker had three exemptions

**Found by** the review of the journal and the commit history.

| Exemption | Cause | Verdict |
|---|---|---|
| The eviction of a node that had not seen its admission fenced no write. | Such a node rejoined under the same incarnation. | Removed. A removal has been final since the map has tombstones, so every eviction is a fence again. |
| `DuplicateWrite` allowed a second commit after a receipt was displaced. | Most seeds shrink the log of 4,096 receipts to a few. | The rule without it was wrong, since the promise ends with the log. But it trusted the node's choice of receipt, and now counts the writes itself. |
| The garbage check ignored all branch references while any namespace shared a segment. | A head did not say which references it needed. | Removed. A reference may remain only if its branch, or a descendant, has a segment whose path contains it or is unknown, as below format version 3. |

**A new check.** `ReplayedWrite` also covers an abandoned write whose connection stays open, if an overlapping one arrived over 420 ms later.
It failed 2 of 3,000 seeds. In both, an older upsert recreated a deleted namespace under format version 1 or 2, where a new owner
found no time of the last write in the tombstone. That is [fixed](delayed-write-recreates-namespace.md).

**Test.** `quick_seeds_keep_every_guarantee`.
