# An incomplete listing hid a branch

**Found by.** The independent test of the operator's tools.

**Symptom.** While MinIO had no free file descriptor, collection deleted the only segment of 5 to 8 of 30 branches.

**Cause.** MinIO then answers a LIST with a valid result that omits keys, and collection took that as proof that no branch exists.

**Fix.** A branch operation also adds its reference to an index under the source, by compare-and-swap, within its three round trips. An
entry leaves the index only after a GET has shown that its reference is deleted. The loser of a swap adds all listed references, so
concurrent operations finish together. The sweep adds the references of 0.2.0.

A listing for a collection or a purge must also show the head. That alone would not detect a partial listing. The list of namespaces, and a
purge's search for orphans, still rely on the store's listing.

**Cost.** A branch adds a GET and a PUT of about 80 bytes for each branch of its source. A collection adds a GET, and a LIST and a GET if
there are branches.

**Tests.** `incomplete_listing_deletes_no_shared_segment`, `concurrent_branches_are_all_found_without_a_listing`.
