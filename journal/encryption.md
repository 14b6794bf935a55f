# Encryption with a key for each tenant

## Problem

`customer-managed` encryption was a 400. Rows reach storage as segment objects, heads, restore points, backups, the disk cache and scratch files, and all had to change together.
The constraints: a namespace without a key keeps its bytes, rotation rewrites no segment, no further storage round, and a revoked key must not stop deletion, collection or the backup.
The rejected options below were not built.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| Pages | An AES-GCM tag instead of the checksum: every offset, stripe and length would depend on the object, and copies, `verify` and backups would need the key to verify a page | AES-256-CTR below the existing checksum. Lengths stay, and `ObjectCopier` did not change. The price: a writer of the bucket can change a segment undetected |
| An object's key | Derived from the namespace's key: rotation would have to keep every old key, and each worker and builder would call the key service | 32 random bytes for each upload, as a prefix of the root. Roots already reach workers, builders, replicas, copies, branches and restore points, so none of those changed |
| An object without its key | Trusting each caller: a missed one would cache ciphertext as rows | One bit of the name marks it, and the cache refuses to read or upload it |
| The disk cache | A random key for each process: a restart would lose the cache | The object's own key and offsets, so the disk has the store's ciphertext |
| Scratch files | Keeping such builds in memory, which bounds the segment | A random key for each file. The builder decides by its schema |
| Which builds encrypt | A build option: a write that was prepared for an absent namespace could commit into an encrypted one | The schema names the key, so the existing comparison of schemas makes such a write stale |
| The head | Failing its read without the key: a revoked namespace would then stop listings, its source's collection, the backup and its own deletion | A *sealed* head is an ordinary one with an empty schema and placeholder roots, plus one AES-256-GCM message. It can be swapped and copied as it is |
| Nonces of heads | Random ones limit a key to 2^32 swaps, and the sequence repeats in branches | HKDF derives a key for each message from 32 random bytes |
| A namespace's key | One for each tenant: fewer calls, but nodes would have to agree on it | One for each namespace, which its branches share. A node unwraps it once, and again every 2.5 minutes while it is used |
| Revocation | A timer for each cached head, which calls the service for idle ones | Each load of a head checks the age of the last answer. `Head::get_contents` then fails for every route |

A sealed head that reached a query or a merge would look like a namespace without attributes. So `get_contents` refuses it, a placeholder panics if it is read, and the encoder panics
if placeholders and real segments are mixed, or if an object's name disagrees with its head. A head for a peer omits the segments that the peer has, so its receiver must decrypt it at once or drop it.

All primitives are those of `aws-lc-rs`, which TLS already uses. KMS takes two JSON calls, signed by `object_store`; the test's mock checks each signature with `botocore`. No real KMS was called.

## Cost

One node with two threads on two cores of a loaded machine, a release build without LTO, and two namespaces with the same 50,000 rows of 768 `f16` dimensions and 80 words (102 MB).
Six alternating runs of 3,000 hybrid queries over four connections. The figure is the node's CPU time, since the machine was shared. All answers of the last run were equal.

| | Plaintext | Encrypted | Median change |
|---|--:|--:|--:|
| From memory, µs a query | 690-740 | 700-740 | none measurable: -4% to +4% by pair |
| From the disk cache with 16 MiB of memory, µs a query | 1,330-1,530 | 1,427-1,610 | +7%; +2% to +11% by pair |
| The load and its merges, s; two runs, plaintext first | 8.6, 9.0 | 9.3, 10.1 | +8% and +12% |

Memory holds plaintext, so a query from there only checks its key's age. A cold query has the same storage rounds, and one call of the key service between the first two.

## What the simulation found

A patch of the simulation, since [replaced by `--encrypted`](simulation-workloads.md), encrypted every namespace, with a key lifetime of 0.5 to 10 s and up to 60% of the service's calls failing. Of 1,200 seeds, 18 failed:

- Two hit the encoder's check for mixed segments. `load_deletions` shares the known head's segments, and so put decrypted ones into a sealed head. The decoder had been changed for that, and this second place was missed.
  Without the check, their roots and keys would have been stored in plaintext. Both places now keep placeholders, and a test has the sequence.
- Sixteen got the injected error after the faults had ended. A node caches an error for a second, which bounds its calls, whereas the simulation expects success at once. That stays.

With the fix, 2,000 seeds had no failure but 24 of the second kind.

An independent test found no plaintext in 7 GB of store, backup, cache and scratch files under 35 faults.
The SDK test looks for a vector in a plaintext namespace as its control. A page checksum split the only copy in 5 of 600 trials; with 30 copies, none of 600 was missed.

## Not built

See also [the attempts at these limits](bugs/known-42-43-46-limits-of-isolation.md).

- Authenticated segments. A writer of the bucket can also replace the routing map or roll a head back, so a tag alone would not exclude one.
- Encrypting an existing namespace, or a copy of one: both rewrite every segment.
- Overwriting plaintext in memory at a revocation; the caches [only drop it](bugs/known-44-revocation.md). A head that is open may also still be compacted.
- Keyed hashes in receipts. A reader of the bucket can test a guess of a whole recent request.
- Merges, purges and the erasure of overdue rows wait while the key is revoked. Deleting the namespace works.
