# The rows of a large write stay in its body

The two bytes `0,` take over 100 once they are parsed, transposed and bound. So the size of a body says little about its memory, and [one write exceeded the bound](bugs/known-23-large-writes-exceed-memory-bound.md).

## Design

1. A scan of the JSON estimates the decoded size. It skips strings and vectors with `memchr`.
2. Up to 96 MiB, the write is parsed as before, and reserves half of that size if its body is smaller.
3. Above it, the request has only the text of its lists. A first pass checks each row, and keeps one small value for each attribute and form, from which the types are inferred.
4. A second pass binds each row and stages it in a scratch file. What remains of it is its encoded id, and its hashes for the write order.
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
