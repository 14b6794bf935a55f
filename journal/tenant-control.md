# Tokens, usage and cluster-wide limits

## Problem

One omitted filter exposed every row that a key could read. Billed bytes were 0, storage accounting needed a call for each of 40M namespaces,
there was no quota, and a limit of 10 requests a second admitted 35 on three nodes. The rejected options below were not built.

## Tokens

| Question | Rejected | Chosen |
|---|---|---|
| The signing key | The API key's digest: reading the key file would then give access. A public key for each tenant: more to configure, and about 50 µs for each check on each node | `POST /v1/tokens` signs with HMAC-SHA256 from `aws-lc-rs`, under a key derived from the cluster's secret. The tag covers the issuing key's digest, so removing that key revokes its tokens |
| Other routes | Adding the filter to each: recall samples, plans, metadata and restore points all reveal rows in their own ways | A list of five permitted routes in the request layer. A new route is refused by default, and a test walks the OpenAPI document |
| Earlier snapshots | Applying the filter to them | Refused: a row whose access list has changed still matches there |
| BM25 | Only adding the filter: `$dist` then reveals how many hidden rows have a term | The rows also count as deleted, by the mechanism of overlays. Queries without BM25 skip that |
| `performance` | Keeping it: `storage_bytes` shows the length of a hidden posting list | Zeros. Latency remains a side channel |
| Overlays | Hidden rows that shadow: a missing base row would reveal their paths | They do not shadow |

The test compares every answer with that of namespaces which have only the visible rows, scores included.

## Usage

| Option | Cost |
|---|---|
| An object for each slot | 3,300 PUTs a second at an interval of 5 s, and 16,384 GETs for one total |
| Counters for the prefixes of the key file | Sizes as differences drift with each crash, and a new prefix has no history |
| A row for each node, namespace and period | No read before a write, but it grows without bound |
| **A namespace with one row for each namespace** | A query and a write for each report. Durability, scale, backups and arbitrary prefixes already exist |

A size is absolute and carries its head's sequence, so any node may report it, in any order. Counters are increments under an idempotency key. They are floats,
since 1,000 queries a second of 100 GB overflow 64 bits in two days. The owner adjusts its cached totals by each batch, so a quota check scans nothing.

Reports are applied one at a time, each with one commit. From about 25 busy nodes they queue, and the lag grows beyond the interval. Merging the waiting batches would lift that.
It is off by default because the operator must choose a name that no tenant's prefix covers.

A quota's refusal passes through the commit queue. Otherwise the repeat of an applied write would get a 403, which promises that it was not applied.

## Rate limit

A share for each node starves a client with one connection. Shares by reported demand lag behind a shift. Instead one node has the bucket, and the others take
batches that double while they last under 50 ms. In virtual time, 1,000 requests a second against a limit of 100 are admitted within 5% through one, three or four nodes.
While that node does not answer, each other one admits its equal share, and one request a second waits 100 ms.

## The cost of a token

Same set-up as in [Matching lines and Fuzzy](grep-lines-and-fuzzy.md#measurements); BM25 of five words, in ms.

| Visible rows | 50,000 warm | cold | 1M warm | cold |
|---|--:|--:|--:|--:|
| No token | 1.2-2.8 | 250-254 | 2.4-4.9 | 265-270 |
| 99% | 1.7-2.4 | 250-263 | 4.0-6.7 | 269-288 |
| 50% | 2.0-3.3 | 253-255 | 12-19 | 277-290 |
| 1% | 1.8-3.3 | 250-254 | 9.5-15 | 272-292 |

The bitmap of hidden rows is cached, but each query derives the live rows, the field lengths and the document frequencies from it again. Caching the masked segment would remove that.

## What the independent test found

- A token with `["And", []]` read every row. Always-true filters are now refused, as in writes. Full-text operators are refused too, since only a schema tells whether their operand is empty.
- A node that had not read the routing map took its placeholder for format version 3, and answered with a 400. Version checks and tokens now wait for the first map.

## A key for each tenant

See [Encryption](encryption.md).
