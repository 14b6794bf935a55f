# New pins kept the objects of deleted rows

**Found by** the independent review of the freshness fixes. A client that pinned the current snapshot regularly kept a replaced object in the bucket
until the namespace's next write, although its rows had been deleted before the first pin.

**Cause.** Without a vector column, a merge keeps the version, and every pin of that version renewed the head from before the merge.

**Fix.** A pin moves to the current head of its version at each use. `ANN` pages still fit together, since a new vector index has a new version.

**Test.** `pins_of_the_current_version_retain_no_replaced_object`.
