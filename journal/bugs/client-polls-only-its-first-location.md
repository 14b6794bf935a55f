# A client that polled only its first `Location` never finished a deletion

**Found by** a review of the confirmation of writes, which left an expected failure. If its first attempt had timed out, each poll got another 202. After a takeover, a 429 could also be false.

**Cause.** The third repeat of a poll counted as a proof with an age only on the write route.

**Fix.** It now counts on every route whose commit checks that age: deletions, restores, and updates of the schema or metadata. A purge and a restore from a backup use a proof outside a commit, so such a poll gets a final error that names the cause.
A 429 to such a client is an unknown outcome while a backup node holds its body.

**Failed attempt.** Extending the routes did not pass the test. The age has a margin of 25% for clock rates, so after 45 s it also covered the client's own write just before the deletion, and refused it.
The entry node now reads the namespace's version before the first 202, and the owner ignores writes up to that version.

**Cost.** One message to the owner, at most 200 ms, for a write with `respond-async` from a client that neither counts its retries nor asks for `return=representation`.

**Tests.** `client_that_polls_only_its_first_location_finishes_a_deletion`, `client_that_polls_only_its_first_location_undoes_no_newer_write`, `client_that_polls_only_the_first_location_of_a_purge_gets_an_error`. The false 429 has no test.

**What remains.** After a newer write, the poll of such a purge or restore is also what a proxy delivers late for a client that has given up, whose purge would erase that write's restore point.
No node can tell them apart. `client_that_polls_only_its_first_location_finishes_a_late_purge` is the expected failure.
