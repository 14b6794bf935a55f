# The recall audit skipped some queries, and clones lost its depth

- **Found by** the independent test of recall.
- **Symptom.** 27,000 overlay queries at a recall of 0.72 caused no audit. A branch or copy of a deepened namespace had the recall from before its audits.
- **Cause.** Only `execute_query` started audits, and `replace_segments` started from a level of 0.
- **The same mistake elsewhere.** Queries of a restore point were never audited, nor was any but the first `ANN` subquery. The audit ignored a token's filter.
  `_debug/recall` ignored the depth unless the namespace had workers. A query of several namespaces did not queue their upgrade.
- **Fix.** Each of these paths starts an audit, and the subqueries take turns. So do the namespaces of one query, since the first would otherwise get every audit.
  Branches, copies and restores from a backup keep the level. The guide now recommends `_debug/recall` with real queries: with stored rows it had shown 0.97 where the recall was 0.56.
- **Limits.** The audit of a held snapshot searches all its rows, including those that an overlay or a token hides. It still reads only the cache, so the recall must not depend on it:
  see [cosine bounds](../cosine-bounds.md).
- **Tests.** The last four of `recall_audit`, and `upgrade::query_of_several_namespaces_starts_the_upgrade_before_the_sweep`. The depth of `_debug/recall` has none.
