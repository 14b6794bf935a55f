# Four limits of queries that remain

Each keeps its expected failure. The options below were assessed, and none was built.

| Bug | Why it remains |
|---|---|
| known-59: the first slow queries of 16 namespaces refuse another one's first query | All 17 are alike until each has used 100 ms of CPU time, which takes seconds on contended cores. A longer wait would break the 750 ms of a refusal, and a lower threshold would refuse ordinary queries. It needs plans that yield their thread |
| known-66: a result of over 34M array elements is a 400 | 64 MiB of booleans are 384 MiB of JSON, and empty strings have no bound. Counting exactly would move the limit to 52M, for empty strings only. It needs a streamed response, also through forwarding and compression |
| known-77: a result of 32 MiB waits up to 9 s behind larger ones | Two such results exceed a tenant's share, so the second either waits or is refused. `large_results_of_one_tenant_take_turns` requires the wait. It needs the same streaming |
| known-75: projected codes, and the earlier `code` and Turkish indexes, exceed the latency limits | Their segments lack the data. The first query already queues the rewrite of an old segment. An index is not rebuilt by itself, since that changes its scores and gives 409s meanwhile |
