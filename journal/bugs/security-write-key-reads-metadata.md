# A key with only `write` read the metadata

**Found by** the independent test of queries, as a lead.

**Symptom.** `PATCH` of the metadata with `{}` returned the schema, sizes and times, although `GET` was a 403. A change of the schema likewise returned all attributes.

**Cause.** Both routes answered like their `GET`, whatever the key's permissions.

**Fix.** Without `read`, the first returns only `snapshot_version`, and the second only the attributes of its request. A 403 was rejected, since such a key may make these changes.

**Test.** `key_without_read_permission_gets_only_what_it_has_written`.
