# `NoReplay` exempted writes whose close was delayed

- **Found by** the review of the journal and the history.
- **Symptom.** A published run had "no violation", but ten of its abandoned writes followed a newer one.
- **Cause.** After a failing run, the checker began to end an abandoned write only when its close was acknowledged.
- **Fix.** That change is reverted, with its tracking of sockets, since nodes now [handle a lost close](loss-8-abandoned-write.md).
- **Result.** In `node-loss` on three local nodes for 100 s, with one node's client link cut for 1.5 to 6 s at a time, 97124eb had 21 violations
  in 44,869 operations, and the fixed code none in 44,949. Each ran once.
- **Tests.** `rejects_an_applied_refusal_and_a_replay`, `rejects_an_abandoned_deletion_that_follows_a_newer_write`.
