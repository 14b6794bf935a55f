# The statistics of a score were copied for each unit

**Found by** the generated test of limits, `request_limits`.

**Symptom.** A score of 10,000 operators, in as many namespaces as its size allows, took 609 MiB, and 1,061 MiB with overlays on three nodes.

**Cause.** The coordinator collected the statistics of all units before it summed them, and each task had several copies of the sum. They were reserved at twice their encoded size, and take ten times that.

**Fix.** They are summed on arrival, pass through the window of outputs at their decoded size, and all tasks share the sum. The query takes 156 MiB.

**Test.** `large_score_in_many_namespaces`.
