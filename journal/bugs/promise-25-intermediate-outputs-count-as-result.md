# Intermediate outputs counted against the limit of the result

**Found by** the independent tests of tenants and of large namespaces.

**Symptom.** A page of ten ids, or one `CountDistinct`, got the 400 "the returned attributes exceed".

**Cause.** The coordinator summed all large outputs of all phases, and never released one.

**Fix.** An output is released when it is [merged](../incremental-merges.md). The limit on distinct values applies to the groups of the result, in any order of arrival.

**Tests.** `distinct_values_of_many_namespaces_are_held_once`, `short_page_of_many_namespaces_is_too_large.py`.
