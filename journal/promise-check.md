# Checking the promises from recorded histories

## Problem

The benchmark's checker compares sampled answers with the oracle, but it avoids the two cases that faults are about. It never sends
concurrent writes to one id, because writes of one group commit share a version and their order is invisible. And it stops comparing
after the first write with an unknown outcome. In the second long run below it could compare 43 answers.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Search for an order, as a linearizability checker does | Exponential in the open writes. An unknown write stays open forever, and a run has about 10,000. | Not built |
| Add the position in the group to the response | An API change for a test, and unknown writes have no response | Not built |
| A unique marker row for each write | Shows which writes applied, but not their order | Not enough |
| A marker row, and a `patch_by_filter` that links the previous marker to it | One more row and one patch for each write | Chosen |

The linked list comes from the system under test, but the checker does not trust it. It is a proposed order, which must explain every
acknowledgement, every real-time relation and every row of every answer, the read-back included. The only remaining freedom is how many
unknown writes a version contains. The shortest prefix that explains all answers of the version is always a safe choice, so the check is
one pass: 182,194 operations took 46 CPU seconds, and 7 s on 8 cores.

The price is that every recorded write has a patch. Writes without one run beside them in the corpus traffic, under the weaker checker.
The tests falsify a correct record in over 20 ways and expect the matching verdict for each.

## Runs

A local rehearsal (3 nodes, 20 faults, 42,545 operations) found nothing. The other runs used seven virtual machines: five nodes of 4 cores,
the store (`brief`) and the client. The round trip between them is about 3 ms. The client is never partitioned.

Faults follow each other after about 1 s: pauses of a node or the store, kills, power loss of one node, all nodes or the store, restarts
with empty disks, one-way and two-way partitions between nodes and from the store, 20% packet loss with delay, and replaced machines.

| Run | Faults | Checked operations | Unknown writes (applied) | Violations |
|---|---|---|---|---|
| 1: development build | 87 | 1,379,019 | 7,309 (869) | 16 `NoReplay` |
| 2: the fix below; the same faults and 31 more | 118 | 1,417,334 | 9,744 (903) | 0 |
| 3: release build with handover, replicas and outage detection; the faults of run 2 | 118 | 1,426,135 | 8,556 (697) | 0 |
| 4: release build of `a6f72c7`; the faults of run 2, repeated independently | 118 | 1,422,389 | 9,467 (865) | 0 |
| 5: release build of `f239bf7`, with replicas of the corpus | 2 | 1,230,072 | 221 (39) | 0 |
| 6: release build of `b2afb86`; new random faults of every kind | 129 | 2,038,897 | 5,610 (665) | 0 |
| 7: `b2afb86` with eager replicas | 40 | 569,974 | 1,969 (209) | 0 |
| 8: `b2afb86` with the changes of `5795014` and `e5e4908` (jemalloc) | 47 | 1,194,343 | 2,865 (242) | 0 |
| 9: release build of `4eabab1`; new random faults of every kind | 108 | 1,444,570 | 6,876 (826) | 0 |

Run 5 was meant to repeat run 4, but its traffic ended before the random faults were injected, so it has only the single kill and the single pause.
It sent 2,200 queries/s to two namespaces of 50,000 rows. Five replicas started and answered about 825,000 queries; 849,793 versions and 8,463 writes
of the corpus were right.
A local run with random faults and 3,000 queries/s gave no verdict: the benchmark process exited with "Too many open files" before its read-back.

Run 6 lasted 680 s. The store lost power 12 times and all nodes together once, and two machines were replaced. No node panicked or exited by itself.
Its first fault destroyed a machine. None of 143,884 queries through the others failed, but the slowest, a corpus query, took 1,611 ms; it was not traced.
Run 7 started 1,688 replicas, on all 64 recorded namespaces.
Run 8 was meant to have 100 faults, but an invalid fault schedule left 180 s without any. Its destroyed machine failed no query, and the slowest took 871 ms.
Run 9 lasted 490 s. The store lost power 11 times and all nodes together 3 times, and one machine was replaced. No node panicked or exited by itself.

## Finding: an abandoned write overwrote a newer one

The five examples that the checker printed had one shape. A client timed out after 1 s and closed its connection. A newer write was sent 30 to
570 ms later through another node and acknowledged. Then the abandoned write was applied over it.

