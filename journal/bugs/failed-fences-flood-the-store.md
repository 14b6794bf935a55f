# Queries started an endless series of PUTs while the store failed writes

**Found by** the independent review of the freshness fixes. After a restart, PUTs of heads got a 500, and 300 namespaces got two queries each.
The idle node then sent 2,068 PUTs of 400 KB in 3 s. With 800 namespaces, the queries took 26 s instead of 2 s.

**Cause.** A fence was a commit. A commit resolves an unknown outcome by resending its swap, and keeps its head in memory until then.

**Fix.** A fence is one conditional PUT that changes only the sequence and the swap ids. Like the swap of another node's branch operation, it may apply at any time,
so nobody needs its outcome. A query repeats it, at the earliest 1 s after a failure.

**Wrong guess.** The retained heads did not exceed the memory bound: once they fill the head cache, a second query finds no cached head to fence.
A limit on concurrent fences was rejected, since it would slow every handover.

**Test.** `failed_fence_is_not_resent_and_may_apply_late`.
