# A few concurrent large results of one namespace were refused

- **Found by** the independent comparison with release 0.2.0.
- **Symptom.** Of three or six concurrent pages of 10,000 rows with vectors, two succeeded and the others got a 429. 0.2.0 answered all, or all but one.
- **Cause.** Since [the budget of responses](unread-responses-and-large-results.md), such a result holds its namespace's whole share of the query memory
  while it is encoded, and most of it while it waits for that budget. The next query still waited only 750 ms.
- **Fix.** A query that reserves 32 MiB or more waits up to 9 s if an earlier one of its namespace has grown beyond that reservation. As for cache misses, a refusal ends the longer wait.
- **Failed attempt.** The longer wait behind any results of the namespace also delayed the refusals of a plain overload, which `only_large_results_wait_for_memory` detected.
- **Rejected.** A longer wait behind other namespaces would keep large waiters in front of every cold query.
- **Cost.** The namespace's other queries that need memory wait behind the large one.
- **Still open.** The wait breaks the promise of a refusal after 750 ms; `large_result_starts_or_is_refused_within_750_ms` is the expected failure.
  Such a page takes over 120 MB, and a namespace may hold 224 MiB of queries and responses. So a third page must wait for a client to read, be refused, or exceed the memory bound as on 0.2.0.
  The wait fails no request. Counting the query as started would only rename it. A fix has to stream the JSON of a result.
- **Tests.** `large_results_of_one_tenant_take_turns`, `large_results_wait_longer_only_for_their_own_tenant`.
