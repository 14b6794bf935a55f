# A store that lost some responses evicted healthy nodes

- **Found by** the independent test of the fixes to membership and leases.
- **Symptom.** A quarter of all nodes' PUTs got no response. In 240 s, a cluster of two had three evictions, and one of three had two. Writes in flight got a 503. At a tenth there was no eviction.
- **Cause.** A test write waited for one attempt until its deadline of 2 s. So two or three lost requests in a row counted as a write fault.
- **Fix.** An unanswered test sends a further attempt every 500 ms. The same runs then had no eviction and no failed write.
- **Rejected.** A longer timeout, which would delay the eviction of a node whose PUTs all hang.
- **Cost.** Up to three more PUTs for a test that takes over 500 ms.
- **Test.** `shared_loss_of_some_writes_evicts_nobody`.
