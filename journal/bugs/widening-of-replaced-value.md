# Widening refused a write that replaced the inexact value

**Found by:** The independent test of clients and exactness.

**Symptom:** An upsert that replaced the only integer above 2^53 with 2.5 was a 400.

**Cause:** The check of stored values ignored the operations of the write.

**Fix:** It skips the values that an unconditional upsert, patch or delete by id replaces. Skipping every resolved row was rejected: a
patch of another attribute would store the rounded value, and a filter or condition would compare it.

**Cost:** A write with a filter, or with a condition on that row, is still refused.

**Tests:** `widening_ignores_a_value_that_the_same_write_replaces`.
