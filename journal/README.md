# Journal

One entry for each design decision, with the options that were tried and their measurements. An entry describes
the code of its time; the [manual](../README.md#documentation) describes today's. [bugs/](bugs/README.md) has the bug reports.
`scripts/index_journal.py` writes this index.

- [Randomized trials of abandoned writes, and the cost of a confirmation](abandoned-write-trials.md)
- [One admission point](admission.md)
- [NEON kernels](arm.md)
- [When a head may replace its copy in the backup](backup-ancestry.md)
- [A backup without a trusted clock](backup-clock.md)
- [Which store a backup belongs to](backup-source.md)
- [Backup, promotion and verification](backup.md)
- [The baseline](baseline.md)
- [Bounded segments](bounded-segments.md)
- [Branches that share segments](branches.md)
- [Leases that survive the loss of the map's bucket](bucket-independence.md)
- [The cost of building a segment](build-cost.md)
- [Build jobs and segment descriptors](build-jobs.md)
- [Bulk ingest](bulk-ingest.md)
- [The disk cache after a power loss](cache-after-power-loss.md)
- [Surviving a cache loss](cache-loss.md)
- [The block cache](cache.md)
- [Cheap saves](cheap-saves.md)
- [The audit of checkpoints](checkpoint-audit.md)
- [Checkpoints](checkpoints.md)
- [Checks of the release](checks-of-the-release.md)
- [Components and health states of the cluster crate](cluster-components.md)
- [Fewer bytes in a cold vector query](cluster-refinement.md)
- [The second revision of the code tokenizer](code-tokenizer.md)
- [Code width and noise shaping](code-width.md)
- [Where the time of large namespaces goes](cold-bursts.md)
- [Cold queries in large and edited namespaces](cold-queries.md)
- [The CPU time of a cache loss](cold-read-cpu.md)
- [Replicas that answer before they are loaded](cold-replicas.md)
- [The heaviest cold queries, and large namespaces](cold-tail.md)
- [The commit log is one swapped object](commit-log.md)
- [Why a large namespace in one bucket recovers slowly](concurrent-loads.md)
- [Confirmation of every route and SDK](confirmation-of-every-route.md)
- [What a congested node may attempt and move](congested-membership.md)
- [Congestion control](congestion-control.md)
- [Verifying copies without reading each one back](copy-verification.md)
- [A window for the reads of copies](copy-window.md)
- [Cosine bounds](cosine-bounds.md)
- [Aggregates, asynchronous copies and pinning](current-sdk.md)
- [Lost commits end only by a decision that names them](decisions-on-losses.md)
- [The rows of a large write stay in its body](deferred-rows.md)
- [Denoised estimates for isotropic queries](denoised-estimates.md)
- [Ending the support for earlier nodes, and upgrading their data](earlier-formats.md)
- [Refusing before the HTTP library](early-refusals.md)
- [Encryption with a key for each tenant](encryption.md)
- [Components of the engine](engine-components.md)
- [Erasure](erasure.md)
- [Exporting one snapshot](export.md)
- [Losing a node at peak load](failover.md)
- [Failures at peak load](failures-at-peak.md)
- [Fairness between namespaces](fairness.md)
- [Figures of development builds](figures-of-development-builds.md)
- [Figures until 0.3.0](figures-until-0.3.0.md)
- [The main job with the routed vector index](figures-with-routing.md)
- [Filtered vector search from the root](filtered-vector-search.md)
- [Filters, orderings and aggregates](filters.md)
- [Measuring the real shape: the fleet corpus, unattended runs and overload](fleet-benchmark.md)
- [Loads beside queries on a limited link](fleet-loads.md)
- [The fleet on real machines, step by step](fleet-machines.md)
- [Full scale with the release's query path](full-scale-release.md)
- [Full scale with the new read path and format](full-scale-version-2.md)
- [Full scale with format version 4](full-scale-version-4.md)
- [Full scale with format version 5](full-scale-version-5.md)
- [What broke at full scale](full-scale.md)
- [Stored bytes after churn](garbage-collection.md)
- [Matching lines and Fuzzy](grep-lines-and-fuzzy.md)
- [Progress and refusals of the group commit](group-commit.md)
- [Guarding the main job's cost in CI](guard-of-the-main-job.md)
- [Handover: a deploy without cold queries](handover.md)
- [Hiding a token's rows](hidden-rows.md)
- [The holder list](holder-list.md)
- [How `import` chooses types](import-types.md)
- [A coordinator merges outputs as they arrive](incremental-merges.md)
- [Types that the first write cannot determine](inferred-types.md)
- [Ingest with the routed vector index](ingest-with-routing.md)
- [What delays a light tenant](isolation.md)
- [Rows and postings in format version 2](keyword-layout.md)
- [Pruning keyword queries in large namespaces](keyword-pruning.md)
- [Keyword search](keyword-search.md)
- [Leases: strong reads without a storage request](lease.md)
- [The life cycle workload of the simulation](lifecycle-simulation.md)
- [Lanes, first bytes and the node's budgets](link-lanes.md)
- [Sending reads at the rate of the link](link-pacing.md)
- [One window for a congested link](link-window.md)
- [Placement by load](load-balancing.md)
- [Load shedding](load-shedding.md)
- [A node judges its peers by its own delay](local-delay.md)
- [Recognizing a retry without wall clocks](logical-time-of-retries.md)
- [The backup continues after the store has lost commits](lost-commits.md)
- [Membership and placement](membership.md)
- [One tree of memory budgets](memory-budgets.md)
- [Bounding a node's memory](memory.md)
- [Rows without a vector, and namespaces without a segment](missing-vectors-and-segments.md)
- [The slowest operators](operators.md)
- [A common state of a base and its overlay](overlay-snapshots.md)
- [Overlays](overlays.md)
- [`import` assembles Parquet rows itself](parquet-record-assembly.md)
- [Past figures](past-figures.md)
- [Who may parse a pattern](pattern-permit.md)
- [Regular expressions, globs and substrings](pattern-search.md)
- [Channels between peers](peer-channels.md)
- [Cold queries beside LanceDB and Infino](peers.md)
- [Pins that follow their namespace](pin-transfer.md)
- [Checking the promises from recorded histories](promise-check.md)
- [Each promise, and the recorded check of it](promises-and-their-checks.md)
- [Four fixes narrowed another promise](promises-that-fixes-narrowed.md)
- [Proxies in front of the nodes](proxies.md)
- [The CPU time of a warm query](query-cpu.md)
- [Three query phases](query-phases.md)
- [The read path: two classes, one loader, one client a bucket](read-path.md)
- [The read planner](read-planner.md)
- [Reads before builds](reads-before-builds.md)
- [Real clients, real files and a first user](real-clients.md)
- [The recall audit](recall-audit.md)
- [Calibrating the probe when a segment is built](recall-calibration.md)
- [Merges and bulk writes on other nodes](remote-builds.md)
- [Replacing a namespace](replacement.md)
- [Read replicas and warm standbys](replicas.md)
- [Replicas, shorter codes and better clusters](replicated-codes.md)
- [Throttling: stripes in one bucket, a remembered limit and a price by bandwidth](request-limit.md)
- [The cost of a request outside its plan](request-overhead.md)
- [The price of a request on a busy node, and a pacer that stays on](request-price.md)
- [Pages of restore points](restore-point-pages.md)
- [Restore points](restore-points.md)
- [When a checkpoint goes](retention-rule.md)
- [Review of the tests that the fixes changed](review-of-changed-tests.md)
- [Review of the relaxed checks](review-of-relaxed-checks.md)
- [Review of the tests that format version 4 changed](review-of-tests-for-format-version-4.md)
- [Review of the tests that format version 5 changed](review-of-tests-for-format-version-5.md)
- [Review of the tests for hangs and deploys](review-of-tests-for-hangs-and-deploys.md)
- [Review of the tests that the speed work changed](review-of-tests-for-speed-work.md)
- [Review of the tests for the release](review-of-tests-for-the-release.md)
- [One query on many nodes](scatter.md)
- [The request scheduler](scheduler.md)
- [TLS, tenant isolation, limits and fuzzing](security.md)
- [Segment layout](segment-layout.md)
- [Reading clusters and rows by their worth](selection-by-value.md)
- [Bounds that the units of a query share](shared-bounds.md)
- [Short codes for the unlikely clusters of a large column](short-codes.md)
- [The simulated store](simulated-store.md)
- [Encryption, pages and repeated polls in the simulation](simulation-workloads.md)
- [Deterministic simulation](simulation.md)
- [Slow nodes](slow-nodes.md)
- [Slow queries of many namespaces](slow-tenants.md)
- [Roots outside the head](small-head.md)
- [Zones, and warm caches after their loss](standbys.md)
- [Connections and credentials of the S3 client](storage-client.md)
- [Storage outages and failing cache disks](storage-outage.md)
- [A store that is congested without a 503](store-congestion.md)
- [Striping large segments](striping.md)
- [The outcome of a swap](swap-outcomes.md)
- [The synthetic corpus](synthetic-corpus.md)
- [A query is admitted once on each node](task-groups.md)
- [Namespaces of 10M and 20M rows](ten-million-rows.md)
- [Tokens, usage and cluster-wide limits](tenant-control.md)
- [Invisible and equivalent characters](text-normalization.md)
- [Membership at 1,000 nodes](thousand-nodes.md)
- [Throttling: when to trade bytes for requests](throttling.md)
- [Token sequences of common words](token-pairs.md)
- [Two rounds instead of three at 50,000 rows](two-rounds.md)
- [One query of many namespaces](union-queries.md)
- [Upgrading a running cluster to format version 2](upgrade.md)
- [Usage by namespace and key](usage-accounting.md)
- [Write filters that are true for no reason](vacuous-write-filters.md)
- [The vector index](vector-index.md)
- [Pages and ties of approximate vector search](vector-pages-and-ties.md)
- [Vector search without a whole scan](vector-routing.md)
- [Verifying a vector search](verified-vector-search.md)
- [Warm queries](warm-queries.md)
- [A cached namespace stays cached](warm-stays-warm.md)
- [The mix with writes on three nodes](warm-throughput.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Parsing requests](wire-parsing.md)
- [The order of abandoned writes](write-ordering.md)
- [Retried writes](write-retries.md)
