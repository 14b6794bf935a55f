# An owner vouched for a write before it had fenced its predecessor

- **Found by** the simulation, as `ReplayedWrite` in seed 24912 of commit `7169342`.
- **Symptom.** An abandoned write waited for a failover. The old owner's swap of a newer write applied late, while the second owner was draining. The third owner applied the older write.
- **Cause.** The second owner returned the write as checked up to its own last application. That group never committed, so it had not excluded the late swap, whose head has an earlier time.
- **Fix.** An owner vouches only up to its last application that a committed swap has followed. Before it returns a write, it waits up to 2 s for a swap in flight.
- **Failed attempts.** Both kept a flag for "has swapped", and vouched up to the last application.
  - The first also counted a swap of an earlier tenure. An independent test with the owners A, B, A and C still lost the newer write in 16 of 16 namespaces.
  - The second cleared the flag in a new tenure, but not if that had ended before its first application. The independent test of the cluster lost 16 of 16 again.
    It also gave a 429 to a slow write that was returned during an owner's first swap: 4 of about 12,100 writes, with overlapping restarts.
- **Cost.** A handover that returns a slow write takes up to one swap longer. If that swap exceeds the 2 s of a lease, the write can get a 429.
- **Tests.** `owner_without_a_swap_does_not_vouch_for_the_late_swap_of_its_predecessor`, `swap_of_an_earlier_tenure_does_not_exclude_a_late_swap`,
  `tenure_that_ends_before_its_first_application_does_not_exclude_a_late_swap` and `slow_write_that_is_returned_during_a_swap_commits_on_the_next_owner`.
