# An eventual query pinned a purged snapshot again

- **Found by** the independent test of [the fix of a former owner's pins](pin-of-former-owner-outlasts-purge.md).
- **Symptom.** Pin a snapshot, add a node, delete a row, purge, and remove that node. After one eventual `query_snapshot` within 60 s, strong ones returned the row, also 65 s later.
- **Cause.** A query of the current version pins it. The eventual query took the head that the former tenure had cached as current.
- **Fix.** On the owner, a pinned query accepts no head from before the tenure.
- **Cost.** The first such query after a move reads the head, so it fails in an outage of the store.
- **Test.** `eventual_query_does_not_pin_the_head_of_a_former_tenure`.
