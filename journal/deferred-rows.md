# The rows of a large write stay in its body

The two bytes `0,` take over 100 once they are parsed, transposed and bound. So the size of a body says little about its memory, and [one write exceeded the bound](bugs/known-23-large-writes-exceed-memory-bound.md).

## Design

1. A scan of the JSON estimates the decoded size. It skips strings and vectors with `memchr`.
2. Up to 96 MiB, the write is parsed as before, and reserves half of that size if its body is smaller.
3. Above it, the request has only the text of its lists. A first pass checks each row, and keeps one small value for each attribute and form, from which the types are inferred.
4. A second pass binds each row and stages it in a scratch file. What remains of it is its encoded id or that id's offset, and its hashes for the write order.
5. If the scratch disk fails, a third pass builds segments of 48 MiB in memory, one at a time. One commit adds them all.

## Options

| Option | Verdict |
|---|---|
| Parse once into a compact encoding | Vectors of one digit for each element are twice their JSON, which stays for retries: 750 MiB before any build |
| Defer every write | Ordinary bulk writes would be parsed twice for nothing |
| Always build in parts, without scratch files | A body of 250 MB would add six objects, and a tier of merges |
| Separate passes for checking, inference, binding and staging | Built first. 250 MB of one-digit vectors took 37 s of its 40 on a debug build, against 16 s before |
| Two passes | Chosen. The same write takes 25 s |

These single runs on a debug build also compare the two passes with the earlier parser: 8M ids took 10.9 s instead of 13.3, and 250 MB of text 2.0 s instead of 3.1.

## Costs

A deferred write is not built by another node. It holds up to 32 of the 48 MiB of parsed bodies until its segment is uploaded.

Ingest through HTTP, in three alternating runs of release builds: 0.4.0, and this design before ids stayed in the body. One node of four threads shared eight cores with a store without latency and the client, beside other load.
A row has 768 dimensions and 100 words. The times are in seconds, until the last acknowledgement.

| Writes | MB | Wall time, 0.4.0 | Now | CPU time, 0.4.0 | Now | Peak MiB, 0.4.0 | Now |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5,000 of 10 rows, 8 at once | 387 | 12.2 to 13.7 | 12.7 to 15.7 | 24.0 to 24.6 | 23.6 to 25.8 | 382 | 412 |
| 100 of 1,000 rows, 4 at once | 461 | 2.6 to 2.9 | 2.4 to 2.9 | 6.1 to 6.9 | 6.0 to 6.6 | 511 | 536 |
| One of 32,000 rows in base64 | 148 | 1.9 to 2.1 | 2.5 to 2.9 | 4.3 to 4.4 | 5.0 to 5.4 | 579 | 492 |
| One of 16,000 rows in JSON numbers | 124 | 1.8 to 2.2 | 1.9 to 2.1 | 2.5 to 3.1 | 2.9 to 3.1 | 577 | 583 |
| One of 750,000 short rows without vectors | 56 | 2.9 to 3.3 | 3.1 to 3.3 | 5.1 to 5.4 | 4.2 to 4.7 | 633 | 354 |

Only the deferred write in base64 is slower beyond the noise, by 0.5 s. Its profile has the second pass and more page faults, and no single cause. That is kept as the cost of the bound.
An earlier series of 2,000 small writes took 6.1 to 6.6 s of CPU time instead of 5.2 to 6.0, which this one did not repeat.
