# A long outage ended the pin of a branch

- **Found by** the independent test of the cluster.
- **Symptom.** After an outage longer than the grace period, or with a clock that far ahead, pinned queries of some branches got a 410.
- **Cause.** The source's collection saw a pin only by the renewed time of the branch's garbage, and the outage delayed that renewal.
- **Fix.** It asks the branch's owner about all expired garbage, except after a purge of that branch. Without an answer it keeps the segment.
- **Cost.** A peer message for each live head with expired garbage that a collection reads, and up to 2 s if its owner does not answer.
- **Test.** `pin_of_a_branch_keeps_its_shared_segment_while_its_head_cannot_be_swapped`.
