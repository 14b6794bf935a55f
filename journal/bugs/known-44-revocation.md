# `read_only` committed but returned a 503 while the key was revoked

**Found by** the design of encryption, which left it open.

**Cause.** The response is the metadata, whose schema is encrypted.

**Fix.** If the metadata of a committed update is unreadable, the response is a 200 with only `snapshot_version`.

**Test.** `read_only_is_acknowledged_while_the_key_is_revoked`.

## The other limits of a revocation

| Limit | Status |
|---|---|
| It takes up to 5 minutes | Inherent: a key service notifies nobody, so a node can only ask. `--encryption-key-lifetime` trades the delay for calls |
| Purges and erasure wait | Inherent: removing a row from a segment needs its plaintext. Deleting the namespace works |
| Memory keeps plaintext | Open, with the expected failure `revocation_removes_plaintext_from_memory` |

Two designs for the last were considered, and neither was built. Evicting at the first refusal misses idle namespaces, for which a node makes no call, and workers, which have only a segment's key.
Expiring each encrypted block after a lifetime covers both, but needs a new state in the block cache, and makes a namespace cold after five idle minutes. Neither overwrites freed memory.

A second look found a third obstacle. The cache's handle of an object keeps its data key, which is copied freely, and the disk keeps the ciphertext.
So whoever reads a node's memory could decrypt the rows after either eviction. A fix needs keys that are never copied and an allocator that overwrites, and was not built.
