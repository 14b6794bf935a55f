# A burst of compressed writes gets some 503s

- **Found by** the independent test of overload. [An earlier fix](compressed-bulk-writes-miss-deadline.md) charged each body for its decompressed size once it had arrived.
- **Symptom.** Of 300 simultaneous writes on three cores, 6 and 8 got a 503 in two runs of a debug build. Without compression, none did.
- **Causes.** Bodies that were admitted in one instant counted by their compressed size. So did a write's deadline, which was 11.4 s instead of 14.4.
- **Fix.** A large compressed write reserves its size times the compression ratio of the latest one, at first 4, until its real size is charged. That alone left 3, 3 and no 503s in three runs.
  With a deadline by the decompressed size too, five runs had none. The deadline was not measured alone.
- **Cost.** After very compressible bodies, the next uploads of other clients reserve up to 16 times their size while they arrive.
- **Still open.** On saturated nodes, writes can reach their deadline with or without compression.
- **Test.** `compressed_write_burst_reaches_deadline.py`. It stays among the timed scripts, because other scripts share its cores.
