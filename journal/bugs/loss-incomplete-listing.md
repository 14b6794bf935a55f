# An incomplete listing hid a branch

**Found by.** The independent test of the operator's tools.

**Symptom.** While MinIO had no free file descriptor, collection deleted the only segment of 5 to 8 of 30 branches.

**Cause.** MinIO then answers a LIST with a valid result that omits keys, and collection took that as proof that no branch exists.

**Fix.** A branch operation also adds its reference to an index under the source, by compare-and-swap, within its three round trips. An
entry leaves the index only once its reference is [unused](lost-branch-reference.md). The loser of a swap adds all listed references, so
concurrent operations finish together. The sweep adds the references of 0.2.0.

A listing for a collection or a purge must also show the head. That alone would not detect a partial listing. The list of namespaces, and a
purge's search for orphans, still rely on the store's listing.

**Cost.** A branch adds a GET and a PUT of about 80 bytes for each branch of its source. A collection adds a GET, and a LIST and a GET if
there are branches.

**Tests.** `incomplete_listing_deletes_no_shared_segment`, `concurrent_branches_are_all_found_without_a_listing`.

## A late DELETE removed an entry of the index

**Found by.** A review of the fix. A test confirmed it.

**Cause.** An empty index was deleted, and a DELETE has no condition. If the store applied it after the next branch, only the listing showed that branch.

**Fix.** The index is emptied by a swap, and never deleted. It moved out of the source's prefix, which a deletion leaves with only a tombstone.
Releases 0.1.0 and 0.2.0 parse no key of that form, so they neither read nor delete it. Entries that they outdate are removed by the next collection.

**Cost.** A name that has been a source keeps an object of 8 bytes.

**Test.** `late_deletions_do_not_hide_a_later_branch`.

## A purge accepted an empty listing

**Found by.** A review of the fix.

**Cause.** Only the listing of references had to show the head, not that of a purge's orphans.

**Fix and test.** Both use one function. `purge_fails_if_its_listing_omits_the_head`.

## What no node can detect

A listing is the only request that reveals an unknown key, and a valid one that omits a key equals that of a store without the key.

| Omitted key | Why nothing else names it | Expected failure |
|---|---|---|
| The reference of a branch of 0.2.0, before a sweep or collection has indexed it | 0.2.0 stores it nowhere else. The branch's head names the source, but only a listing finds that head | `branch_of_format_version_2_that_listings_omit_keeps_its_segment` |
| The segment of a write whose node died before its commit | Only that node knew the name. A record before each upload would need a listing too, or a swap for every large write | `incomplete_listing_hides_objects.py --purge` |
| A listing marker | An index of all names would serialize the creations of a shard on one object, and would lack the names of 0.2.0 | `incomplete_listing_hides_objects.py` |

The last two last only as long as the fault: the next listing has the name, and the next sweep deletes the segment.
