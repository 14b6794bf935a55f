# Other namespaces' merges held all permits

**Found by** the independent review of the journal, and the independent test of storage and disks: a writer got 429 behind 16 rebuilds, or behind the merges of a hanging bucket.

**Cause.** Each size class had one first-in, first-out queue, and a merge kept its permit through a minute of storage retries.

**Fix.** One more permit is reserved for a small or medium merge that a write waits for. A priority would not do, since the running merges can outlast the write's deadline.
While merges queue, each running one also reads its head every second, and gives up if its bucket is unavailable. The longer it has run, the longer the outage that it outlasts.

**Cost.** The memory of one more merge, up to 88 MiB, and a conditional GET a second for each running merge while others queue.

**Tests.** `merges_of_other_namespaces_do_not_block_a_writer`, `merges_without_storage_release_their_permits`.
