# Patches exhausted the memory

**Found by:** The review of the journal, and the independent stress test.

**Symptom:** One patch of 4,000 rows of 1 MB, or 100 concurrent patches of 10,000 ordinary rows, took a node to 4 GiB.

**Cause:** A write decoded all documents that it needed at once, under no budget.

**Fix:** It finds its rows first, reads them in batches that follow the true block sizes, and passes one document at a time to a builder
that spills. A large segment uploads while it builds. The ticket reserves the memory, from separate budgets for small and large writes.

A limit for one patch would not bound concurrent ones. The mean row size would not bound a batch, since a filter can select the largest
rows. The memory of queries was not used, since a namespace's queries could then starve its commits.

**Cost:** A cold patch takes a round for each 32 MiB. Excess patches get a 429 after 7 s.

**Tests:** `concurrent_patches_wait_for_memory_and_leave_room_for_small_ones`. `large_patch_commits_with_a_working_or_a_failed_scratch_disk`
covers the streamed build. 2,500 random mixed writes gave the same results as before the change.
