# A burst of compressed writes gets some 503s

- **Found by** the independent test of overload. [An earlier fix](compressed-bulk-writes-miss-deadline.md) charged each body for its decompressed size once it had arrived.
- **Symptom.** Of 300 simultaneous writes on three cores, 6 and 8 got a 503 in two runs of a debug build. Without compression, none did.
- **Cause.** Bodies that were admitted in one instant counted by their compressed size.
- **Partly fixed.** A large compressed write reserves its size times the compression ratio of the latest one, at first 4, until its real size is charged. Three runs then had 3, 3 and no 503s.
- **Cost.** After very compressible bodies, the next uploads of other clients reserve up to 16 times their size while they arrive.
- **Test.** `compressed_write_burst_reaches_deadline.py` remains an expected failure.
