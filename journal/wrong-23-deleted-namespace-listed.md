# A deleted namespace stayed listed

**Found by.** The independent check of recorded histories.

**Symptom.** After an outage of 3 s during an acknowledged deletion, the name was listed until the collection.

**Cause.** The failure to delete the marker was only logged.

**Fix.** A task repeats that deletion, and the request waits for it. At its deadline it gets `unknown_outcome`.

**Cost.** A deletion is not acknowledged while its marker's bucket is down.

**Tests.** `deletion_is_acknowledged_only_when_the_name_is_unlisted`.
