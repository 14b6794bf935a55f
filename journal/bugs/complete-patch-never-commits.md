# A large complete patch never committed

- **Found by** the fix of the [partial patch](hang-2-partial-patch.md), which left it open.
- **Symptom.** A patch of 50,000 rows with 5.6 KB of indexed text was a 503 each time, and blocked its namespace.
- **Cause.** The deadline followed the size of the body, and the commit built the rows.
- **Fix.** Above 8 MiB, the rows are built outside the commit, in several segments (`write/prebuild.rs`). The next commit reuses those that are still live.
  The owner extends the deadline, also on the forwarder. At first an overlapping write could overtake the patch, which was then built and refused; now that write gets the 429.
- **Cost.** Such a patch can take minutes, in which overlapping writes get 429s. A forwarder of 0.2.0 extends no deadline.
- **Tests.** `slow_complete_patch_commits_on_top_of_the_writes_during_its_build`, `forwarder_waits_for_a_large_patch`.
