# The writes of the Go and Java SDKs were not confirmed

**Found by** the tests of proxies, as a stated assumption.

**Symptom.** Behind a default proxy, an abandoned write overwrote a newer one, and a repeated `DELETE` removed a recreated namespace.

**Cause.** These SDKs poll only the first `Location`, so they were answered synchronously.

**Fix.** They get one 202, and each further challenge as a redirect ([design](../confirmation-of-every-route.md)).

**Cost.** One more round trip for each of their writes, and it needs format version 5. As with the other SDKs, a poll has only the client's own options, not those of one request.

**Tests.** `cluster/operations/redirects.rs`. The cases for Go and Java in `sdk_that_cannot_follow_every_challenge_gets_a_synchronous_answer` now use versions before 2.3.0.

**Remains.** A client that takes no part. No node can tell its late request from a new one, and the expected failures stay.
