# Four workloads exceed the memory bound

**Open.** The manual listed them as exceptions, and none had a test. `tests/faults/memory_bound_has_exceptions.py` measures each on a debug build.

| Workload | Peak, MiB | Bound | Cause |
|---|--:|--:|---|
| A write of 250 MB | 859 | 768 | The body stays for retries, beside its parsed rows |
| A write of 7.5 million short strings | 827 | 768 | Each parsed value takes 32 bytes and an allocation |
| 12,000 unfinished uploads, with a cache of 64 MiB | 729 | 576 | Only the descriptor limit bounds the connections' buffers |
| A rebuild of 480 MB of text with a full scratch disk | 902 | 768 | It runs in memory |

The first two need a streaming parser, and the last a build that spills to the bucket. Lower limits would refuse requests that work today.
A fifth exception, loading many namespaces with a cache of 64 MiB, reached 394 MiB and is now a regression test.
