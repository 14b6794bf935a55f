# Concurrent overwrites lost their group commit

**Found by** the independent test of the fixes of lost data. The fixes of loss-35 and loss-36 had caused it.

**Symptom.** Of 20 upserts a second that each overwrote half of a small namespace, 58% got a 429.

**Cause.** Each was destructive, and so started a group of its own.

**Fix.** Large deletions, patches or overwrites of rows share the group of an earlier one of their kind. Their restore point has the state before all of them, and
so lacks a write between two such writes of one group. The deletion of a namespace or a column, a restore and a replacement never follow another write.

**Test.** `burst_of_overwrites_shares_its_swaps`.
