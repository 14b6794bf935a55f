# A session waited for the memory of its coordinator

**Found by** the independent tests of clients and of large namespaces.

**Symptom.** With an overlay or several namespaces, a result of 56 MB or a list of 100,000 values always got a 429.

**Cause.** The coordinator held its tenant's share of the budget of queries, from which its sessions then asked for more.

**Fix.** Sessions have [a budget of their own](../task-groups.md), also for their opens on other nodes. **Cost:** the pool of the other budgets is 18 MiB smaller.

**Tests.** `session_does_not_wait_for_the_memory_of_its_coordinator`, `overlay_or_token_query_refuses_itself.py`.
