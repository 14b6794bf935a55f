# The scan of a regular expression behind `ANN` used one node

**Found by** `scripts/time_cluster_scans.py`.

**Symptom.** At 400,000 rows on 8 nodes it took 1.5 s cold and 135 ms warm.

**Cause.** A request with an approximate search was never divided.

**Fix.** It is divided if its pattern has no literal: 559 ms cold and 43 warm ([figures](../cold-bursts.md#a-scan-behind-ann)).

**Cost.** Each part reads the directory, which added 5% to the bytes.

**Tests.** `scan_behind_an_approximate_search_is_divided`.

**Remains.** A cold scan on few links exceeds 600 ms, and a frequent phrase reads as much as before.
