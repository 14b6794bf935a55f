# The challenge of older members delayed joins

- **Found by** the independent review of the [challenge](loss-11-node-on-bucket-copy.md#nodes-of-older-releases).
- **Symptom:** when six nodes joined a cluster of 0.2.0 in quick succession, some joins expired and started again. A member that stalled during a challenge held it for its 4 s.
- **Cause:** each challenge spent 16 of the 64 epochs in which an incarnation can join, and asked only the first member that had rejected the node.
- **Fix:** the challenge of 0.2.0 members spends two epochs, and asks a random one of the rejecting members every 100 ms.
- **Remains:** the challenge of an older joiner still spends 16 epochs. The joiner whose incarnation expires gets a new one, and is admitted at its next attempt.
- **Tests:** `joins_through_older_members_do_not_expire_each_other`, `older_member_that_stalls_in_a_challenge_does_not_delay_a_join`,
  `joiners_of_an_older_release_are_admitted_although_challenges_expire_their_joins`.
