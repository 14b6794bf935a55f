# The poll of an applied branch gets a 400

**Found by** seed 49034 of the simulation at `ecfa562b`.

**How it showed.** A confirmed branch committed, and its entry node crashed. Two writes displaced its receipt from a log of two. The second holder ran the operation again, and the poll got "the destination already exists", which means that the request was not applied.
With the default settings that takes 4,096 writes, or a poll after the receipt's expiry.

**Cause.** The fingerprint made the attempt ambiguous. But a copy, a branch, a restore into an empty namespace and a deletion kept their refusal, which the manual documents for a client's own retry. A client that polls has sent no retry.

**Fix.** If the history has the operation's own id, the refusal becomes `unknown_outcome`. Below format version 5 the history has no such ids, so the refusal stays there.

**Test.** `applied_operation_gets_no_refusal_after_its_receipt`.
