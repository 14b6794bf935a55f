# A purge succeeded while an old cache file held the rows

**Found by** the independent tests of storage and disks and of the operator's tools.

**Symptom.** The rows stayed in `blocks.data` after a restart with `--disk-cache-size 0`, and after an upgrade, a rollback to 0.1.0 and a second upgrade.

**Cause.** Nothing erased a cache that was not open. The object ids of 0.1.0 lack the hash by which a purge selects blocks, and only a missing `blocks.expiry` revealed them.

**Fix.** A cache that is turned off or cannot be opened is deleted, and a purge fails while that is impossible. Index slots have a new checksum seed, and one invalid slot empties the cache:
the seed alone would keep the records over which an older release has written. For the same reason, a slot is now written before its pages, so that a crash cannot leave them under another object's record.

**Cost.** The upgrade from 0.2.0 empties the disk caches.

**Tests.** `cache_that_is_turned_off_or_cannot_be_opened_loses_its_blocks`, `slot_of_an_earlier_release_empties_the_cache`. The order of slot and pages has no test.
