# `verify --repair` restored a namespace that was intact by then (loss-29)

**Found by** the independent test of the operator's tools.

**Symptom.** A namespace was repaired during the scan, and took writes. The command then replaced it by the backup's snapshot.

**Cause.** The restore was unconditional.

**Fix.** The request has `damaged_keys`. The owner reads the head and those objects itself. It commits only if the head is damaged, lacks commits of its copy, or
still uses an object that it found damaged. Otherwise the answer is a 412, and the command counts the namespace as intact. A node of 0.4.0 refuses the field.

**Test.** `repair_replaces_only_a_namespace_that_is_still_damaged`.
