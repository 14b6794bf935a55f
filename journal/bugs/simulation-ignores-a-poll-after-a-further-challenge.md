# The simulation did not count the poll after a further 202 as a repeat

**Found by** seed 49034 of the simulation at `ecfa562b`.

**Symptom.** `RefusedWriteApplied`: a confirmed branch committed, and its client got a 400 because the destination exists.

**Cause.** The node that held the write crashed 0.2 s after the commit. The client got a further 202, which leaves the outcome unknown, and polled again.
Meanwhile two writes had displaced the receipt from a log of two, so the attempt was a retry, for which the manual states that 400. The check knew that only for a poll that is repeated after an error.
The further 202 is inferred from the log: a client's request arrived after the commit, and it was no repeat.

**Fix.** The poll after a further 202 counts as a repeat. Its refusal still fails the check unless the write has committed and [its receipt may be gone](../simulation-workloads.md#repeated-polls).

**Test.** None. The seed was not replayed with the change, since the product has changed its schedule.

**Remains.** With the default log, this takes 4,096 writes before the takeover, or a log that keyed writes have filled and one further write. `unknown_outcome` would then describe the result better than the 400.

**Correction.** It was [a bug of the product](applied-operation-gets-refusal-of-repeat.md), which is fixed from format version 5. The check makes this exception only below that.
