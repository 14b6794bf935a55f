# A deleted namespace stayed listed

**Found by.** The independent check of recorded histories.

**Symptom.** After an outage of 3 s during an acknowledged deletion, the name was listed until the collection.

**Cause.** The failure to delete the marker was only logged.

**Fix.** A task repeats that deletion, and the request waits for it. At its deadline it gets `unknown_outcome`.

**Cost.** A deletion is not acknowledged while its marker's bucket is down.

**Tests.** `deletion_is_acknowledged_only_when_the_name_is_unlisted`.

## A late marker

**Found by.** The independent test of the storage fixes.

**Symptom.** The store applied the marker's PUT after the deletion, and the name was listed again.

**Cause.** A conditional PUT cannot be fenced by the absence of its key, and the listing trusted every marker.

**Fix.** A marker is stored *pending*, with random bytes for each attempt, and confirmed by a swap under that ETag. So a late request can restore only a
pending marker. The listing tells the state from the length, and reads the head of a name that has a pending one. That also unlists a name whose first write failed.
Reading every head was rejected: a page of 1,000 names would transfer up to 1 GB.

Releases 0.1.0 and 0.2.0 read neither a marker's body nor its length. Their empty markers are trusted until a write or the sweep confirms them.

**Cost.** A re-creation adds a background PUT. A listing adds a GET for each creation that is running or has failed since the last sweep.

**Tests.** `late_marker_requests_do_not_list_a_deleted_namespace`, `listing_skips_failed_first_writes_and_reads_no_other_head`.