The design refuses a write that has outlived its client's connection. On the owner, however, that connection is the forwarder's. The forwarder
did close it, but a close is a FIN behind the data. With a one-way partition or packet loss, the owner gets the request and sees an open
connection until TCP has retransmitted the FIN. The fault is too short for an eviction, so no other guard applies. This cause is inferred from the
faults at those times and from the fix; there was no packet capture. Loopback never delays a FIN, and the simulation
treats a write as concurrent until every node can see the close, so neither could show it.

| Fix | Verdict |
|---|---|
| Reset the connection instead of closing it | Discards unsent data, but the reset can be lost after the data has arrived |
| A shorter deadline | The owner cannot tell how long a request was in transit |
| The forwarder sends a recent reading of the owner's clock, and the owner refuses a write that a later arrival has overtaken | No extra message, but a bulk write to a busy namespace would always be overtaken |
| The owner asks the forwarder before each swap | Chosen |

The owner asks after it has formed the group and read the base head. Every write that can precede the forwarded one has arrived by then, so
it was sent before the forwarder saw the client still waiting. A reply that is delayed does not weaken this. Without a reply in 500 ms the
write is refused, and a live forwarder sends it again. The cost is one peer round trip for each swap that has forwarded writes, beside a
PUT of 80 ms; it was not measured separately. A paused forwarder can delay one group by 500 ms. A test in virtual time delays a forwarded
request by 2 s; it fails when the confirmation is ignored.

A draining forwarder cannot be asked, because it closes its port before its last responses. At first its writes went unconfirmed.

| Fix for a draining forwarder | Verdict |
|---|---|
| Keep the port open until the last response | Under steady traffic there is no last response |
| Refuse new writes before the port closes | Failed requests in every deploy |
| Periodic notices that the client waits | A delayed notice proves nothing |
| Numbered announcements, each sent after the reply to the last | Chosen |

Two consecutive numbers that arrive after the base head was read prove that the client waited after that read. The owner holds an
announcement until it needs one, so the cost is again one peer round trip.

One gap remains: the link from the client to its node can delay a FIN in the same way, which no server can detect.

## Finding: the slowest queries follow a node's return

Five nodes, 335 queries/s on 8 namespaces of 50,000 rows, and 3,000 recorded events/s. One node is killed for 10 s, and another paused for 10 s.
Each row is a single run. No query through a live node failed.

| Build | Kill: slowest query, writes resume | Pause: slowest query, writes resume |
|---|---|---|
| Development build | 971 ms, 3.72 s | 2,793 ms, 3.83 s |
| Release build, with preloading before a join and `--storage-bandwidth 240MB` | 626 ms, 3.75 s | 1,395 ms, 4.28 s |
| Release build of `a6f72c7` | 845 ms, 3.74 s | 1,176 ms, 3.97 s |

During the pause itself, the slowest recorded query took about 1,040 ms, which is the 750 ms until the forwarder gives up plus a cold query.
The miss of 1.5 s came after the node resumed: it rejoined at once, got its slots back, and had to read everything that was written or
compacted meanwhile. Queries of two or three round trips took over 2 s on it. So the figures include the 5 s after the return. The second
row changes three things at once, and does not show the gain of each. In the third row an evicted node also preloads before it rejoins.
Single runs on different machines do not show what that gains, or why the slowest query of the kill rose by 219 ms. That run had no violation
in 182,313 operations. The table excludes queries through the faulted node: just after the pause, 380 recorded ones took over 500 ms, and the slowest 1,265 ms.

## Finding: pausing a busy replica misses 1.5 s

