# One bucket's outage blocked creations and deletions in the others

**Found by.** The independent tests of storage and of the life cycle.

**Symptom.** With one of two buckets down, first writes to the other got a 503. After the fixes for [missing heads](loss-22-missing-head.md) and
[listed deletions](wrong-23-deleted-namespace-listed.md), so did deletions and queries of absent names.

**Cause.** A marker's shard selected its bucket, independently of the head.

**Fix.** From format version 3, a marker whose shard is in a *foreign* bucket is stored under a prefix that names the head's bucket. A store with one bucket has no such marker.
Earlier markers stay where they are, since a listing could miss one that moves. A request waits 1 s for a foreign bucket, and then continues:

- Before a foreign marker is confirmed, the head's bucket gets a head record. Only a name with that record needs the foreign bucket to explain an absent head.
- A deletion that cannot remove a foreign marker stores a pending one in the head's bucket, which makes listings read the tombstone. It is deleted last.

Below version 3, a creation still needs the foreign bucket, because 0.2.0 lists only that. With a marker elsewhere, ready 0.2.0 members would omit the name,
and their deletion would leave it listed, so a 503 would become wrong answers. The expected failure is `outage_of_another_bucket_blocks_no_creation_in_format_version_2`. Rejected: the same 16 shards in every bucket, which makes a listing 1,024 requests with 64 buckets.

**Cost.** With several buckets, a listing asks 16 to 30 more prefixes, or one for each bucket above 16. An absent name takes a second LIST, and a deletion a second DELETE. In a hanging
bucket's outage, a creation takes 1 s longer, and a deletion 2 s.

**Tests.** `outage_of_another_bucket_blocks_no_creation_deletion_or_query`, `namespace_with_a_marker_in_a_failing_bucket_is_deleted_and_unlisted`,
`missing_head_is_detected_while_another_bucket_is_down`.
