# An applied write ended with `unavailable`

**Found by** the independent test of writes. It explains known-17.

**Symptom.** After pauses of the entry node and its backup node, a client got three 202s and `unavailable`, and its row was written.

**Cause.** The entry node did not know that the backup node had taken over, and reported the deadline of its own attempt.

**Fix.** Once a second node holds the body, a poll never gets `unavailable`, but `unknown_outcome`. The client repeats its poll after either.
A 429 is qualified likewise when the poll has another node's token.

**Wrong guess.** That token seemed to suffice for both. But a client may start over with its first `Location`, and then nothing tells the entry node. The test does that.
A 429 stays definite for such a client, unless it is an SDK: qualifying all of them would hide every overload behind a 503.

The first version of the test paused the entry node, and passed without the fix: the abandoned poll reached that node later. It now cuts the links.

**Test.** `write_that_its_backup_node_has_applied_is_not_reported_as_unavailable`.
