# Limits of failover and handovers that remain

All were **found by** earlier reviews and measurements. The options below were assessed from the code, and none was built.
The Rust tests without a module are in `membership/known_issues.rs`, and their figures are virtual time.

| Bug | Why it remains | Expected failure |
|---|---|---|
| known-49: writes resume after 10.5 s if one of two nodes is lost | The survivor cannot tell a dead peer from a cut link. Its takeover stays in the map for three leases, so that a majority can refuse it, and an activation follows. Only shorter leases would reach 5 s | `writes_resume_within_5_s_after_the_loss_of_one_of_two_nodes` |
| known-49: 10 to 35 s after a partial link fault | Each observer needs three failed tests of up to 2 s, with comparisons between them. Fewer would evict nodes for a short fault that all share. One client that waits for each write sees 20 s | `writes_resume_within_5_s_if_new_connections_to_the_owner_get_no_response` |
| Under congestion, several silent nodes are evicted late | A late reply is then no sign of a fault, and evicting for it [caused a collapse](../congested-membership.md) | `writes_resume_within_5_s_after_several_nodes_pause_under_congestion` |
| known-62: a slow link to some peers is not avoided | A demotion needs most observers, since either end may be at fault. A relay starts only after 250 ms. An earlier one would also overtake the ordinary link to a distant zone. Packet loss and slow uploads need measurements that heartbeats do not carry | `warm_queries_avoid_a_slow_link_to_one_peer` |
| known-48: reads take seconds on a cold successor | The detection leaves 400 of the 750 ms, and the successor must read the queries' bytes within them. With a spare link it does. Otherwise only a copy from before the failure helps, which standbys and replicas have of the busiest namespaces | `cold_successor_with_a_full_link_answers_within_750_ms`, at 3.2 s |
| known-78: a replica with a slow owner takes up to 525 ms | A head that it reads takes 80 ms, and may be shown only 223 ms later, or strong reads [go backwards](wrong-9-strong-reads-go-backwards.md). That exceeds 300 ms by itself. Reading without the first wait of 150 ms would still miss, and add GETs whenever an owner is busy | `replicas::replica_reads_storage_while_its_owner_answers_checks_slowly` |
| known-79: after a move, warm strong queries read the head | A swap of the earlier owner may still apply, so the new one must either read the head or swap it. [A swap at the first query](../promises-that-fixes-narrowed.md) costs a PUT for each namespace that is read once | `resources::second_query_after_a_restart_sends_no_storage_request` |
| known-54: a request of over 35 s outlasts the shutdown time | A body may take 60 s, and a deploy must fail no request. No node can keep those two promises and exit within 35 s | `long_request_outlasts_shutdown_time.py` |
| known-29: [crossed bucket faults](known-29-crossed-bucket-faults.md) | The map would have to record which buckets each member can write to, and place slots by that | `bucket_faults_block_writes.py --crossed` |
| known-33: [the map's bucket is down](known-33-start-needs-every-bucket.md) | An edit through a mirror could give a slot two owners while some nodes still reach the map. It needs consensus over three or more buckets | `bucket_faults_block_writes.py`, also with `--start` |
| known-32: [a pause within a PUT on MinIO](minio-paused-upload.md) | The lock is the store's, and only the paused node's connection or the store's timeout ends it | `minio_paused_upload_blocks_failover.py` |
| [Retries on links of 5 MB/s](retries-collapse-link-with-deep-queue.md) | The entry node would have to refuse a query for its owner's link, which is a further controller. The bodies would still cross its own link once | `link_overload_meets_targets.py --link-rate=5` |
