# known-55: a deploy restarted a slow write, which outlasted its deadline

- **Found by** the review of promises that fixes had narrowed.
- **Cause.** A move cancels a write, and the next owner [starts again](deploy-during-slow-commit.md) with the full time. Any limit on that time would fail the write instead.
- **Fix.** A planned move waits for a moment in which none of its slots has a write older than 1 s. A draining node does so after its successors' preload, and a joiner asks the owners. The wait ends after 10 s, and within `--handover-timeout`.
- **Cost.** Each drain and join can take 10 s longer, and a joiner sends one more message to each owner.
- **Test.** `drain_and_join_wait_for_a_slow_write`.
- **What remains.** Overlapping slow writes leave no such moment, and moves for load or slowness do not wait. `write_is_answered_by_its_deadline_despite_a_deploy` moves without the wait, and stays an expected failure.
  Committing on the former owner without a lease would be safe, but each commit of the next owner would then be an unknown write that refuses it.
