# The asynchronous copy was neither ordered, confirmed nor deduplicated

**Found by** the independent test of the core, as four bugs.

**Symptoms.**

| Case | Result |
|---|---|
| A confirmed deletion times out behind a proxy, and the client then starts a copy | The copy succeeds, and the deletion erases it afterwards |
| A proxy delivers `start_copy_from` after the client has given up and deleted the destination | The deleted rows return |
| A keyed start is repeated | A 400, or a second copy after a deletion |
| The destination was emptied during a merge | The copy fails with "another request has written" |

**Cause.** The start only read the destination's version, and the copy committed without a position or a key. The last case has another cause:
a merge raised the version of a namespace without rows, whose searches cannot differ.

**Fix.** The start is a write ([design](../confirmation-of-every-route.md)). A merge raises no version without live rows.
From a lead of the same test: a restore kept the copy record of its restore point, which turned a later copy's success into an error. The newer record now stays.

**Cost.** One more swap and version for each asynchronous copy. A second start to one destination fails the first copy; before, the faster one won.

**Tests.** `cluster/operations/lifecycle.rs`, and `merge_of_the_empty_destination_does_not_fail_the_copy` and `restore_of_an_earlier_copy_keeps_the_result_of_a_later_one`.

**Remains.** Without a key, the poll of a successful copy is a 400 once its destination is deleted. Its message says so, and an earlier test requires that answer.
`result_of_a_copy_outlasts_the_deletion_of_its_destination` is the expected failure.
