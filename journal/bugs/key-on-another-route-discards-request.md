# A key with the same body on another route discarded a request

- **Found by** a review of the receipts.
- **Symptom.** After a keyed schema update with the body `{}`, a `DELETE` with that key and body got a 200 and deleted nothing. Restores, and metadata updates and writes, can also have equal bodies.
- **Cause.** A receipt identified its request by the body alone.
- **Fix.** From format version 5, its hash includes the route, so the second request is a 400. A receipt without the route still matches, or a repeat across an upgrade would fail.
- **Cost.** None. The record keeps its fields.
- **Remains.** Below format version 5, where 0.4.0 would refuse the repeat of such a receipt.
- **Test.** `key_with_the_same_body_on_another_route_is_refused`.
