# A wrong clock prolonged an `Idempotency-Key`

**Fixed wherever a node can tell. Found by** the [review of the relaxed checks](../review-of-relaxed-checks.md).

**Symptom.** A client writes A, B and, 11 minutes later, A again with A's key. The last write got a 200, and the row kept B.

**Cause.** Since [known-3](known-3-wrong-clock-expires-keys-and-restore-points.md), the store's clock dates and expires a receipt, and nothing else bounded it.
A step back and its correction also looked like a forward step, which `ReceiptClock` ignores for 10 minutes.

**Fix** (`commit/key_expiry.rs`). A key also ends on any of three proofs that its 10 minutes are over. No stored byte changes.

| Proof | Covers |
|---|---|
| Its fingerprint is that old, by the monotonic clocks of its owners | Any error of any wall clock, such as a lead or a `Date` that stands still, for one owner. It is up to 10 s late |
| Both clocks have passed its expiry, and the store's has not shown its date in the last 10 minutes | A backward step, brief or lasting, also after a restart. Each lease read adds to that history |
| Its date is in the future of two clocks that agree, and the nodes' clocks show 10 minutes since its write | A lead that exceeds the elapsed time, also after a restart |

**Cost.** A lock and a comparison for each lease read and each commit, and a few comparisons for each keyed receipt in it.

| Rejected, by reasoning | Why |
|---|---|
| Ignore only the net step of the last 10 minutes | A receipt that was dated during a brief lag expires early, and its write applies twice |
| Let the nodes' clocks decide once the store's has stepped | With a node that leads, that is known-3 again |
| Keep only the lowest time that the store has shown | A lag above the key's age still prolongs it |
| Take a missing fingerprint for an expired one | Not every receipt has one, such as those of the usage ledger |

## What remains, and why no rule can fix it

Time that passes while no owner measures it shows only in wall clocks. These two histories leave the same head, and the same clocks for the process that starts at 12:11:

| | First write | Its node's clock | The store's clock | The second write must |
|---|---|---|---|---|
| The store led by 9 minutes | 12:00 | 12:00 | 12:09 | apply |
| The node lagged by 9 minutes | 12:09 | 12:00 | 12:09 | change nothing, as `--lagging-node` of `expired_idempotency_key_discards_write.py` requires |

Any rule gives both the same answer. The second is kept, since its repeat is within the promised window and would overwrite a newer write. An error instead of the 200 would break that promise too.
The same holds for a store that has lagged since before the process started, and for the receipt of a 0.4.0 node that led.
Such a key ends with the clock's error, and at the latest 10 minutes after the new owner's first commit. Another body gets a 400 meanwhile, so only an equal write is discarded.

**Tests.** `cluster/store_clock.rs`, and `tests/faults/wrong_clock_prolongs_idempotency_key.py`, also with `--brief-step`. Its `--short-lead` is the expected failure.
