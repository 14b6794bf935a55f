# A wrong clock prolongs an `Idempotency-Key`

**Open. Found by** the [review of the relaxed checks](../review-of-relaxed-checks.md).

**Symptom.** A client writes A, B and, 11 minutes later, A again with A's key. The last write gets a 200, and the row keeps B. Each case ran once, on six namespaces, with shifted clocks for the 11 minutes.

| Clocks | The last write |
|---|---|
| All right, also with receipts of 0.4.0; no `Date`; a node leads or lags by 14 minutes; the second of two buckets lags | Applies |
| The store led by 14 minutes at the first write | Discarded |
| The store's `Date` stands still | Discarded |
| The store lagged by 5 minutes for 2 s, shortly before the last write, while another namespace was written | Discarded |
| A node of 0.4.0 led by 14 minutes at the first write | Discarded |

**Cause.** Since [known-3](known-3-wrong-clock-expires-keys-and-restore-points.md), the first bucket's clock overrules the node's, and nothing bounds a receipt that expires over 10 minutes from now.
A step back and its correction look like a forward step, which `ReceiptClock` ignores for 10 minutes. A key lasts longer by the clock's error. A store that checks signatures limits its own error to 15 minutes.

**No rule is right across a restart.** Time that passes while no node runs shows only in wall clocks. A receipt that a clock dated 9 minutes ahead, 11 minutes ago, equals one that a right clock dated 2 minutes ago.
The first write must apply, and the second must not. Release 0.4.0 has the same bug with its owner's clock.

| Option within one process | Verdict, by reasoning; none was built |
|---|---|
| Expire a receipt once this owner has known it for 10 minutes of monotonic time | It ends no key early. It needs that time for each receipt, and a key still lasts up to 10 minutes after a restart |
| Ignore only the net step of the last 10 minutes | A receipt that was dated during a brief lag then expires early, and its write applies twice |
| Keep the node's clock while the store's has stepped away from it | It fixes the brief step. After a lasting one, restarted nodes disagree with the others, unless that also ends after 10 minutes |

**Test.** `tests/faults/wrong_clock_prolongs_idempotency_key.py`, also with `--brief-step`. Both are expected failures.
