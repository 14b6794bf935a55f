# Damage in either store stopped a backup until an operator acted

**Found by** the fix of [known-7](known-7-backup-stops-after-lost-commits.md), which left these cases open.

| Case | Fix |
|---|---|
| A live segment is lost or corrupt before its copy | The backup's task has the owner rewrite it, which succeeds if the caches have its rows. That repairs the store too |
| A diverged copy has a damaged segment | The import takes it from the store. If both have damaged it, the restore point keeps its name, so the backup retains those bytes and continues |
| `verify --check-backup --repair` only reported a damaged head | It asks the owner for a checked copy, by `overwrite_backup` with `keep_lost_commits` |

A plain `overwrite_backup` would repair the head too, but discards a `lost_commits` restore point. A verifier that writes the head itself would repeat the owner's rules for markers, links and purges.

**Cost.** While a segment stays unreadable, each retry of its backup, every 16 s, also attempts a merge.

**Tests.** `backup/damaged_segments.rs`, and `commands_undo_deletions_repair_a_namespace_and_promote_the_backup`.

## No fix is possible

Each has acknowledged writes that nothing can read, so a later reported time would be false. The first two have an expected failure in `backup/known_issues.rs`.

- **A corrupt or missing head.** It may have writes that its copy lacks. The namespace takes no further ones, so nothing else is missed. A restore by the node itself would discard them, although the operator may have the head.
- **A lost segment that no cache has.** A copy without it would replace the last complete snapshot by one that fails its queries.
- **A diverged copy whose key is revoked.** Its import needs the plaintext roots. It continues by itself once the key is back.
