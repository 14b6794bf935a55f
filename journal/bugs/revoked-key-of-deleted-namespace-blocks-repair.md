# The revoked key of a deleted namespace blocked the repair of its successor

**Found by** the independent test of runbooks.

**Symptom.** A namespace was deleted under a revoked key, and created again under another. The repair of its head was a 403 until the restore point of the deletion had expired.

**Cause.** A repair [must keep that restore point](repair-drops-deletion-point-of-revoked-key.md), and decrypted it to copy it.

**Fix.** If the copy has rows, the repair imports such a point sealed, like lost commits. The repair of a tombstone still needs the key.

**Tests.** `repair_of_a_recreated_namespace_keeps_the_deletion_whose_key_is_revoked`, `revoked_key_of_deleted_namespace_blocks_repair.py`.
