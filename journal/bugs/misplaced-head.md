# The head of another namespace was valid

**Found by.** A review of the fix for [misplaced pages](wrong-20-misplaced-page.md). A test confirmed it.

**Symptom.** After another namespace's head was stored under its key, a namespace answered with that one's inline rows.

**Cause.** Nothing in a head named its namespace.

**Fix.** From format version 3, a head has the hash of its name. Another one is a 500 that names the key, and a deletion replaces it. An earlier head gets
the hash with its next swap, and has no field that could show the fault before.

**Cost.** 8 bytes in each head.

**Test.** `head_of_another_namespace_is_an_error_until_a_deletion`.
