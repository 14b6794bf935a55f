# The bound on a lease gap had become a mean

Found by a review of the journal. When the coordinator drained, its slots had to be without a lease for under 40 ms. After 4 of 64 seeds failed, the test judged the mean.

**Cause.** The coordinator adopted its own edit after one read of the map, as an estimate of the time that the successors need. The gap was the difference of two random latencies.

**Fix.** It waits for the successors' replies to an empty release, which they send once they have the map, for at most 200 ms. A poll that sees the edit waits likewise.

**Test.** `coordinator_keeps_its_slots_while_the_successors_read_the_map` requires under 40 ms for each of 64 seeds.
