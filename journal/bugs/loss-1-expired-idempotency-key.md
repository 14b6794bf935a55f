# An expired `Idempotency-Key` discarded a write

- **Found by** the independent test of clients and connectors.
- **Symptom.** A client derives keys from content, and writes A, B and, a day later, A again. The last write got a 200 with the first
  version, and the row kept B. A keyed DELETE left a re-created namespace, and the key with another body got a 400 indefinitely.
- **Cause.** `Log::find_receipt` ignored the expiry. Only a swap removed expired receipts, after it had applied its group, and an idle
  namespace has no swap.
- **Fix.** The lookup compares the expiry, and a group removes expired receipts before it is applied. Every keyed route uses that lookup.
- **Cost.** None.
- **Tests.** `key_expires_on_an_idle_namespace`, `deletion_with_an_expired_key_deletes_the_namespace`.

## The reproduction script since known-3

The script let a day pass by running the first node with its wall clock a day behind. Since [known-3](known-3-wrong-clock-expires-keys-and-restore-points.md), the store's clock dates a receipt,
and only seconds pass by it. So the third write is a repeat within its 10 minutes, and **that script reports BROKEN** (one run). What it required is known-3's bug with a lagging node: the repeat overwrites a newer write.

`tests/faults/expired_idempotency_key_discards_write.py` replaces it. The store's clock lags with the node's, and the requests and the expected row are the same.
Its `--lagging-node` is the earlier set-up with the opposite expectation, and fails on 0.4.0.

**Rejected.** Using the wall clock where it lags the store's by more than the 15 minutes that signatures permit. That special case would only make the earlier script pass, and protects nobody.
