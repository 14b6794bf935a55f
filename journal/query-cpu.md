# The CPU time of a warm query

## Problem

The mix with writes, through a random node of three, should take 500 microseconds of CPU time a query, and a vector query 200.
[request-overhead.md](request-overhead.md) and [warm-throughput.md](warm-throughput.md) have the earlier work, on a faster processor.

## Method

The machine was a virtual Xeon (Emerald Rapids, 2.1 GHz) without performance counters, at a load average of 50 to 120. So each gain is from a *pair*: two builds on the same cores at the same time, compared by CPU time.
Profiles are `perf record -g` of builds with frame pointers and without link-time optimization across crates.

`examples/mix_benchmark` runs the plans of the mix on what steady writes leave: 50,000 rows, of which eight segments of 4,500 to 10 rows have replaced a sixth. It prints a digest of all results.
**The digest was the same before and after each change below,** so recall is too.

```sh
coldtier bench generate --namespaces 1 --output corpus
cargo run --release -p coldtier-index --example mix_benchmark -- corpus/*
```
