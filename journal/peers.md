# Cold queries beside LanceDB and Infino

## Method

`scripts/compare_peers.py` loads the same synthetic rows into each engine, on the simulated store with the profile `brief` and an unlimited link. Each cell is one run of the same 10 queries, half prose and half code.
The machine had a load average of 50 to 130, which costs Infino most, since it computes most. The peers and coldtier ran one after another, and not alternately.

```sh
coldtier bench generate --namespaces 1 --rows 1000000 --output corpus
scripts/compare_peers.py corpus/bench-uniform1000000-seed0-0 --samples 10 --output docs/results/cold-latency.csv
scripts/plot_cold_latency.py docs/results/cold-latency.csv --output docs/cold-latency.svg
```

LanceDB 0.42.1 has no index below 5,000 rows, `IVF_SQ` at 50,000, and `IVF_RQ` with a refine factor of 4 at 1M. Its probes are the fewest with a recall of 0.95 on 40 other queries: 27 at both sizes.
Infino 0.11.0 has no such option, and no filter by prefix. At 50,000 rows its fetch modes took 2,447 ms (`lazy_foreground_with_background_fill`, which is used), 2,479 (`hybrid_with_prefetch`) and 3,059 (no cache directory).
A peer's time includes opening the table, which a service could keep open for its active tables. Infino spends about 20 rounds even on 100 rows. Its counts include the part of its background fill that ends before the answer.

## Results

Median ms; round trips; MB. [The data file](../docs/results/cold-latency.csv) has all columns.

| Rows | Query | coldtier | LanceDB | Infino |
|---|---|---|---|---|
| 100 | Vector | 89; 1; 0.2 | 345; 4; 0.7 | 1,801; 20; 5.8 |
| 1,000 | Vector | 188; 2; 2.1 | 556; 6; 4.6 | 2,031; 21; 20 |
| 50,000 | Vector | 268; 3; 1.4 | 1,179; 13; 13 | 2,666; 26; 118 |
| 1M | Vector | 383; 4; 18 | 1,638; 16; 139 | See below |
| 1M | Keyword | 271; 3; 4.5 | 1,735; 15; 101 | 3,606; 29; 134 |
| 1M | Filtered | 376; 4; 9.8 | 1,610; 16; 123 | |
| 1M | Hybrid | 391; 4; 22 | 1,683; 17; 213 | 6,195; 47; 1,342 |

The goal of half of the better peer's latency holds at each of these sizes. The recall of the vector queries at 1M rows was 1.00, 0.96 and 0.98, of only 100 neighbors each.

Infino's vector queries at 1M rows had a median of 7,416 ms in 45 rounds, with 1,446 MB. All processes on the machine stalled during them, so that row is not in the data file.
The peers were not run at 10M rows, which exceeded the available memory by extrapolation: Infino's process had 11 GB at 1M.

![Cold latency against the rows of a namespace](../docs/cold-latency.svg)

The file's rows for 10M and 20M are from [`bench run cold`](ten-million-rows.md), on links of 200 MB/s. Those for 20M precede the changes of that entry.
