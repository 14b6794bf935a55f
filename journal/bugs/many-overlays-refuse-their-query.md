# A query of many large overlays was refused behind its own sessions

**Found by** the generated test of limits, `request_limits`.

**Symptom.** 128 overlays of 10,000 long values got a 429 on an idle node, at every attempt.

**Cause.** The session of each base kept its overlay's values as a filter. Together they exceeded the 32 MiB of a tenant's sessions.

**Fix.** With over four overlays, their values pass through a window of 16 MiB. The base's server finds the shadowed rows at once, and its session keeps only those. The query takes 56 MiB. It needs format version 5.

**Not chosen.** Admitting a group's sessions once. The node would then hold 128 MiB of filters, and the coordinator 180 MiB of values.

**Cost.** One more message for each overlay of such a query. Cold overlays at their limit take their storage rounds six at a time.

**Limit.** A scattered base still keeps the filter for its workers, so over about 30 of them on one node, with such overlays, are refused. That has an expected failure.

**Test.** `each_of_128_overlays_has_the_most_values`.
