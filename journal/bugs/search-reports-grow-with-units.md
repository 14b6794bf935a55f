# The reports of vector searches grew with the units

**Found by** the generated test of limits, `request_limits`.

**Symptom.** 16 `ANN` subqueries with pages of 10,000 in 256 namespaces took 3,151 MiB.

**Cause.** All subqueries held the reports, bounds and rows of all units at once, and only the encoded reports were reserved.

**Fix.** Searches whose units and pages exceed the memory of a merge take turns, and reserve what they hold. The rows of a finished unit are cut at the end of the page on arrival. Copies of a task share its bounds. The query takes 264 MiB.

**Cost.** From about 1.5M units times neighbors in one request, its searches no longer share their storage rounds.

**Test.** `each_of_64_namespaces_fills_the_pages_of_16_vector_searches`, a quarter of that case.
