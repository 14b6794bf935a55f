# An expired `Idempotency-Key` discarded a write

- **Found by** the independent test of clients and connectors.
- **Symptom.** A client derives keys from content, and writes A, B and, a day later, A again. The last write got a 200 with the first
  version, and the row kept B. A keyed DELETE left a re-created namespace, and the key with another body got a 400 indefinitely.
- **Cause.** `Log::find_receipt` ignored the expiry. Only a swap removed expired receipts, after it had applied its group, and an idle
  namespace has no swap.
- **Fix.** The lookup compares the expiry, and a group removes expired receipts before it is applied. Every keyed route uses that lookup.
- **Cost.** None.
- **Tests.** `key_expires_on_an_idle_namespace`, `deletion_with_an_expired_key_deletes_the_namespace`.