Run 5 had 6.6 times the corpus rate of the table above, and its busiest node used 80% of its cores. The kill cost at most 331 ms. The paused node was a replica of both namespaces,
and the slowest query through the others took 3,175 ms. The slow-query log again points to the return: 4.4 s after it resumed, that node finished a
cold query of two round trips in 2,870 ms. The run also had 12,277 answers of 429 (a namespace's queries waited over 500 ms for a core), none of them
through a live node within the measured windows. The report has no time series, so their time and cause are not established. The next finding repeats this load.
A local rehearsal on a shared machine, before the fix for loading replicas below, also missed with 1,585 ms.

## Finding: the memory governor amplified an overload

Each run has the load of run 5 for 110 s, on a new store. The busiest owner is killed for 10 s. Then, 20 s after its restart, a node that was a busy replica
before the kill is paused for 10 s; in some runs it had become the owner meanwhile. The windows now end 9 s after the return. No run had a violation in its
335,000 or more operations, and writes resumed after 3.7 to 4.3 s.

| Run | Kill: failed queries, slowest | Pause: failed queries, slowest | 429s for a backlog, whole run | Peak resident memory |
|---|---|---|--:|--:|
| A: `07823f4`, a rehearsal on other machines | 0, 1,085 ms | 0, 904 ms | 3,376 | not sampled |
| B: `b2afb86` | 5,279 | 2,774 | 25,615 | 1,199 MiB |
| C: `b2afb86` | 0, 1,744 ms | 331 | 911 | 1,046 MiB |
| D: `b2afb86` | 0, 1,668 ms | 31 | 12,657 | 1,695 MiB |
| E: `b2afb86` with `--memory-cache-size 4GiB` | 0, 546 ms | 0, 922 ms | 0 | 1,834 MiB |
| F: `b2afb86`, and a backlog adds a replica | 0, 1,630 ms | 0, 874 ms | 0 | 832 MiB |
| G: the same with jemalloc | 0, 892 ms | 0, 954 ms | 0 | 831 MiB |

The 429s need no fault. Those of A came 13 to 30 s after the pause had ended, and B and D had thousands before the kill. The first guess was that the
replica set grows too slowly. Sampling every node's metrics each second showed a second cause. In B, one node owned both namespaces:

| Seconds of traffic | Resident MB | Block cache, MB | Unfinished merges | Storage MB/s | Executed queries/s |
|--:|--:|--:|--:|--:|--:|
| 3 | 663 | 265 | 1 | 18 | 2,705 |
| 6 | 850 | 323 | 3 | 24 | 2,194 |
| 12 | 942 | 63 | 3 | 72 | 825 |
| 18 | 1,098 | 63 | 4 | 162 | 676 |

The governor keeps the process within the cache size plus 512 MiB by shrinking the cache. A busy owner held about 800 MB outside the cache, so the cache fell to
its minimum, below one namespace. Queries then read the disk and the store, cost more, and queued in memory. The bound of 1,024 MiB was exceeded anyway.
In C the owner's cache stayed at the minimum for the last 50 s, while it read about 170 MB/s from disk.

E tested this cause: no cache was cut and no query got a 429. With jemalloc, G kept its default caches. E, F and G are single runs whose two namespaces had different owners, so only C is comparable.
In B and D they began on one node. Before its first fault, F still had queries of 4 s while its replicas loaded.

## Finding: an overloaded owner does not recover its writes

Two more runs of that load used `4eabab1` with default caches. Neither had a violation in its 339,000 operations, and recorded writes resumed after 3.9 to 4.0 s.

| Run | Kill: failed queries, slowest | Pause: failed queries, slowest | 429s for a backlog, whole run | Peak resident memory |
|---|---|---|--:|--:|
| H: the owner of the busier namespace is killed | 0, 413 ms | 0, 885 ms | 0 | 830 MiB |
| I: the owner of the other namespace is killed | 420, p99 of 4,564 ms | 0, 1,038 ms | 921 | 836 MiB |

The killed node was the one with the most CPU use over 4 s. In I, unintentionally, that was the owner of the less busy namespace. By its slow-query log,
the other owner then served both namespaces: the case of B and D, which E to H lack. It averaged at most 2.5 of its 4 cores after the kill, and its cache stayed above 230 MB,
so this is not the collapse of the cache described above. About 10 s before any fault, corpus queries had already taken up to 3.6 s.

The writes of I did not recover. From second 60, which is 12 s after the restart and 8 s before the pause, until the end at second 110, about 70 of 110 corpus writes
failed each second. That owner refused 2,393 with "the write was not committed before its deadline", while it used about 1.7 cores. Near the end, the median write took over 15 s.
In H, writes failed only during the faults. The cause is not established, and no profile was taken. To repeat the case, put both namespaces on one owner under this load.

During the stall, that node's compaction fell from about 14 MB/s to under 1 MB/s, and for most of it no merge was waiting. So the writes probably did not wait for
compaction. One untested suspect is the commit queue: if it serves the oldest writes first, each may expire after its preparation has been paid for.

## Finding: the record does not reach the replicas

The busiest recorded namespace gets about 5% of the events, far too few for a replica. A high `--rate` starts replicas only for the corpus,
whose checker verifies every version but compares rows only until the first unknown write. So an error in a head update could pass both.
[eager-replicas.patch](../experiments/eager-replicas.patch) lowers the threshold. With it, a local run of five nodes and 63 faults started
2,017 replicas on all 64 recorded namespaces, and had no violation in 471,934 operations. The simulation covers the same code: it catches
a head update that omits deletions at seed 10, and the two weakened replica checks at seeds 10 and 31.

## Finding: a loading replica waited twice for a paused owner

This came from reading the code. A replica that is not loaded sends its clients' queries to a listed server, and after a failure to the owner.
If that server was the owner, the query waited 750 ms for it twice. A test in virtual time took 1,598 ms. The second attempt now skips that node.

## Figures of release 0.1.0

These are runs 9, 6 and 7, and then H and I. Each recorded 3,000 events/s; the first three also had 335 corpus queries/s.
Their mean recall, on 64 dimensions, was 0.997, 0.996 and 0.997. H and I had 2,200 queries/s and 110 writes/s.

| Run | One node, for 10 s | Failed queries through the others | Slowest query | Recorded writes resume after |
|---|---|---|---|---|
| H | The owner of the busier namespace is killed | 0 of 83,472 | 413 ms | 3.91 s |
| H | Its replica and interim successor is paused | 0 of 80,962 | 885 ms | 4.04 s |
| I | The owner of the other namespace is killed | **420 of 83,371** | **over 4,500 ms** | 3.88 s |
| I | The busiest replica is paused | 0 of 80,147 | 1,038 ms | 3.90 s |
| | Target | 0 | 1,500 ms | 5 s |

## Two test changes, reviewed

- The conformance suite resent a swap after an unknown outcome, because MinIO closes a connection after a 412. That could hide a second
  winner whose response was lost, and it tolerated dropped connections on every backend. Now each swap has its own connection and is sent once.
- The query reference accepted a relative error of 1e-10 instead of equality at 11 digits, which is 2 to 20 times wider. Now the
  11 digits must be equal again, after an allowance of 1e-14 for a score on a rounding boundary.

A second, independent review found both at least as strict as the tests that they replaced. The race now fails on any outcome but one
commit and seven rejections; it also reads the object back, which no earlier version did, so a loser that overwrites the winner fails it.
The score comparison accepts what the original did, plus scores within 1e-14 of a rounding boundary. Row order is still compared exactly,
and so are the scores of two layouts.

## Test changes with congestion control and staged replicas, reviewed

No check of the simulation or of the history checker changed. These tests did:

| Test | Change | Verdict |
|---|---|---|
| `disk_cache_survives_sigkill_and_its_damage_costs_only_requests` | The store refuses the segment, and the scan is repeated until it succeeds | Stricter, since prefetch cannot supply the segment. It also ignored every error; now it accepts only that refusal. It no longer requires the first scan to use the disk. |
| `first_queries_are_correct_and_within_their_storage_budget` | The limit on GETs rises by the node's own count of split reads | Weaker: a node that splits reads without congestion passes |
| `cold_workload_counts_one_read_for_a_small_edited_namespace` | A mean of under 1.5 GETs instead of exactly 1 | Weaker: the excess is not compared with the hedges |
| `repeated_hit_across_blocks_does_not_copy` | 1.5 MiB of cache for 1 MiB instead of 1.01 | Weaker; blocks are no longer coalesced |
| Three counts of GETs for hot objects and prefetch | 20 to 24, 12 to 20 and 7 to 13 | Still exact; the product sends more GETs |
| Handover and replica tests | A query before the handover; 40 rounds of load instead of 16 | The same assertions; the set-up follows the new policies |

The weaker tests were then restored:

| Test | Now | Change of the product |
|---|---|---|
| `disk_cache_survives_sigkill_and_its_damage_costs_only_requests` | The first scan must succeed while the store refuses the segment | A read that bypassed a slow disk returns to it if the store fails |
| `first_queries_are_correct_and_within_their_storage_budget` | The original limit on GETs | A shortage of CPU no longer splits reads |
| `cold_workload_counts_one_read_for_a_small_edited_namespace` | Exactly 1 GET for each query. It allows 2 only if the client measured over 140 ms, the earliest time of a hedge; the original failed on such a hedge | None |
| `repeated_hit_across_blocks_does_not_copy` | The original 1.01 MiB | A copy includes the rest of an end block, up to a quarter of its length |
| Three counts of GETs | 12, 12 and 7; originally 20, 12 and 7 | Chunks of 16 MiB, and objects become hot sooner |

An independent review confirmed this table. One allowance remains: the second GET is attributed to a hedge by the latency, not by the hedge count.

## Test changes up to `b2afb86`, reviewed

No check of the simulation or of the history checker is weaker. These assertions changed:

| Test | Change | Verdict |
|---|---|---|
| The failover window of `node-loss` | 9 s after the return instead of 5 | Stricter |
| `entry_node_does_not_repeat_a_query_that_waits_for_a_congested_bucket` | A transfer of 15 s must succeed; it expected a 429 | Stricter on the result. It no longer reaches the forwarder's timeout, now 55 s. |
| `dropped_weight_is_bounded` | 65 to 74 clusters instead of 60 to 74, from given weights instead of the model's | Equal |
| `few_near_matches_do_not_displace_the_far_ones` | Deleted with its model; `recall_holds_when_isolated_clusters_are_dropped` measures recall in that case | Equal |
| The query reference | `last_as_prefix` applies to the last word | Equal; it follows a fix of the semantics |
| `piped_upload_fills_both_tiers_despite_a_lost_completion` | A pipe instead of a file | Equal |
| The format fixture, and invalid dates | More cases | Stricter |

A review of the changes to membership, routing, uploads, compaction and BM25 from `24c5207` to `b2afb86` found nothing that loses data or gives a wrong or stale answer.
Page checksums no longer include the object's length, but every GET now compares that length. The SIMD string escaping equaled `serde_json` on 60,320 inputs
that adjoined unreadable pages.

## Conditional writes, schema changes, clones and deletions

The write log cannot order these. A deletion removes it, a clone replaces it, and a lost compare-and-set must change nothing.

| Option | Verdict |
|---|---|
| Read the log back before each deletion | Not built: it excludes the races with a deletion, which are the point |
| One sequential client for each namespace | Not built: no compare-and-set is ever contended |
| Search a namespace's whole history for an order | Not built: unknown writes accumulate during an outage |
| Search short rounds of two clients. After a failed write, the round ends with an acknowledged one, which excludes a late commit | Chosen |

A round has at most 4 calls of 3 attempts, and its reads leave one possible state, so rounds are independent. The search tries the orders
with the fewest unknown outcomes first. Two details follow the API and not a plain register. A clone is two steps, since it reads its source
before it commits. And reads come only at the end of a round, since a write with an unknown outcome may be seen by one query and not by the next.

These runs used one shared machine, development builds and nodes of 2 threads:

| Nodes | Faults | Checked operations | Clones, deletions, conditional writes | Violations |
|---|--:|--:|---|--:|
| 3 of release 0.1.0, a release build | 32 | 16,976 | 257, 453, 880 | **5**, in 4 of 8 groups |
| 3, shortly before `94b9b85` | 13 | 17,933 | 184, 314, 576 | 0 |
| The same, 16 groups | 84 | 44,659 | 819, 1,359, 2,459 | 0 |
| 5 of `43cb921`, overloaded | 87 | 693,219 | 113, 214, 411 | 0 |
| 4, upgraded from 0.1.0 to `4423109` | 43 | 35,427 | 360, 649, 1,129 | 0 |
| 3 of `4423109`, 24 groups, 32 MiB of memory cache | 53 | 67,290 | 993, 1,753, 3,268 | 0 |

The first row shows that the check finds real faults. One SDK retry reported a winning compare-and-set as lost, and three keyed writes got
`unavailable` after an attempt that had applied. Both faults were known and are fixed. A run with `--upgrade-from` can still meet them on the old nodes.

**The overloaded run failed its other criterion:** 33% of the corpus writes succeeded after the faults, and 100% before. It sent 4,000 events/s, about 5% of
its queries already got a 429 in the first 10 s, and the machine's load average rose from 57 to 195 on 32 cores. Acknowledged recorded writes ended at
about 130 a second, against about 170 early on. So this run cannot tell a shortage of CPU from a failure to recover, and it was not repeated at that rate.
Checking its record of 1.96M lines took 125 CPU seconds, 43 s on 8 threads and 0.9 GiB.

## Code changes since release 0.1.0, reviewed

Reading the commit path, branches, collection, pins, erasure, the routing map, eviction and the version gate found nothing that loses an acknowledged write or gives a wrong row.

| Finding | Outcome |
|---|---|
| A head update dropped the deletion times of known segments. A replica that became the owner then restarted their erasure deadline | Fixed |
| A pin on a branch renewed its garbage after 5/4 of the grace period, so the source's collector could delete it and fail an export | Fixed |
| In format version 1, the erasure deadline counts from the last write | Documented |
| A purge of a branch neither counts the shared objects that others retain nor erases their cached blocks | Documented: also purge the source |
| Wrong guess: added and dropped vector columns are not gated by version, so 0.1.0 might misread them | After a rollback, it returned the same ids as the new build, also after a patch |

## Test changes from release 0.1.0 to `2346149`, reviewed

| Test | Change | Verdict |
|---|---|---|
| Postings, round trips and the query reference | Built only format version 2 | Weaker; restored to both versions |
| `token_sequence_adds_one_round` | A rarer sequence. The original one takes 3 rounds instead of 2 | Exact again; the product takes more rounds |
| `first_queries_are_correct_and_within_their_storage_budget` | At 20,000 rows, 22 GETs (hybrid 28) instead of 16 (24), and 5 MB instead of 10 | Weaker on requests, stricter on bytes |
| `many_segments_share_their_candidates` | Under half of separate searches, instead of under 100 rows | Weaker |
| `slow_reads_are_hedged_within_a_budget` | 42 hedges instead of 20 | Weaker |
| `record_in_use_survives_passes_of_the_ring` | Deleted | No equal replacement |
| `queries_of_a_hot_object_share_large_reads` | Its successor allowed 171 GETs and 100 ms, and then 600 GETs and 180 ms | Weaker |
| `limit_serves_answered_queries_and_every_lease`, new | Lost its bound of 1 s on a refusal | Weaker |
| `overload_keeps_goodput_refuses_promptly_and_spares_a_light_tenant`, new | A third of the refusals are immediate, instead of the last within 101 ms | Weaker on the slowest; the bound of 1 s remains |
| `filters_on_ordering_attributes_read_few_codes_in_one_round`, new | One share of 1.5 instead of 1.2 | Weaker |
| `patterns_read_few_rows_of_a_large_segment`, new | A page for a pattern without a literal may read 20% of the segment instead of 3% | Weaker; the product now requests the scan at once |
| Tests of split reads, first-query priority, prefetch and the copy size limit | Deleted or replaced with their mechanisms | Accepted |
| `reads_continue_and_writes_resume_when_the_owner_is_killed_or_paused` | 550 ms instead of 1,500 | Stricter |

## Commit `ab141a9` on seven machines

1,707,064 operations under 109 faults in 7 minutes gave one `NoReplay` violation. A write was sent 0.2 s after its node had been cut off from
every machine, the client included. The client gave up after 1 s, and the partition ended after 4. The write applied behind one that was sent 6.3 s
after it, which is when TCP repeats a segment for the fifth time. So the request probably arrived then, ahead of the connection's FIN; no packet
capture confirms that. `docs/guarantees.md` excludes this case, since no node can know that such a client has left. The checker cannot tell it from a real replay,
so a fault schedule must leave the client's links alone.

A rolling upgrade from `2fae0cf` to this commit, on one machine with random faults, had no violation in 55,129 operations.

Commit `437f0e3`, with the later failover and overload changes, had no violation in 1,106,405 operations under 106 faults, and its writes recovered fully.
That schedule left the client's links alone and replaced no machine.

## The change of schedule, reviewed

**Verdict: the checker was wrong, and changing the schedule was the wrong remedy.** The promise assumes that the client's close has reached its node.
The checker assumed that it arrives at once. The new schedule hid no fault of the product in that case, but it gave up all coverage of a node that is cut off from
everything, which is the most common partition. The cause of the one violation remains inferred.

| Option | Verdict |
|---|---|
| Fix the product | A request whose close is still in transit looks like one whose client waits. Only a round trip to the client could tell, and the SDKs answer none |
| Exempt writes that overlap a partition | The recorder does not know the faults of an external schedule, and it would exempt far more than necessary |
| Exempt writes to a node that misses health checks | Also exempts paused nodes, which are the main case of the rule |
| **Observe the close** | Chosen |

After a timeout, the recorder finds the request's socket in the kernel's table. If its FIN is unacknowledged after 50 to 100 ms and the retransmission timer runs, the attempt ends when
the socket leaves that state. Otherwise it ends at the timeout, as before. A paused node's kernel acknowledges the FIN or closes its window, so no record without packet
loss on the client's link is judged more leniently. The 16 violations of run 1 had their loss between two nodes, and would still be reported. Retries do not wait for the close,
so the traffic is the same; only a round of the second part waits before its final reads. A test drops a socket's packets with a filter, and two falsified records differ by 1 µs around the bound.
A local run with kills, pauses and store faults abandoned 415 writes and calls, and none of their closes counted as delayed.

## The weaker tests, reviewed again

A reviewer who wrote none of these changes judged each row that the table of changes up to `2346149` calls weaker.

| Test | Verdict | Now |
|---|---|---|
| `limit_serves_answered_queries_and_every_lease` | Not acceptable: a fault test's bound was loosened to fit the product, which refused queries after up to 5 s | The product refuses only in the first second, and the original bound is back |
| `first_queries_are_correct_and_within_their_storage_budget` | Was not acceptable, since it moved a target | Already restored: 16 GETs (24), with 2 MB |
| `record_in_use_survives_passes_of_the_ring` | Accepted | `object_in_use_survives_passes_of_the_ring` has the same counts. It does not restart, because uses are not stored |
| `overload_keeps_goodput_refuses_promptly_and_spares_a_light_tenant` | Accepted | The 101 ms apply again, to arrivals at a standing queue. Every refusal meets the target of 1 s |
| `token_sequence_adds_one_round` | Changing its input hid a regression of one round for a ranked query with a common sequence | That query is asserted again, at its 3 rounds. The regression remains, as the price of not verifying every candidate |
| `queries_of_a_popular_object_share_their_requests` | Accepted as the test of a new mechanism, not as an equal | It permits a round of 180 ms at 1,400 or more queries a second on one cold object, which is slower than a cold query. `busy_node_loads_a_large_object_while_its_queries_take_one_round_trip` keeps 100 ms at the original rate |
| `many_segments_share_their_candidates` | Accepted: the bound counted blocks, which became smaller | It has an absolute bound again, of 120, beside the ratio |
| `slow_reads_are_hedged_within_a_budget` | Accepted: it checks that the budget holds, and the budget changed from 16 initial and at most 64 tokens to 40 | 40 and the refill |
| `filters_on_ordering_attributes_read_few_codes_in_one_round` | Accepted: only the case that reads all clusters changed, by their 40% of replicas | |
| `patterns_read_few_rows_of_a_large_segment` | Accepted: a measured trade of bytes for two rounds, and the test bounds both | |

Later changes, up to `38cc622`, weaken no assertion. The test of overdue merges left with its mechanism. The tests of throttling saturate a partition instead of sending one 503, and one
now also requires that a single 503 changes nothing. Two replica tests expect other exact counts, after a change of the policy. The rewritten `code` tokenizer gave the same results as its
predecessor for 3,000 queries on 4,000 random strings of several scripts.
A rolling upgrade of four local nodes from `2fae0cf` to about `69b06b2`, with random faults, had no violation in 67,059 operations.
The test changes up to `20805da` weaken nothing either. The overload benchmark's second measurement of the capacity changes neither its load nor its headline.
It follows the overloads, so a failure to recover would lower it and raise the share that is based on it. Only the first one may judge the target.

## Commit `05b7116` on seven machines

A reviewer who wrote none of the code ran this once: five nodes of 3 cores with default options, the store (`brief`) and the client. The store's objects and the
caches were on the disks that lose unsynced writes. [Guarantees](../docs/guarantees.md) has the command. 91 faults were drawn at random, lasted 1 to 4.5 s and
were about 1 s apart. One machine was absent for 37 s. The last 14 faults had a fixed schedule with overlaps, and ended with a power loss of all nodes and the store together.

| Fault | Count |
|---|--:|
| Partition between nodes (one-way) | 14 (8) |
| Partition of nodes from the store (one-way) | 13 (8) |
| Partition of nodes from the client (one-way) | 14 (13) |
| Partition of a node from every machine | 10 |
| Pause of a node; of the store | 14; 9 |
| Power loss of nodes; of the store | 8; 14 |
| SIGKILL and an empty disk; SIGTERM; a replaced machine | 6; 3; 1 |

**Of 1,406,058 checked operations under these 106 faults, ten violated `NoReplay`,** which an [exemption](#close-tracking-reviewed) hid at the time. The operations are 917,423 strong and 400,852 eventual answers, 54,335 acknowledged and 9,554 refused writes,
4,392 writes with an unknown outcome (577 applied), and 19,502 calls in rounds. Failed queries are not counted. Recall was 0.997. The corpus's 150,682 versions and 6,636 writes were right,
and all of its writes succeeded after the faults. No process panicked or exited by itself. The run gives no failover times, because each window contains further faults.

| Promise of the brief | Verdicts | Not shown by this run |
|---|---|---|
| Acknowledged writes are durable and ordered | `Durability`, `WriteOrder`, `Refusal`, `Idempotency`, `NoReplay`, `Linearizability` | |
| Strong and eventual reads, with their version | `StrongRead`, `EventualRead`, `MinSnapshotVersion` | Different clock rates |
| Exact results, and recall of 0.9 | `ExactSnapshot`, `Recall` | Large or striped segments, widened types, pins, erasure |
| Refusals without storage | `StorageOutage` | An outage of over 6 s, and so the end of eventual reads after 60 s |
| No durable state on nodes | Every verdict, after empty disks and power loss | The latency bounds |

No promise changed since `9f956fd`, but three mechanisms behind them did. Writes that share a merge's swap fall under the verdicts on writes. Replaying a large edit of the routing map needs
more than five nodes, so the run does not cover it. An owner now confirms the head of a read that it forwards to a replica, and the run started only 6 replicas.
So five local nodes of `73906ed`, which has the same code, ran with eager replicas: 2,480 started, on every namespace, and 284,236 operations under 48 faults had no violation.

## Close tracking, reviewed

**Verdict: accepted. It is as strict as before while the client's link is intact, but not wherever the promise applies.** Without `close_acknowledged`, every interval of both parts equals the previous one.
With it, the checker exempts too much in three cases:

- The promise starts when the FIN arrives, and the checker waits for its acknowledgement. If only packets from the node to the client are lost, a real replay passes until the link recovers.
- The recorded time is up to a poll interval, 100 ms, late. A slow acknowledgement also counts as loss: 2 of the run's 259 delayed closes had no partition of their link and no power loss.
- A socket is identified by its two ports, so connections to different nodes on one port can be confused. The run gave each node its own port; a key with the remote address would fix it.

To see what the exemption decided, the same record was checked with `close_acknowledged` removed. **The previous rule reports 10 violations:** 9 of `NoReplay`, and one round in which an abandoned
deletion of rows emptied a newer branch. It skips that group's later rounds, which have two delayed closes, both in two-way partitions. Each violation was compared with the fault schedule:

| Cases | The client's link at the timeout | The newer write was sent |
|--:|---|---|
| 7, with the round | Cut from the client to the node | During that partition |
| 1 | Cut both ways since before the request | During that partition |
| 2 | Cut both ways, as at the request | 1.3 and 3.6 s after the partition, while the FIN was unacknowledged on an intact link: TCP's backoff |

So in all ten the close had not reached the node, which `docs/guarantees.md` excludes. This follows from the times; there was no packet capture. The four partitions from a node to the client
delayed 24 closes, and none of them needed the exemption. The excluded case is therefore not rare: it affected 10 of the 259 attempts whose close was delayed.
A run that cuts the client's links should repeat this comparison.

## Test changes from `20805da` to `05b7116`, reviewed

| Test | Change | Verdict |
|---|---|---|
| `coordinator_keeps_its_slots_while_the_successors_read_the_map` | A mean under 26 ms over 32 seeds, instead of under 40 ms for one | Accepted: a gap is the difference of two random latencies. The mean is 8 ms and the maximum, now unbounded, 41. It fails with `ADOPTION_DELAY_MAX` at 0 |
| `read_that_the_owner_forwards_needs_a_check_only_after_a_write` | Waits 750 ms for the load to decay | Equal: the same exact counts. It fails if the replica ignores the owner's sequence |
| `saturate_partition`, a helper | Two concurrent reads share the 24 503s | Equal: no assertion changed |
| Five tests of the map, hedging and initialization | New or extended | Stricter |

`24c2d97` divided the partitions of `throttled` among the store's shards. **It is not more lenient than the profile:** with S shards, a partition admits 5,500 × 16 / (S × ⌈16 / S⌉) reads a second
at 300 nodes, which is at most 5,500, and the total stays 88,000 up to rounding. Writes scale alike. Unless S divides 16, there are more than 16 partitions, each with a lower limit, which is stricter for one busy prefix.
As before, keys without a hash, such as the routing map, have partitions of their own. It is more lenient than the previous code, which gave one prefix only 1 / S of the limit,
so throttled figures with several shards are not comparable across that commit.
