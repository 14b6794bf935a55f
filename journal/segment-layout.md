# Segment layout

## Problem

A storage round trip is 80 ms, and a cold query on 50,000 rows may take three: the head, the indexes, the rows. So the
root in the head must locate any term's postings without another lookup, yet stay near 100 KB, because every commit
rewrites the head. The same format must serve a 10-row tail and 10 million rows, read a cached row in a microsecond
or two, store at most 1.15 times the vectors and text, and build at well over 5,000 rows a second per core.

All figures come from `experiments/segment-layout` on 49,875 chunks of the Django source (768 dimensions, 512 bytes of
text per row, `code` tokenizer, three filterable attributes). The machine was a shared 32-core AMD EPYC with a load
average of 30 to 75, so **sizes are exact and times are noisy**. Reads were timed on inline data, without the block
cache. Options marked *calculated* were not built.

## Result

| Rows | Root | Stored / (vectors + text) | Build | Peak memory of the build |
|---|---|---|---|---|
| 10, f16 | 257 B | 1.29 | 0.8 ms | under 1 MiB |
| 100, f16 | 7 KB | 1.17 | 7 ms | 3 MiB |
| 100, f32 | 7 KB | 1.10 (392 KB) | 7 ms | 3 MiB |
| 1,000, f16 | 8 KB | 1.08 | 47 ms | 8 MiB |
| 49,875, f16, one thread | 87 KB | 1.035 | 2.5, 2.5, 3.0 s | 135 MiB |
| 49,875, f32, one thread | 96 KB | 1.020 | 3.1 s | not measured |
| 250,000, f16, all threads | 389 KB | 1.025 | 4.7 s | 267 MiB |
| 1,000,000, f16, all threads | 42 KB | 1.019 | 16.4 s | 330 MiB |

The small samples are evenly spaced over the corpus, which is the worst case for the dictionary: 100 consecutive
chunks are 0.99. **At 100 unrelated f16 rows and below, the 1.15 target can be missed**, because nearly every term
occurs once and costs about 14 bytes. Dropping the score bounds from short lists would save 2 of those. The two large
segments repeat the corpus, so their vocabulary is too small. Ten million rows have not been built.

Without the vector index, the one-thread build took 0.9 s, so clustering and quantization are about two thirds of it.

| Cached read at 49,875 rows, three runs | ns |
|---|---|
| id, path and text of a random row | 1,421, 1,761, 2,124 |
| location of a random row's vector | 436, 623, 763 |
| lookup of a query term | 751, 787, 1,325 |
| one posting, decoded and validated | 0.87, 0.96, 1.70 |
| opening the segment | 22,000 to 30,000 |

## Finding a row

Format version 2 changes this choice and the postings: see [keyword-layout.md](keyword-layout.md).

| Option | Cost | Verdict |
|---|---|---|
| An offset per row in the data, read in round 2 | one more range in every query, and every plan must remember it | the first plan; *calculated* |
| An offset per row in the root | about 60 KB more in every commit | *calculated* |
| Vectors in a fixed-stride section | rerank and attributes become separate ranges, doubling the GETs of round 3 | *calculated* |
| **An offset per block in the root, row offsets in the block** | 11 KB of root; 30 KB read per row | chosen |

Over-reading 30 KB takes 0.3 ms beside an 80 ms round trip, and any row becomes reachable one round earlier than
required. It is worse for the disk cache, which reads 15 rows to return one. Above 250,000 rows the block offsets
move to the data (0.25 bytes per row); a query either requests them early or reads only the entries that it needs.

## Finding a term

Postings are inline in the term blocks. A separate postings file, as in Lucene and Tantivy, costs a round for the
dictionary and another for the postings.

The first plan for large segments was a two-level index, at one more round. It is unnecessary: with a block size of
`sqrt(16 x dictionary size)`, the index and the over-read both grow with the square root. A 1 GB dictionary would have
8,000 blocks of 128 KB and about 100 KB of index (*calculated*). Binary search over restart points keeps the lookup
cheap in a large block: 1.2 µs at a million rows.

