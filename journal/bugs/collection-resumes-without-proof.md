# Collection resumed after a lost branch index without a proof

- **Found by** a review of the known issues. Tests confirmed it.
- **Symptom.** Two days after the [loss of its reference and the index](lost-reference-and-branch-index.md), a branch lost its segments if no sweep had reached it.
  Its head was unreadable, or it was in a [chain of short-lived branches](short-lived-branches-after-lost-index.md) without branch paths.
- **Cause.** The source counted its own sweeps, which say nothing about those of its branches.
- **Fix.** The last of these sweeps starts a *scan* of all heads, which stores the missing references. Collection resumes only once a scan has succeeded.
  The scan takes the names from the listings of the slots, and again from the markers, which also reveal a lost head.
- **Why it finds every branch.** A namespace that has a segment when the scan starts has a head. If the scan finds the segment there, it stores a reference.
  Otherwise the namespace has released it, after the references of all branches that received it. The scan lists those after the head, and repeats this step for each.
- **Rejected.** Retention for ever: it breaks the erasure deadline. A record of each slot's clean sweep: it adds 16,384 PUTs to each pass, or a cluster-wide protocol for a rare fault.
- **Cost.** None without a loss. A scan takes up to 32,768 LISTs of slots and two GETs for each namespace, 32 at a time on one node. Concurrent recoveries share scans.
  With two namespaces on the `brief` profile it took 45 s. By extrapolation, a million namespaces take 90 minutes. A restart or a damaged head of any namespace
  fails the scan, and the source's garbage then stays until one succeeds.
- **Tests.** `branch_that_cannot_be_swept_for_days_keeps_its_rows`, `chain_of_short_lived_branches_from_before_format_version_3_keeps_its_rows`,
  `chain_of_over_256_short_lived_branches_keeps_its_rows`, `scan_follows_a_segment_into_a_slot_that_it_has_passed`, `scan_finds_a_branch_that_the_listing_of_its_slot_omits`.
- **What remains.** The scan misses a branch that both listings omit. [No other request](loss-incomplete-listing.md#what-no-node-can-detect) reveals it.
