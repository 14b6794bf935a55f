# Two nodes waited for each other's cancellation

**Found by** simulation seeds 22743 and 24352, in which the backup of one namespace stopped, and with it the removal of every unused checkpoint.

An owner that cancels a remote build waits for the builder's answer, and counted that wait among the namespace's cleanups. A builder answers once its own cleanups of the namespace have ended.
After the slot had moved, each of two nodes was the other's builder, so both waited for the timeout of 600 s. Purges failed meanwhile, and the backup waited for the same cleanups before it copied a restore point.

The cleanups that wait for another node are now a separate set, for which only a purge waits. `node_answers_a_cancellation_while_its_own_is_pending` tests both halves.
