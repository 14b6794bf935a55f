# Bursts of compressed bulk writes missed their deadlines

- **Found by** the independent test of overload. 0.2.0 has the same bug.
- **Symptom.** 200 clients each sent 4.4 MB as 1.4 MB of gzip to a node on two cores. Despite retries, 41 ended in a 503, mostly `unknown_outcome`, and 80 on a debug build. Without compression, all succeeded.
- **Cause.** The budget that paces uploads counted compressed bytes, so it admitted three times the work. That waited for decompression, after its deadline had started.
- **Fix.** A received body also queues for the rest of its decompressed size. It does not wait for that, but later uploads do. All 200 succeed on a debug build.
- **Rejected.** A shorter wait for decompression would refuse writes that succeed. An assumed ratio would penalize slow uploads of vectors.
- **What remains.** Bodies that are admitted in the same instant are charged only when they have arrived: on three nodes with four cores, 8 first attempts still got a 503, instead of 57.
  A body of up to 512 KiB is not paced, since that would take the budget of small writes.
  400 such writes got only 429s on two cores. With two nodes and the store on one core, writes get 503s with or without compression.
- **Tests.** `compressed_bulk_writes_are_paced_by_their_decompressed_size`, and the expected failure `compressed_write_burst_reaches_deadline.py`.
