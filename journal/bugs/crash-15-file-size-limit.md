# A file size limit killed the node

**Found by** the independent test of storage and disks.

**Symptom.** With `RLIMIT_FSIZE` below `--disk-cache-size`, the node died at the first cache write beyond the limit.

**Cause.** The default action of SIGXFSZ ends the process.

**Fix.** Every command ignores the signal, so the write fails with `EFBIG` and takes the path of a full disk. That covers
scratch files, the log and exports too.

**Test.** `node_works_at_its_file_size_limit`.
