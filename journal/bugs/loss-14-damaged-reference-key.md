# A damaged listed key hid a branch

**Found by.** The independent test of writes, branches and collection.

**Symptom.** One inverted bit in a listed reference made collection delete the segment of that branch.

**Cause.** Keys that did not parse were skipped.

**Fix.** Such a key fails the collection, which is retried. That alone misses a damaged name that still parses, so a GET also confirms each
reference.

**Cost.** One GET for each reference in a collection.

**Tests.** `damaged_key_in_a_listing_of_references_deletes_no_shared_segment`.
