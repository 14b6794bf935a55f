# A full cache disk repeated the load of a segment

**Found by** the independent test of storage and disks: 30 queries loaded 2.4 GB of one segment of 100 MB.

**Cause.** The loader planned with the disk's capacity, and every miss made it load again what the disk had not stored.

**Fix.** For 60 s after a failed write, the loader plans as it does without a disk.

**Test.** `failing_writes_do_not_repeat_the_load_of_an_object`.
