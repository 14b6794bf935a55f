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
| Memory keeps plaintext | The caches drop it, as described below |

## Plaintext in memory

Evicting at the first refusal misses idle namespaces, for which a node makes no call, and workers, which have only a segment's key. Expiring each encrypted block after a lifetime covers both,
but makes a namespace cold after five idle minutes. So a task does both, twice in a lifetime: it evicts the head and the objects of a namespace whose key was refused, and drops from memory
the heads and blocks that have had no use for 12 lifetimes. Those blocks stay in the disk cache, as ciphertext.

**Cost.** After an idle hour, an encrypted namespace reads its head again, and its blocks from the disk, or without one from the store.

**Tests.** `revocation_removes_plaintext_from_memory`, `plaintext_leaves_the_memory_after_an_idle_hour_without_a_call`.

**Open.** This does not stop whoever reads a node's memory. Freed memory is not overwritten, a replica or a pin keeps its head, and the cache's handle of an object keeps its data key.
That needs keys that are never copied, and an allocator that overwrites each freed block, for plaintext namespaces too. `revocation_leaves_plaintext_in_memory.py` is the expected failure.
