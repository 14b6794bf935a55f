# The simulation's recovery check allowed a 429

**Found by** the review of the journal and the commit history.

**Symptom.** After two seeds failed, the check began to allow one refused read and 30 s, and a later change widened the accepted
message without a review.

**Cause.** A node refused the check's read for the queue that the fault phase had left.

**Fix.** The exemption is removed: each node must answer its first read. The check also waits for keyword queries to succeed, since
writes now change indexes under faults (`check-5`), and half of the old processes permit format version 2 instead of 1.

**Test.** `quick_seeds_keep_every_guarantee`. The two seeds no longer replay, because a seed is a different run after any change of the code.
