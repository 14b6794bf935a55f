# The retry of an unapplied write is refused after an upgrade (open)

- **Found by** the independent review of receipts, retries and the order of writes.
- **Symptom.** After a namespace left a node of release 0.2.0, an SDK's retry of an upsert that no node had applied got a final `unknown_outcome`. That lasts for
  120 s times the retry count, at most 10 minutes, from that node's last write. First attempts and writes with an `Idempotency-Key` are not affected.
- **Cause.** That release stores no request hash for a write without a key, and drops its receipt after 10 s. Any of its writes may be the retry's first attempt.
- **Why it is open.** Take two histories on the old node: an upsert of row 3 whose response is lost, and a deletion of row 3; or the same with row 4.
  After a merge, both leave the same rows, versions and row counts. A retried upsert of row 3 undoes an acknowledged deletion in the first, and is
  unapplied in the second. The new owner cannot distinguish them, so at-most-once requires the refusal in both.
- **Rejected, without building them.** A shorter window admits the retry that follows an SDK's timeout of 60 s. Row counts exclude an attempt only
  if the receipts of all versions in the window remain, which does not hold for a namespace that was written for over 10 s.
- **Tests.** `unapplied_retry_commits_after_a_receipt_without_a_request_hash` is expected to fail.
  `receipt_without_a_request_hash_makes_a_retry_ambiguous` has the first history.
