# A branch shows a write before its source does

- **Found by** the independent history check, once in 1,025,216 calls. It is open, and no fix was tried.
- **Symptom.** A strong query of a new branch had an unacknowledged write that later strong queries of its source lacked. Nothing was lost.
  With swaps that are answered 300 ms late, 3 of 80 branches and none of 80 copies show it. On 0.2.0, 8 of 40 branches do.
- **Cause.** An owner answers from the earlier head for 200 ms of a swap. Branches and copies read the source's head without `wait_until_visible`.
- **Possible fix.** That wait before the swap of the destination.
- **Test.** The expected failure `branch_shows_write_before_its_source.py`.
