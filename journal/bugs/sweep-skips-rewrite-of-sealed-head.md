# The sweep never erased a dropped attribute of an idle encrypted namespace

**Found by** the independent test of runbooks.

**Symptom.** After a node had died before the rewrite, the values outlasted the erasure deadline. The vector segments of release 0.4.0 were not rewritten either, while the metrics said that the upgrade had finished.

**Cause.** Since [the sweep leaves heads sealed](promise-30-sweep-unwraps-idle-keys.md), it saw placeholders, which match their empty schema. That fix had missed that such a rewrite can be an erasure.

**Fix.** A head of format version 5 states outside its ciphertext that no segment awaits a rewrite. The sweep decrypts any other encrypted head, and rewrites it if only that statement is missing.
While the key service is unavailable, the slot counts as unchecked.

**Cost.** One byte in each head. After the upgrade, one call and one swap for each idle encrypted namespace. While the cluster writes version 4, each sweep makes that call, as release 0.4.0 did.

**Tests.** `sweep_erases_the_dropped_attribute_of_an_idle_encrypted_namespace`, `sweep_unwraps_the_key_of_an_idle_namespace_of_format_version_4_once`.
