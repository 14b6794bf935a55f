# Recognizing a retry without wall clocks

## Problem

The head has a [fingerprint](bugs/loss-7-retry-applies-twice.md) of each write of the last 10 minutes. A call could still apply twice:

- Fingerprints expired by [the median of five wall clocks](bugs/clock-step-expires-receipts.md). Three wrong clocks, or a restart of all nodes with a leading clock, dropped them.
- A stored head has at most 131,072. A gap counted only for [a guess of the call's duration](bugs/retry-with-long-timeout-applies-twice.md), and TypeScript does not state its timeout.
- Only retries were compared. A proxy that answered 504 and delivered the first attempt later undid a newer write, although both SDK calls had succeeded.

## Options for the time

| Option | Result |
|---|---|
| More clocks in the median, or the store's `Date` | Not built. Any vote fails at some number of wrong clocks. |
| A counter in the head, with the process and the monotonic time that last advanced it | Not built. It is sound, but needs format version 4, and so a second path for version 3. |
| Remove a fingerprint only after this tenure has lasted 10 minutes | Not built. It is sound and stateless, but each move doubles the history, and nothing expires while moves are frequent. |
| **Use the dates as the counter** | Chosen. |

Each process dates fingerprints on its monotonic clock. Before a commit, it shifts all dates equally, so that the newest lies between the activation of its tenure and the
present. An earlier owner dated its writes before that activation, so no fingerprint looks older than it is. Their differences survive, so a busy namespace keeps expiring them across short
tenures. Nothing new is stored, and the rule also holds in version 3. The time between an owner's last write and the next activation counts as zero.

A receipt of a commit id lasts until the tenure is 10 s old, so the next owner's clock cannot drop it either.

## Explicit keys keep the wall clock

A key [must expire](bugs/loss-1-expired-idempotency-key.md) while no node runs, or a write with a key derived from its content is acknowledged and discarded. A process that starts with a clock
one day ahead cannot tell that from a day of downtime. So the receipt of a key uses the owner's wall clock, without the forward steps that this process has seen in the last 10 minutes.

**This is narrower than the median was.** After a move to a node whose clock leads by D, a key lasts 10 minutes less D, where a majority of right clocks used to correct that.
A keyed call that also counts its retries, as the SDKs and `coldtier import` do, is not exposed: its fingerprint outlasts the receipt and makes the retry ambiguous.

Keeping the receipt for such a retry was rejected. A key that is reused a day later, just after a deploy, would get the old result if its first attempt had met a 429.
So was an error for every keyed write whose fingerprint is still there, unless the process has started its cluster. It never applies twice, but for 10 minutes after each deploy it
refuses a key that expired long ago. Without a second clock, the new owner cannot tell that from a lead of its own.

## Gaps and late first attempts

An unkeyed retry is ambiguous while any fingerprint of the last 10 minutes is missing. That deleted the guess and three forwarded headers.

By itself this refuses every retry after the failover of a namespace with over 218 writes a second (131,072 in 600 s), where the guess allowed about 1,000. The
[confirmation](../docs/api.md#retries-and-order) removes that cost for current SDKs: no attempt applies before its operation, so the history needs to be complete only since then, plus 60 s for transit.
The head records the last counted attempt that applied without a confirmation, as during an upgrade, and the strict rule holds for 10 minutes after it.

Version 4 keeps the fingerprints that a retry has committed in a second list. A first attempt that matches one is ambiguous, unless its client confirms it.
Marking them inside the first list needs no new field, but its truncation would then make every first attempt ambiguous.

## Cost and limits

- A committed retry takes 8 bytes of head instead of 4.
- A client that counts retries and does not confirm, such as an SDK before 2.2.0, gets `unknown_outcome` if it repeats the body of a retried call within 10 minutes and that would change a row.
  For it, a retry or a first attempt that arrives after 10 minutes is a new call.
- A head from before version 3 has no fingerprints. It counts as a gap if it is a tombstone, or if the wall clock dates its last write within 10 minutes. That replaced a LIST of the tombstone.

## Tests

`retry_is_recognized_whatever_the_clocks_of_successive_owners`, `fingerprint_expires_although_no_tenure_lasts_for_its_window`, `retry_is_ambiguous_while_the_history_is_truncated`,
`confirmed_retry_needs_only_the_history_of_its_operation`, `first_attempt_does_not_apply_after_its_retry`, `retry_is_recognized_while_three_neighboring_clocks_trail`.
