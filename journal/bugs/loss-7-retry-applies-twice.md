# An SDK's retry applied twice

- **Found by** the review of the journal and the manual, and the independent test of clients.
- **Symptom.** A write commits and its response is lost. The SDK's retry undid what another client had written in between, also as a
  DELETE, copy or branch. With one client, the retry of a rename deleted the file.
- **Cause.** The SDKs send a retry count and no key. A node only compared row counts, after the commit.
- **Fix.** The head has a `RequestHistory`: 32 bits of the body's hash for each write of the last 10 minutes. A retry that it contains, or
  may have omitted, is ambiguous. The commit admits such a retry only if it has no condition and leaves the rows, the schema and the
  read-only flag as they are. Otherwise it gets `unknown_outcome` with `x-should-retry: false`. A hash never acknowledges a write, so a
  collision costs only an error. The retry of an applied deletion still gets its 404, and that of a copy its 400.
- **Rejected.** Hashes in receipts alone: a log of 4,096 is full from 7 writes a second, so a busy namespace would refuse every retry after a
  429. That remains the fallback for format versions 1 and 2, where the history exists only in the owner's memory and a new owner derives it
  from the receipts. Returning the first attempt's counts: two clients may send equal bodies.
- **Cost.** In version 3, 4 bytes of head for each write for 10 minutes, up to 512 KiB, and one more swap when a history of 4 KiB expires. In
  earlier versions, a receipt for 10 minutes instead of 10 s. An ambiguous retry reads its rows inside the commit. A retry gets an error
  although no attempt applied if an equal call applied within 10 minutes, or for 120 s after a failover of a namespace with over 1,000 writes a
  second (34 in earlier versions). Release 0.2.0 leaves no trace of a write after 10 s, so a later retry of one that it applied is not recognized.
- **Tests.** `retry_does_not_undo_a_newer_write` and the others of `sdk_retries.rs`.
