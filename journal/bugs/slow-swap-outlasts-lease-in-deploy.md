# A slow swap outlasts its lease in a deploy

- **Found by** the independent test of the fixes of copies, as a lead.
- **Symptom.** While each PUT of a head took 2 s longer, a drain gave 7 of 200 copies and 5 of 200 upserts an `unknown_outcome` with "lease lost". Without the drain, none failed.
- **Cause.** The lease of a tenure ends at most 2 s after the map has moved its slot. A swap that returns later cannot be acknowledged, since the next owner may have cached the earlier head.
- **Fix** (known-53). The former owner asks the present one to commit the head unchanged, and acknowledges once that has succeeded. That commit descends from the late swap and follows every rule of a lease, so reads and backups treat the write as the present owner's.
- **Rejected.** Acknowledging without a lease: strong reads wait for a fence, but an eventual read or a backup could miss the write. Sending the write again for its receipt: a failure of that attempt would be reported as not applied.
- **A gap** was found by the independent test of deploys. At first only groups with a client's write did so, but purges, branches and restores also commit without one. Now every group does.
- **Cost.** One more swap, only in that case. The outcome stays unknown if the next owner is release 0.4.0, or cannot commit before the deadline.
- **Tests.** `deploy_does_not_fail_a_write_with_a_slow_swap`, `deploy_does_not_fail_a_purge_with_a_slow_swap`, `swap_that_outlasts_its_term_is_acknowledged_once_the_next_owner_has_it`.
