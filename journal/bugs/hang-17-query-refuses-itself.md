# A query timed out behind its own tasks

**Found by** the independent tests of queries, of tenants and of large namespaces.

**Symptom.** A query of 256 namespaces, or a divided scan, got a 429 from an idle node on every attempt.

**Cause.** Each task was admitted as a new request, and was refused after 750 ms behind the others.

**Fix.** A [task group](../task-groups.md) is admitted once to each resource. The limit on long tasks likewise refuses only a query's first one.

**Tests.** `query_of_many_namespaces_is_not_refused_behind_its_own_tasks`, `scattered_query_is_not_refused_behind_its_own_tasks`, `query_of_several_namespaces_refuses_itself.py`.
