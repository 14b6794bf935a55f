# Restored namespace retains itself

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** The purge of a restored namespace names that namespace as a retaining branch.
- **Cause.** A restored head names its own segments as shared ones, and `references_object` did not count those. So the purge took them for orphans, which only the head's own references retained.
- **Fix.** A shared segment of the namespace's own name counts as referenced.
- **Tests.** `purge_of_a_restored_namespace_reports_only_its_replaced_objects`, `tests/faults/restored_namespace_retains_itself.py`.
