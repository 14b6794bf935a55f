# Recall was low for a query with a rare and a common topic

- **Found by** the independent test of answers and clients.
- **Symptom.** On 50,000 synthetic vectors, recall@10 was 0.26 for such queries, and 0.08 in 0.2.0.
- **Cause.** Each row with the rare topic is in the cluster of its common one. The search widened only if the last neighbor's cosine was below [0.45](recall-of-scattered-rows.md), and the query's common topic supplied ten rows above that.
- **Fix.** A search scans all codes of a segment. The threshold is gone. Above 128 MB, which is 1.2M rows of 768 dimensions, it [scans in batches](#above-128-mb).
- **Tests.** The script that showed it, `recall_holds_for_a_rare_and_a_common_topic` with its variants, `scattered_neighbors_are_found_in_a_segment_of_any_size` and `no_round_reads_more_than_one_batch_of_codes`.

## Why no rule stops earlier

Moving ten rows of unread clusters toward the query changes no distance that the search reads, and changes their clusters' scores by less than the error.
So any rule on those distances has a counterexample. These options were rejected by calculation, without a trial:

| Option | Reason |
|---|---|
| The triangle inequality on a cluster's radius | Stored segments have only a variance. On embeddings, the tenth distance plus the radius exceeds the distance of almost every centroid |
| The plane between two centroids | It excludes a cluster only if the tenth cosine is above about 0.8, and rows are not always in their nearest cluster |
| A random sample of the unread clusters, and all of them after a hit | An expected recall of 0.95 needs half of the codes, and each hit adds a round |

## Above 128 MB

**Failed attempt:** scanning the nearest 64 MB, and doubling that while a neighbor is in the farther half. In a scaled test, recall was 0.88 at 256 MB.

A search now completes on the nearest 64 MB and releases them. It then scans the other clusters, 128 MB in each round, and scores the rows that may be nearer than its last neighbor.
A new segment has no replicas and no projection at any size, since neither helps a whole scan.

At 2.2M rows of 768 dimensions on a busy machine, with a release build before and a debug build after:

| | Nearest codes | All codes |
|---|---|---|
| Recall for an isotropic rare topic; for one like the rows | 0.895; 0.97 | 1.0; 0.985 |
| Cold query | 364 to 539 ms, 84 MB | 772 ms, 269 MB |
| Warm median | 27 to 37 ms | 54 ms |
| 16 clients, with a cache of 192 MiB | 9.1 queries a second | 1.2, and 42 of 48 refused |

The fix stays, since a wrong answer ranks above a slow or refused one.

## Projected codes

**Wrong guess:** that scanning all codes suffices. At 150,000 rows, recall was still 0.89 for an isotropic rare topic, and 0.76 for one in the directions of least variance.
A projected code omits those directions, and its standard error assumes that the row is independent of the query there. Unprojected codes passed, since their random rotation bounds the error for any query.

- A new segment of version 3 has no projection up to 128 MB of signs. It has no replicas either, which would be a quarter of a whole scan: 8.6 MB instead of 6.4 at 50,000 rows.
- For a projected segment, the search measures the share of the query that the projection omits. The build allows 7% for the rows. From twice that, one more round scores the
  4,096 rows with the least Cauchy-Schwarz bounds. Without that cap, an isotropic query would read every row. All these classes then reach 0.95.

## Other data

Each of these layouts ran with rare topics of three kinds, on 3 to 12 rows, at three weights in the query, with both metrics, six filters and deletions. No class was below 0.95.

| Rows of each segment | Dimensions | Format version | Distributions |
|---|--:|--:|--:|
| 1,900 and 300 | 768 | 3 | 17 |
| 5,500; 9,000 | 1,600; 1,536 | 3 | 17; 6 |
| 12,000, 6,000, 1,900 and 100 | 64 | 1 | 17 |
| 24,000 | 384 | 2; 3 | 17 |
| 30,000 and 3,000 | 16 | 2 | 17 |
| 50,000 | 3 | 3 | 17 |
| 150,000 | 768 | 2; 3 | 5; 1 |

## Cost

`examples/vector_benchmark` without a filter, before → after. Real embeddings are from `all-MiniLM-L6-v2`.

| Corpus, queries | Recall@10 | GETs | MB | Further rounds |
|---|---|---|---|---|
| 50,000 real rows; prose | 0.993 → 0.997 | 20 → 17 | 2.8 → 3.7 | 8% → 1% |
| Code | 0.996 → 0.998 | 16 → 13 | 2.0 → 3.5 | 3% → 0% |
| A common and a rare topic | 0.988 → 0.996 | 35 → 28 | 5.0 → 4.4 | 21% → 1% |
| Synthetic, 50,000 rows; prose | 0.996 → 0.999 | 21 → 15 | 4.0 → 6.4 | 14% → 0% |
| Code | 0.995 → 0.998 | 14 → 11 | 3.5 → 6.2 | 9% → 0% |
| Synthetic, 1M rows; prose | 0.991 → 0.996 | 103 → 64 | 26 → 102 | 13% → 0% |

The last row was measured with a scan of the nearest 64 MB. Its reads covered the gaps, and so nearly all codes. That is why a scan is whole up to twice that length.
In process, a warm search of 1M rows then took 8 ms instead of 3, on a busy machine. [Performance](../figures-until-0.3.0.md#against-020) has the throughput of a node.

On a node, 110 MB of codes exceeded the 96 MiB of a round, and cold hybrid queries at 1M rows took up to five rounds and 684 ms. One read now counts as at most 64 MiB, so that the keyword's reads share that round.
`one_read_does_not_fill_a_round` tests this. They then took three rounds and at most 395 ms, though in a release build and at a lower load.

Under `valgrind --tool=none`, which hides AVX-512, the benchmark gave the same segment length, recall, GETs and bytes on 12,000 real rows.

Two tests required that a search skips clusters. In `ordered_copy.rs`, a filter may now read the codes of all its matches. In `cold_queries.rs`, a hybrid query has the byte budget of a vector query.