| Row block target | Term block factor | Root | Read for 10 rows | Term blocks per query |
|---|---|---|---|---|
| 16 KiB | 4 | 103 KB | 149 KB | 202 KB |
| **32 KiB** | **16** | **87 KB** | **300 KB** | **284 KB** |
| 64 KiB | 64 | 78 KB | 601 KB | 484 KB |

The centroids are about 65 KB of each root. All three settings meet the cold budget. The first is the one to try if
queries from the disk cache turn out to be limited by bytes.

Each field has its own dictionary rather than a prefix in a shared one. A term's rank is then the dictionary code of
the field's column, so ids, ordering, grouping and range filters need no second dictionary, and the id field is just a
scalar field. Long common prefixes would make the separators as large as the dictionary; a block therefore grows to
128 times its separator.

## Postings

Full blocks use SIMD bit packing from the `bitpacking` crate; the remainder, which is all of most lists, uses varints.
Skip entries hold the maximum frequency and minimum length instead of a score, so the bounds stay valid when the
statistics of the live rows change.

Storing each row's length in its postings would remove the column lookup from scoring, but adds about 9 bits per
posting, over half of the keyword index (*calculated*). The column has 1.1 bytes per row and can be read in part.

The first cursor had one position for both decoding and skip-table lookahead. Looking ahead and then seeking to an
earlier target, as MAXSCORE does, would have rescanned the skip table from its start. It now keeps two.

Cluster order was expected to shrink postings, since similar rows share terms. It did not: 87.9 bytes per row against
87.1 in file order, which already has that locality.

## Text compression

Each chunk is compressed by itself, so that reading a row decompresses nothing else. Times are from two runs.

| Codec | Bytes per row (512 raw) | Decompress, ns | Compress, ns | Per segment |
|---|---|---|---|---|
| LZ4 | 333 | 349, 549 | 1,813, 2,693 | nothing |
| **FSST** | **292** | **492, 695** | **2,583, 3,409** | **2.3 KB table, 2 to 3 ms to train** |
| zstd 3 | 263 | 2,056, 2,708 | 6,076, 8,511 | nothing |
| LZ4 with a dictionary | 262 | 646, 825 | 10,435, 13,223 | 32 KB, 63 to 100 ms to train |
| zstd 3 with a dictionary | 193 | 1,128, 1,277 | 3,633, 4,778 | 32 KB, 63 to 100 ms to train |

zstd with a dictionary would save 5% of the stored bytes, but it doubles the decompression time, adds a third to the
root, needs C code, and trains too slowly for the commit of a small segment. FSST also compresses short strings such
as paths. The timings above use the library's decoder; the product has its own bounds-checked one, because the
library's panics on invalid codes.

## Building

Rows come first in the data, although queries read them last: one pass in cluster order can then write the rows and
invert them, and all indexes still end up adjacent. Batches of 8 MiB become sorted runs that are merged per field.
Batch boundaries depend only on the input, so the output is the same on any number of threads. Staged rows and runs
spill above 32 MiB each and are read back with `pread`; a memory map would count toward resident memory. What remains
in memory is about 40 bytes per row (*calculated*), plus eight batches and the state of clustering.

## Smaller findings

- Locating rows in two passes, first the offsets and then the reference-counted slices, lets cache misses overlap.
  Alternating runs gave 634, 514 and 473 ns before and 406, 387 and 460 ns after. An earlier comparison on the same
  loaded machine showed no clear difference (711, 639, 710 against 459, 646, 710), so the gain is not certain.
- Sparse column reads first switched to the whole column at one value per 16 KiB. A test showed that three rows of a
  million then read the whole row index. The threshold is now 1 KiB; the storage layer merges near ranges anyway.
- A speculative request tests only the first and last byte of its range. Testing the whole range could make the cache
  assemble megabytes for every warm query.
