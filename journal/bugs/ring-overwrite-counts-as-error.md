# Overwrites in the disk cache counted as disk errors

**Found by** the independent test of storage and disks: a healthy disk had 335 errors, which fires an alert.

**Cause.** Reads take no lock, so the ring or an erasure can replace a record during its read. The invalid checksum was counted.

**Fix.** A failed read counts only if its record is still in the index.

**Test.** `record_that_is_overwritten_during_its_read_is_no_error`.
