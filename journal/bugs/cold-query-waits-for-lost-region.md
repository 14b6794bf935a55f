# On a promoted backup, each cold query waits 500 ms for the key's lost region

**Found by** the independent test of runbooks: the fastest of ten cold queries of encrypted namespaces took 674 ms.

**Cause.** A call goes to the local replica of a multi-Region key only after 500 ms, however the earlier calls have ended.

**Open.** No fix was built. If both calls start at once, the nearer replica usually answers first, so a key that is disabled only in its own region would stay usable.
A fix needs the health of each region, which the key ring does not know, and a probe outside the requests.

**Test.** `cold_query_waits_for_lost_region.py` is the expected failure.
