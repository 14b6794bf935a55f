# An operation was recognized by its body

**Found by** the independent tests of writes and of clients. A file was saved as A, B and A. After one 429, the SDK's retry failed for good, and the file stayed B. So did a late first poll, and a takeover.

**Cause.** The head had only the fingerprint of each body, so the first call looked like an earlier attempt of the third.

**Fix.** An SDK never sends a write again after its 202, so all attempts that can apply share one commit id. Its operation now leaves the fingerprint of that id instead, and is compared by it.
The entry node decides that once, and a header carries it to every holder and owner. It requires format version 5, since an earlier owner records no id. No stored record changes.

Another client may send the write again with a retry count. Its operation leaves both fingerprints, and such a repeat is still compared by its body.
After an unconfirmed call with a retry count, an operation is also compared by its body for 10 minutes, but only those of other clients can match.

Searching only since the operation's start was rejected: that time has a margin of 60 s, in which an undo is likely.

**Cost.** Four more bytes of head for 10 minutes, for each confirmed write of a client other than an SDK. Below format version 5, the bug remains.

**Tests.** `sdk_retry_after_429_fails_for_repeated_body.py`, and the module `operations::equal_bodies`.
