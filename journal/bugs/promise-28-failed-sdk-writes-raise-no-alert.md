# No alert fired while every SDK write failed

**Found by** the independent test of outside services, with a real Prometheus.

**Cause.** The rule selected the route `write`, where a confirmed write is a 202. Its outcome is under `poll_write`. Both rules for failed requests also ignored every other route that writes or queries.
An error that a 200 carries, for the Java SDK or a copy, was counted as a success.

**Fix.** The rules select all those routes, and challenges do not count as writes. The metric has the status of a wrapped error. The dashboard shows the latency of polls.

**Tests.** `failed_sdk_writes_raise_no_alert.py`. `alerts_fire_for_their_failures.py` causes the failure of each alert on a real node, for each route. No fault lowers the recall, so that rule gets recorded samples.
