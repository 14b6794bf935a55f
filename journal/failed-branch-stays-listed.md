# Failed branch stays listed

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** A branch whose commit failed is listed until the next sweep.
- **Cause,** from the code. `swap_head` confirms the marker concurrently with the swap.
- **Fix.** Open. `experiments/unverified-fixes/write-path.patch` has a draft.
- **Test.** `tests/faults/failed_branch_stays_listed.py`, an expected failure.
