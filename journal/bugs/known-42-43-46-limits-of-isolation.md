# What a reader or a writer of the bucket, and a token, can still do

These limits were stated by the designs of encryption and tokens. None is fixed. Those that are not inherent have an expected failure in `cluster/tenant_isolation.rs`.

## known-42: a reader of the bucket can act as a peer

Open. The store is the nodes' only common dependency, so whoever reads it has every secret that they share. No shared secret can fix that without a second channel, and the existing ones do not serve:
TLS keys differ by node, the API key file differs during each reload, and KMS has no key of the cluster.

It is not inherent. Each member could publish a public key in the map, and each pair derive its signing key, so that only a writer could join. That changes the map, the signatures of relayed and joining nodes, and the tokens' key. It was not built.

## known-43: a writer of the bucket can change an encrypted namespace

Putting back an earlier head, or deleting an object, is inherently undetectable: a node that starts has no other state to compare. Names and sizes are inherently readable, since the store serves objects by them.

Changing a page is open. The test flips one bit and recomputes the checksum, and a query returns the changed value. A keyed checksum would stop copies, backups and `verify` without the key.
A tag beside the checksum changes every offset of the object format. Deletion bitmaps and request hashes could move into the sealed part, but a revoked namespace must still be swapped and collected. None of that was built.

## known-46: a token depends on hidden rows, and a key reads restore points

| Limit | Why it stays |
|---|---|
| Latency and `snapshot_version` | [Inherent](../hidden-rows.md#what-still-depends-on-hidden-rows) in one index and one log for all rows. Padding each query to its worst case would break the latency promises. Separate namespaces have neither |
| A token is revoked only with its key | A node verifies it without state. A list of revoked tokens needs a route and a stored object; a short lifetime or a key for each group has the same effect |
| A `read` key reads deleted rows in restore points | It could read those rows until their deletion, and tokens cannot. A purge removes them |
