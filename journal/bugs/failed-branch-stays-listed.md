# Failed branch stays listed

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** A branch whose commit failed was listed until the next sweep.
- **Cause.** `swap_head` confirmed the marker concurrently with a swap that replaces a tombstone, and a listing trusts a confirmed marker.
- **Fix.** That concurrent request stores a provisional marker. It proves that a head exists, but a listing reads that head. The owner confirms it after the commit, in the background.
- **Rejected.** Confirming the marker after the swap gives a branch a fourth round trip.
- **A gap in the first version.** The simulation showed that a damaged read made a confirmed marker provisional. A node now replaces only a marker that it has stored itself.
- **Cost.** One more PUT for a branch.
- **Tests.** `failed_branch_is_not_listed`, `damaged_confirmed_marker_does_not_become_provisional`.
