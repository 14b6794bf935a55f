# A returned write followed a newer one

- **Found by** the simulation, with `ReplayedWrite` in one of about 16,000 seeds.
- **Symptom.** An owner returned a write whose forwarder had not confirmed it, committed a newer overlapping write, and lost the namespace. The next owner committed the older write.
- **Cause.** The former owner vouches for a returned write up to its last commit, and the next owner tolerates commits for 400 ms after that time.
  Such a commit can carry a write that arrived much later than the returned one.
- **Fix** (`commit/order/handover.rs`). A returned write leaves a placeholder for 1 s, for which overlapping writes wait if they arrived over 400 ms later.
  A group reads the clock after its waits, so that the head does not predate its check of the order.
- **Rejected.** Refusing the write after any further version would fail disjoint writes in a deploy.
- **What remains.** The placeholder does not bind the next owner. If that one commits a newer write within 400 ms of its predecessor's last commit, and nothing later,
  and the returned write reaches only a third owner, it follows the newer one. The independent test of the cluster found this by reading, and
  `write_that_skips_an_owner_does_not_follow_its_immediate_commit` is its expected failure.
- **Attempt, not kept.** The 400 ms counted from the arrival, and only 5 ms from the checked time. That refused the write of the expected failure, and passed 82 other tests of order, handovers and clocks.
  Two deploys refused none of 16,961 small disjoint writes. But by the code it refuses a disjoint write after a single move, if the former owner commits once more or the bound on its clock is 5 ms too wide.
  Stating the checked `snapshot_version` would avoid the clock, but not that further commit. The last owner does not know the skipped one's rows, so every such rule also refuses a disjoint write.
- **Test.** `returned_write_does_not_follow_a_newer_one_that_its_former_owner_commits_later`.
