# A repair under a disabled key dropped the restore point of a deletion

**Found by** the independent test of the fixes of lost data.

**Cause.** The fix of loss-30 skipped every snapshot whose key was refused. That of a deletion also holds the last key, so earlier snapshots became readable.

**Fix.** Such a repair is a 403 until the key works. A snapshot under a key that its tenant has replaced and revoked is still skipped, or a retired key would block repairs for a day.

**Test.** `repair_of_a_deletion_needs_its_last_key`.
