# A pin of a former owner served purged rows

- **Found by** the independent test of the operator's procedures.
- **Symptom.** Pin a snapshot, add a node, delete a row, purge, and remove that node. `query_snapshot` then returned the row. So it did after an owner was paused, evicted and readmitted.
- **Cause.** A purge removes the pins of the current owner. A former owner kept its own, and served them when the slot returned or a read fell back to it. The tail of a pinned head needs no object.
- **Fix.** A pin records the activation of its tenure, and is valid only in that tenure. A node that is not the owner answers only the current version, and pins nothing.
  The lookup and the renewal share one lock, so a concurrent query cannot restore a pin that a purge has removed.
- **Rejected.** Removing pins when the caches are erased would reach a paused node only after it has resumed.
- **Cost.** An export of a written namespace restarts even if the namespace moves away and back between two pages.
- **Test.** `pin_of_a_former_owner_serves_no_purged_row`. In `a_new_owner_serves_a_snapshot_only_if_it_was_current`, the former owner now keeps its lease, so that its query still meets a collected object.
