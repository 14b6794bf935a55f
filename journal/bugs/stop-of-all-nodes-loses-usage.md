# A stop of all nodes lost usage counts

- **Found by** the independent test of the runbooks.
- **Symptom.** After SIGTERM to three nodes at once, `query_count` was 200 instead of 300.
- **Cause.** A node sent its last report after its drain. Once all members have drained, the usage namespace has no owner.
- **Fix.** It also reports before its drain, when it or another member still is that owner.
- **Cost.** A shutdown takes one more commit, or up to 3 s more while the usage namespace is unavailable.
- **What remains.** Requests that are answered after the last member has drained are not counted, since no node may write then. The manual says so.
- **Test.** `stop_of_all_nodes_loses_usage.py` was broken before the fix.
