# A copy was acknowledged without a check

**Found by.** The independent test of storage and disks, and those of branches and of suspected losses.

**Symptom.** After an aborted CopyObject, or from a damaged source, a copy got a 200 and its queries a 500.

**Cause.** Nothing read the destination.

**Fix.** CopyObject needs its result document, and the node verifies every page of the destination. If one is invalid, the bytes pass
through the node, which repairs the copy or names the damaged source.

**Cost.** A copy downloads each segment once.

**Tests.** `copy_of_a_damaged_source_is_an_error_that_names_it`, `copy_that_the_store_only_acknowledged_passes_through_the_node`.
