# Format version 1 stored rows that 0.1.0 calls corrupt

**Found by:** The independent test of the operator's tools.

**Symptom:** After a rollback, `VectorDist` on a row without the vector was a 500.

**Cause:** Added vector columns and missing vectors were accepted in every format version.

**Fix:** Under version 1, both are a 400, as in 0.1.0. That includes an upsert with one of two vectors.

**Cost:** These features need version 2. Rows that are already stored stay as they are.

**Tests:** `version_1_stores_no_row_without_one_of_its_vectors`.
