# Hundreds of nodes on few cores did not recover

- **Found by** the rehearsal with 1,000 processes. It repeated with 231 on six cores, also after [collapse-4](collapse-4-failure-detection-saturates-core.md) was fixed.
- **Symptom.** After a third of the nodes had returned, every save failed until the end of the run.
- **Cause.** Slow reads, link checks, searches for a coordinator and edits of the map all added work without a limit. Each scrape of the metrics also checked 16,384 leases.
- **Fix.** [One budget, and limits on the moves of slots](../congested-membership.md).
- **Cost.** Under congestion, several silent nodes are evicted 8 s later, and a takeover starts 8 s later.
- **Tests.** `shared_machines.rs` of the server. 1,000 processes were not run again.
