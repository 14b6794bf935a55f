# After a promotion, the quota counted a namespace that the backup lacked

**Found by** the independent test of runbooks.

**Symptom.** The usage namespace had reached the backup before a new namespace. Its row stayed for good, so the repeat of the lost write got a 403.

**Cause.** Only a head reports a size, and the sweep visits only stored heads.

**Fix.** Every head of a promoted store has a sequence above the store's floor. The ledger's owner reads the head of each row with a lower one, until none is left.

**Cost.** One GET for each namespace after a promotion, in batches of 256 with a pause of 1 s. By computation 1M namespaces take about two hours, during which such a row still counts.

**Limit.** A row that was [restored into another cluster](wrong-48-usage-freezes.md), which is no promoted store, still keeps its size.

**Test.** `promotion_keeps_usage_of_absent_namespace.py`.
