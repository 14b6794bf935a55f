# A hanging, full or emptied cache disk stopped merges and purges

**Found by** the independent test of storage and disks, and the independent review of the journal.

| Disk | Cause | Fix | Test |
|---|---|---|---|
| Hanging | Scratch writes blocked the build threads | They run on a thread of their own, with a timeout of 10 s. Later ones fail at once until it returns | `stalled_directory_fails_until_its_operation_ends` |
| Hanging, in a purge | The local erasure had no deadline | It has that of the other members | The fault test `purge_hangs_with_hanging_cache_disk` |
| Emptied | The scratch directory was created once | It is created with each file | `creates_a_missing_directory` |
| Full | No merge above 512 MiB ran in memory | A rebuild or an erasure writes up to 8 segments of that size, one at a time | `large_rebuild_without_scratch_files_writes_several_segments` |

**Cost.** A thread start for each MiB of scratch data.

**What remains.** Scratch *reads* have no timeout: a merge makes about one for each row, too many to pass to another thread. So a disk that starts to hang
after a merge has written its files blocks that merge. Without a disk, rewrites above 4 GiB fail, since their outputs would use up the object limit.
