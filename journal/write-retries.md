# Retried writes

A [request history](bugs/loss-7-retry-applies-twice.md) has since replaced the check of conditions that this entry chose.

## Problem

The Python and TypeScript SDKs retry a write up to four times after a 408, 409, 429, 5xx, timeout or lost connection. Both
generate an idempotency key and never send it (`_idempotency_header` is `None`). So a conditional upsert that committed without
an acknowledgement was retried, found its condition false, and returned 200 with `rows_affected: 0`: the winner of a lock
believed that it had lost. Both SDKs obey `x-should-retry` and send `x-stainless-retry-count`.

## Options

| Option | Result |
|---|---|
| `x-should-retry: false` on every `unknown_outcome` | Plain upserts no longer survive a failover. |
| The same, only for conditional writes | Misses a lost connection, as when the node that the client talks to dies. The forwarder would also have to parse the body. |
| Use a hash of the body as the key of a retry | Wrong: two clients may send the same compare-and-set (`version` 1 to 2). The loser's retry would get the winner's receipt. |
| Refuse every unkeyed retry of a conditional write | Right, but each 429 becomes a final error. |
| **Apply the retry; if a condition was false, answer `unknown_outcome` with `x-should-retry: false`** | Chosen. A retry that changes all its rows is true whatever came before. |

The cost: a retry that follows a 429 and really loses gets an error instead of 0. A key avoids that.

`delete_by_filter` is not treated as a condition. A file save uses it, must survive a failover, and leaves the same rows either way.

A node that cannot reach storage or the owner cannot look for a receipt. So a keyed or retried write never gets `unavailable`,
which promises "not applied", and gets `unknown_outcome` instead.
