# A returned write followed a newer one

- **Found by** the simulation, with `ReplayedWrite` in one of about 16,000 seeds.
- **Symptom.** An owner returned a write whose forwarder had not confirmed it, committed a newer overlapping write, and lost the namespace. The next owner committed the older write.
- **Cause.** The former owner vouches for a returned write up to its last commit, and the next owner tolerates commits for 400 ms after that time.
  Such a commit can carry a write that arrived much later than the returned one.
- **Fix** (`commit/order/handover.rs`). A returned write leaves a placeholder for 1 s, for which overlapping writes wait if they arrived over 400 ms later.
  A group reads the clock after its waits, so that the head does not predate its check of the order.
- **Rejected.** Refusing the write after any further version would fail disjoint writes in a deploy.
- **Test.** `returned_write_does_not_follow_a_newer_one_that_its_former_owner_commits_later`.
