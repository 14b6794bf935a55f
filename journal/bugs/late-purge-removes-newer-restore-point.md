# An abandoned purge removed the restore point of a newer deletion

**Found by** a lead of the independent test of the core.

**Symptom.** A purge with `Prefer: respond-async` ran at once. One that a proxy delivered late made a newer deletion final.

**Cause.** Only the entry node probed the purge's connection, which a proxy answers. The purge then removed whichever restore points its last commit found.

**Fix.** The owner challenges the client before the purge, and again after the rewrites if a restore point has appeared meanwhile. It removes only the points that existed before its last challenge.

**Rejected.** Committing the removal as an ordinary write: it would overlap every write for the whole purge, and raise the version. Repeating the challenge until no point is new: a series of destructive writes would starve it.

**Test.** `abandoned_purge_keeps_the_restore_point_of_a_newer_deletion`.

**Remains.** A purge ignores `Idempotency-Key`. Its repeat runs again, which its 503 asks for. `keyed_purge_applies_once` is the expected failure.
