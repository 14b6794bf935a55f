# The successor kept an outdated copy of a pin

- **Found by** the independent test of writes.
- **Symptom.** A version was pinned again within 10 s of a purge or a merge, and the next move gave its query a 410.
- **Cause.** The owner compared only expiries to decide whether its successor had the pin. That copy had an earlier head of the same version, which the purge had ended or whose segments were collected.
- **Fix.** Pins of one version are ordered by the sequence of their head, and then by their expiry.
- **Test.** `version_that_is_pinned_again_after_a_purge_outlasts_a_move`.
