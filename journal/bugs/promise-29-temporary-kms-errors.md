# A temporary error of KMS failed requests, or passed for a revocation (promise-29)

**Found by** the independent test of outside services, which also had the other three finds here.

| Symptom | Cause | Fix |
|---|---|---|
| One `KMSInvalidStateException` gave 403s | A custom key store reports each failure so | It is a refusal only if its message names a pending state, such as a deletion. Otherwise the key lasts for its lifetime |
| One `ThrottlingException` gave a 503 | No call was repeated | Three attempts within the 3 s of a call |
| A promoted backup needed the lost region's KMS | The stored ARN selects the region | If that region has not decided after 500 ms, a promoted store also asks the replica of a multi-Region key in its own region |
| ARNs of `aws-eusc` and `aws-iso*` were malformed | Three partitions were listed | All eight of botocore's `partitions.json` |
| `BACKUP_AWS_ROLE_ARN` was ignored | The provider read only `AWS_*` | The backup's provider also reads its own variables |

A refusal by the key's own region is final, and a store that was never promoted asks no replica. Replicas are disabled separately, so a tenant of a promoted store must disable each.
A disconnected custom key store, which is also a way to revoke, ends access in time, but with a 503. No real KMS was called, so the message of a pending state is assumed.

**Cost.** An outage gets up to three calls a second for each key in use, instead of one. While the lost region is silent, a cold namespace waits 500 ms more.

**Tests.** `kms_timeout_is_reported_as_revocation.py`, `backup/encrypted_namespaces.rs`, and the unit tests of `kms.rs` and `credentials.rs`.
