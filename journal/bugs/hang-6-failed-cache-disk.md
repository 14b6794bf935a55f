# A hanging, full or emptied cache disk stopped merges and purges

**Found by** the independent test of storage and disks, and the independent review of the journal.

| Disk | Cause | Fix | Test |
|---|---|---|---|
| Hanging | Scratch writes blocked the build threads | They run on a thread of their own, with a timeout of 10 s. Later ones fail at once until it returns | `stalled_directory_fails_until_its_operation_ends` |
| Hanging, in a purge | The local erasure had no deadline | It has that of the other members | The fault test `purge_hangs_with_hanging_cache_disk` |
| Emptied | The scratch directory was created once | It is created with each file | `creates_a_missing_directory` |
| Full | No merge above 512 MiB ran in memory | A rebuild or an erasure writes up to 8 segments of that size, one at a time | `large_rebuild_without_scratch_files_writes_several_segments` |
| Hanging after a merge has written its files | Scratch reads had no timeout, and are too many to pass to another thread | The whole build runs on threads of its own, and is abandoned if a read stalls for 10 s | `stalled_read_fails_its_build_and_later_writes`, `hanging_scratch_read_blocks_merge.py` |
| Full, with an idle namespace above 512 MiB | Its only merge did not fit in memory | The smallest inputs that fit are merged | `namespace_above_the_memory_limit_settles_without_scratch_files` |
| Full, with a rewrite above 4 GiB of segments that each fit in memory | The limit of 8 outputs also held for more than 8 inputs | A rewrite may have as many outputs as input objects | `purge_of_many_segments_succeeds_without_scratch_files` |

**Cost.** A thread start for each MiB of scratch data, and a thread pool for each build with scratch files. An abandoned build keeps its memory until its read returns.

**What remains.** Without a disk, no segment above 512 MiB can be built. So a namespace above about 1 GiB keeps more than two segments, for which
`namespace_above_twice_the_memory_limit_settles_without_scratch_files` is the expected failure. A rewrite above 4 GiB fails if its segments average over 512 MiB, since its outputs
would use up the object limit: `purge_of_a_segment_above_eight_times_the_memory_limit_succeeds_without_scratch_files`. Exempting large objects from that limit was rejected. It would
lift the backpressure on bulk loads with a working disk, and an exemption that only the failed node knew would block writes on the next owner until it had merged everything.
