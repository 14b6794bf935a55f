# An owner vouched for a write before it had fenced its predecessor

- **Found by** the simulation, as `ReplayedWrite` in seed 24912 of commit `7169342`.
- **Symptom.** An abandoned write waited for a failover. The old owner's swap of a newer write applied late, while the second owner was draining. The third owner applied the older write.
- **Cause.** The second owner returned the write as checked up to its own last application. That group never committed, so it had not excluded the late swap, whose head has an earlier time.
- **Fix.** An owner vouches only after one of its swaps has committed in its current tenure.
- **Failed attempt.** The first fix also counted a swap of an earlier tenure. An independent test with the owners A, B, A and C still lost the newer write in 16 of 16 namespaces.
- **Cost.** A slow write that is returned during an owner's first swap can get a 429, although it overlaps nothing. With overlapping restarts, 4 of about 12,100 writes did.
- **Tests.** `owner_without_a_swap_does_not_vouch_for_the_late_swap_of_its_predecessor` and `swap_of_an_earlier_tenure_does_not_exclude_a_late_swap`.
