# Strong reads went backwards

**Found by** the independent review of the journal. A query that fell back to storage showed a write, and the next one, from the owner's
cached head, did not.

**Cause.** A lease excludes only *acknowledged* swaps of other nodes. Three kinds of swap were in storage and not in the owner's cache:

1. A former owner's PUT that applied after the new owner had read the head. It could also create a namespace whose absence was cached.
2. The same PUT, behind a head that the new owner inherited from the former one.
3. The owner's own PUT, between its effect and its response. This needs no change of owner, only a second reader.

**Fix** (`fencing.rs`).

- Strong reads validate the head until it follows a swap of the current tenure. The second read of an existing namespace, a handover and
  `hint_cache_warm` send that swap in the background. A tenure's swap ids are consecutive from a random start, so the head itself shows
  that it is fenced. A flag in memory would have cost another PUT after each eviction.
- A previous owner exports only a fenced head without an unresolved swap.
- The owner ignores its swap in flight for 200 ms, and then validates. A node without the lease shows a head 223 ms (200 ms on a clock
  that is 10% slower) after it received it. The query's other rounds run meanwhile.

**Rejected.** Making the owner's reads wait for each swap in flight needs no timeout, but adds up to 80 ms to warm queries of every namespace
that is being written. Skipping the wait for a head with an old `updated_at` would make strong reads depend on wall clocks.

**Failed attempts.**

- A replica skipped the wait for a sequence that the owner's reply had confirmed. But that sequence is the replica's newest, which it may have read from storage
  ahead of the owner. The simulation found this. The wait now depends only on where the head came from.
- The wait at first followed the 350 ms in which a read leaves a paused owner, which took such a read from under 550 ms to 671 ms in virtual time. Now the successor reads
  the head once a probe is 50 ms late, and the read is under 550 ms again.

**Cost.** One PUT for each reused namespace and tenure, and one round trip for its queries until then. A strong query of an absent namespace
always reads storage. There is one new peer message, `PrefetchHead`, whose refusal by an older node costs only time.

A replica whose owner answers slowly no longer shows a new write within 300 ms, but within 525 ms. Even a read that it sent at once would need 80 + 223 ms.
A shorter wait would make the owner validate during ordinary swaps. `replica_reads_storage_while_its_owner_answers_checks_slowly` keeps the 300 ms as an expected failure.

**Tests.** `freshness::monotonic_reads`, and the simulation's `NonMonotonicRead`, which the quick seeds broke before the fix.
