# A footprint was stale after a schema change

- **Found by** a review of the order of writes.
- **Symptom.** A slow upsert had a string for an attribute that another write then declared as a `datetime`. The upsert committed after a newer deletion by that value.
- **Cause.** `check_order` ran before the group bound the write to the new schema, and so compared the hash of a string with that of a datetime.
- **Fix.** The group checks the new footprint too, and the write probes its client if it now overlaps a later one.
- **Test.** `write_that_is_bound_again_does_not_undo_a_newer_deletion`.
