# A long drain failed a purge

**Found by:** The independent review of the fixes of writes.

**Symptom:** A purge got a 503 while another node drained with an upload of 45 s.

**Cause:** A draining node stays a member until its last request ends, but a purge waited only 30 s for it.

**Fix:** A purge waits until that node leaves. It keeps the limit if its own node drains, or two such nodes could wait for each other for
ever.

**Cost:** A purge can last as long as the longest request of a draining node.

**Tests:** `purge_outlasts_a_long_drain_unless_its_own_node_drains`.
