# The block cache

## Problem

A warm query reads about 100 ranges, from 2 KB to several MB, in 330 us of CPU. The same cache takes
100 MB prefetches, survives SIGKILL, and must stay bounded over millions of objects.

## Design

- **Pages.** Stored objects are 4 KiB pages, each followed by an XXH3 hash (0.2%). A table of hashes
  at the end of the object would need a second GET for each range.
- **Memory** holds verified blocks of up to 252 KiB in an ordered map per object. A hit takes that
  object's read lock and returns a slice. A hash cache of fixed pages would copy every range that
  spans pages.
- **Eviction** uses a probation queue and a protected queue. Prefetched blocks that no query reads
  leave without displacing the working set. Disk hits first entered the protected queue; see
  `warm-queries.md` for why they no longer do.
- **Disk** is two ring files, pages and index slots: two descriptors, and at most 262,144 index entries.
  Page hashes there cover the object's id and the offset, so the index is only a hint, and nothing
  is synced or locked. A file per block needs unbounded descriptors or an `open` for each read. `foyer`
  reads whole entries and runs its own tasks, outside the injected runtime. Neither was built.
- **Shared reads.** A foreground GET is a task that lives while any waiter does. Prefetch GETs are
  shared only with the queries of a hot segment (`cache-loss.md`): joining one could cost 173 ms plus
  its queue, against 80 ms for a new GET.

## Measurements

`cargo bench -p coldtier-storage --bench cache`, a 100 MB object, the simulated store over loopback,
three alternating runs. Other builds kept the 32-core machine at a load of about 100, and the
disk's files were in the page cache, so only large differences count. The alternatives were one build
with three edited constants; each row depends on only one of them.

| Operation | Chosen | Time | Alternative | Time |
|---|---|---|---|---|
| Memory hit of 5 MiB, mean of 1,000 | the first hit replaces the blocks with their concatenation | 0.46 to 0.89 us | copy on each hit | 135 to 148 us |
| 30 rows from disk | 4 KiB pages | 178 to 208 us | 64 KiB pages | 355 to 467 us |
| 5 MiB from disk | 4 KiB pages | 1.9 to 2.6 ms | 64 KiB pages | 1.2 to 1.4 ms |
| Prefetch | 12 GETs of 8 MiB | 626 to 844 ms | 48 GETs of 2 MiB | 711 to 786 ms |

The first hit now copies only its own pages, because growing blocks fragmented the heap (`memory.md`).

Small pages win because rows, not codes, are what a full memory cache lacks, and because a promoted
row takes a sixteenth of the memory.

A memory hit of a random row takes 69 to 91 ns on one thread, and 95 to 292 ns when four threads read
the same object. The likely cause is the reference count of `Bytes`, which moves a cache line between
cores twice a hit; it was not profiled. Borrowing under one guard for each query would avoid it.

In those runs, a 5 MiB round took 102 to 133 ms during a prefetch and 99 ms without. The store shared
the client's executor there. With an executor of its own, in four more alternating runs:

| Prefetch GET | Prefetch time | A 5 MiB round meanwhile |
|---|---|---|
| **8 MiB** | 500, 553, 631 ms and about 1 s | 99 to 109 ms |
| 4 MiB | 487, 529, 694, 733 ms | 99 to 107 ms |

The two are within the noise, and 8 MiB takes half the GETs. The limit for two waves of eight GETs is
346 ms. The rest is unexplained; a read keeps its permit until it is verified and on disk. Repeat this
on an idle machine before tuning it.

## Bug found by a test

A corrupt record is dropped from the index in memory only. After a restart its slot came back, and
because it contained the record that had replaced it, the replacement was discarded: one extra GET
after every restart. Recovery now replays slots in publication order, and a later record removes any
earlier one that contains it.

## Open

- Probation was tested for scan resistance, but its hit rate was not compared with other policies.
