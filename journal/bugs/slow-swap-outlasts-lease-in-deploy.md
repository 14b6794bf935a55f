# A slow swap outlasts its lease in a deploy

- **Found by** the independent test of the fixes of copies, as a lead.
- **Symptom.** While each PUT of a head took 2 s longer, a drain gave 7 of 200 copies and 5 of 200 upserts an `unknown_outcome` with "lease lost". Without the drain, none failed.
- **Cause.** The lease of a tenure ends at most 2 s after the map has moved its slot. A swap that returns later cannot be acknowledged, since the next owner may have cached the earlier head.
- **Open.** No fix was attempted. The owner would have to finish its commits before the map changes, or acknowledge without a lease. Both change the protocol, and only availability is affected.
- **Test.** The expected failure `deploy_does_not_fail_a_write_with_a_slow_swap`.
