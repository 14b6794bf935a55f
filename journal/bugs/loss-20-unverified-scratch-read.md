# A wrong scratch read became durable

**Found by.** The independent test of storage and disks, after a review of the journal.

**Symptom.** One inverted bit in one read changed a stored row. A lasting one panicked the merge.

**Cause.** The file was verified by a separate read, after its bytes had been used.

**Fix.** Each read verifies the pages of 4 KiB that it touches.

**Cost.** Reads are rounded to pages, and the checksums take 0.2% of the file in memory. The separate pass is gone.

**Tests.** `detects_a_changed_byte_and_a_truncation`.
