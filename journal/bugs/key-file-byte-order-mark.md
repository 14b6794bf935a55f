# A revocation in a key file with a byte-order mark had no effect

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** After an editor saved the key file with a byte-order mark, the node logged a warning and kept the removed key.

**Cause.** The JSON parser refuses the mark, and a failed reload keeps the previous keys.

**Fix.** The reader skips the mark, as those of request bodies and schema files do.

**Test.** `key_file_with_a_byte_order_mark_revokes_a_key`.
