# Many joins throttled the routing map

- **Found by** the rehearsal with 300 processes, when a zone of 100 returned.
- **Symptom:** the store got 38,000 reads a second, and answered 50,320 with a 503. Leases expired, and 32 of 3,676 saves failed.
- **Cause:** a joiner asks up to 128 owners for their active namespaces, and each read its proof first. Proofs share the map's throttle partition, and their reads have the lease's retries.
- **Fix:** that list needs no proof. It is only a hint for the asker's cache, and the request is signed with the secret. A join now takes four requests for its proof, with 24 members.
  This replaces the exception for an empty list, and the joiner's allowance for [slow proofs](join-skips-preload.md).
- **Rejected:** proofs in other partitions, which keeps the 13,000 reads and needs two keys during an upgrade.
- **Test:** `joins_take_few_requests_for_proofs`.
