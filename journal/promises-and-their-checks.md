# Each promise, and the recorded check of it

## Problem

The recorder in `tests/history` predates scattered queries, remote builds, restore points and backups. Its SDK calls went straight to the nodes, and its store
was never throttled or congested. A reviewer who wrote none of the product listed what the brief and the manual promise, and added the missing checks.

## The promises

*History* is `run_history.py`, and *queries* is `run_query_history.py`. New checks are bold.

| Promise | Source | Check under faults |
|---|---|---|
| An acknowledged write is durable, also after the loss of every node and disk | Brief | History: `Linearizability`, with `kill_all`, `power_loss` and a killed store |
| Writes are atomic, and have one order that agrees with real time and their versions | Brief; guarantees | History: `WriteOrder`, `Linearizability`. Each read sums all copies of a row. **`bulk` does so for upserts and merges that other nodes build** |
| Conditions and filter writes are evaluated in the commit, and report true counts | API | History: `Linearizability` |
| A 4xx or `unavailable` is never applied | Guarantees | History: `Linearizability` |
| A call with a key, a retry count or polls applies at most once | Guarantees | History: `Idempotency`, `Linearizability`. **The SDK also runs behind nginx and HAProxy, with their defaults and as shipped** |
| An abandoned write never overwrites a newer one | Guarantees | History: `NoReplay`, **also behind the proxies** |
| A deleted namespace stays deleted, and versions never repeat | Guarantees | History: `lifecycle` and `new` namespaces, listings |
| A strong query includes every acknowledged or shown write, on any node | Brief | Both: `StrongRead`, also on replicas, **workers** and in unions |
| An eventual query lags by at most 60 s, and `min_snapshot_version` holds | Brief | History: `EventualRead`, `MinSnapshotVersion` |
| Every response states its version | Brief | Both fail without it |
| Keywords, filters, aggregates and distances are exact | Brief | History: `ExactSnapshot`. Queries: brute force, **with `--scatter`** |
| Unions and overlays equal one namespace with all visible rows; a token hides the other rows | API | Queries: brute force, **also over scattered namespaces**. History: each namespace's version and rows |
| A copy or branch is one current snapshot, and outlives its source | Guarantees | History: `Branch`. Queries: asynchronous copies |
| A pin keeps its snapshot until a deletion, a purge or a move | API | History: `Pin`, **now also during faults** |
| A restore point is a committed snapshot, and no write removes it | Recovery | **History: queries with `as_of`; `RestorePoint`** |
| A restore is atomic, and gets a new version | Recovery | **History: restores in place, from the store and from the backup, are writes of the model** |
| Each namespace in a backup is a committed snapshot, with every write from before the reported time | Recovery | **History: restores under a new name during the run, and every namespace after the promotion** |
| After a promotion, branches are whole and every version is higher | Recovery | **History: `Backup`, and `coldtier verify`** |
| Writes go on while the backup is unreachable | Recovery | **History: `Availability` in `backup_outage`** |
| Without storage, writes are refused and strong queries fail within 2 s | Brief | History: `Availability` in `outage` |
| A throttled or congested store costs only time | Guarantees | **Both: every safety verdict in `throttled_store` and `congested_store`, and the recovery after them** |
| One failed node costs queries at most 750 ms and writes 5 s; a deploy fails no request | Guarantees; operations | History: `FailoverTime`, `Availability`. These need idle cores |
| An empty or old disk costs only time | Guarantees | Both: `kill`, `cache_loss` |
| An encrypted namespace keeps every promise, and a revocation refuses requests within the key's lifetime | Operations | **History with `--encryption`: every verdict, and `Revocation`** |
| A rolling upgrade loses nothing | Guarantees | `rolling_upgrade.py` |

No record checks these, which have tests of their own: recall, the latency targets, a write's time limit, erasure, corrupt objects and disks,
the rollback of a store, the memory bound (a node above 1.5 GiB is reported), quotas and rate limits, and the commands.

## Choices

**A snapshot in the backup has no known version**, since a restore and a promotion both raise it. So it is a read without a version, whose period starts at the reported time of
completeness. The existing search must find a state of that period with exactly its rows. The backup's bucket fails under load before the run ends, so the promoted copy is an interrupted one.

**Pins.** The check flagged a pin that had expired when its slot moved for load. The check was wrong: the manual ends a pin at any move. It was also too lenient, since every incident
excused every expiry.

| Option | Verdict |
|---|---|
| Excuse expiries near the log entry of an exchange | It names no slot, and omits demotions |
| Infer the owner from the store's request log | An idle namespace swaps no head |
| **Poll and decode the routing map** | An expiry needs a new term of the namespace's own slot. The decoder has 25 lines, and fails on another layout |

**Remote builds** need a body of 4 MiB with three others in flight, or a merge of 16 MiB in a scattered namespace. `--max-segment-rows` of a few hundred scatters almost everything, but
then no merge reaches that size. So the history uses 6,000, with 9,000 rows of 3 KB, and the queries use 500. Each run prints the nodes' counters, summed over restarts.

`test_checker.py` detected all 20 falsifications of a record, four or ten times each. On a record from a starved machine it once missed a write that was moved by 4 s.

## Findings

| Finding | Outcome |
|---|---|
| **Recall was 0.60 to 0.82** if each row is the sum of three independent factors and the query lacks the strongest. Release 0.3.0 passes. One of nine new data sets showed it; the others had at least 0.95 in 11 classes of queries | Fixed by a further class in the [calibration](recall-calibration.md). Four variants that its author had not seen had 0.60 to 0.69 before, and at least 0.97 after |
| **With that fix, recall was 0.70 to 0.89 if such rows are a sixth of 120,000**, and 0.59 to 0.83 with a filter that keeps half of the rows, in six builds. Probably the other rows dilute the calibration's samples | Open: `recall_is_low_for_minority_without_dominant_factor.py` |
| After congestion had ended, a node whose cold reads were all below 64 KiB refused 297 of 400 queries for 10 s, since no body was large enough to count as fast | The state now ends 2 s after the last slow body, and 57 were refused |
| A client polled once, got another 202 during packet loss, and left. Its write had applied during that poll | The check was wrong. The manual excludes that only without a poll, and now says that this 202 leaves the outcome unknown |
| The search that tells `NoReplay` from `Linearizability` did not end within minutes on a falsified record | It now gives up, and reports the latter |
| With a revoked key, a change of `read_only` commits, and answers `unknown_outcome` | Left: the message says that it is committed |
| An encrypted namespace's deleted ordinals are readable | Documented |

**Plaintext.** A scan of the store, the backup, the disk caches and the open scratch files read 7 GB during a run with encryption and faults. It searched for attribute names and values, and tested every
fourth page for biased bytes. It found only deletion bitmaps. Without encryption, it flagged over 98% of the pages of each kind. After a rotation and a revocation, 21 kinds of request behaved as documented on each of three nodes.

## The record of `b37eb59b`

A release build ran on 16 cores of one machine, whose load average was 37 to 135 from other work. The first five runs overlapped, four at a time; the last had no other beside it.
Each was run once. All but the first and the fourth had `--drain-delay=1s`. A query of several namespaces counts as one call.

| Seed | Options | Calls | Faults | Violations |
|--:|---|--:|--:|---|
| 101 | Defaults, and an outage of 70 s | 381,410 | 62 | 1 `Pin`, 1 `UnexpectedStatus`, 4 `FailoverTime` |
| 102 | `--encryption`, a sweep each minute | 326,385 | 74 | 1 `Pin`, 5 `FailoverTime`, 2 `Availability` |
| 103 | Two buckets, stripes, segments of 600 rows | 318,070 | 72 | 2 `FailoverTime`, 2 `Availability` |
| 104 | `run_query_history.py --scatter` | 27,384 | 39 | None |
| 105 | `--tls`, four nodes | 218,012 | 23 | 1 `FailoverTime` |
| 106 | Only single failures and deploys | 212,604 | 13 | None |
| | | **1,483,865** | **283** | |

**No write was lost, reordered or applied twice, and no query was stale or wrong.** Seeds 101 to 103 and 105 had 1,046,609 successful calls. Their calls include 151,311 writes, 18,830 SDK calls behind a proxy,
41,270 unions, 41,216 queries with an overlay, 2,108 restores, 1,909 snapshots read from the backup and 6,048 reads after a promotion. Their nodes counted at least 87,461 scattered queries, 258 remote upserts,
106 remote merges and 22,061 throttled requests. `verify` found no damage in any promoted backup. Those were complete until 35 to 42 s before the nodes stopped, which includes the final outage, so the check of their age is that coarse.

| Violation | Cause |
|---|---|
| `Pin`, twice | **A bug.** An evicted node with an old map answered 410 for a pin that the new owner had. `former_owner_expires_pin.py` reproduces it, and `6aedae65` has a fix, which no record covers. The earlier check excused it |
| `UnexpectedStatus` | **Unexplained.** The fifth poll of an SDK call behind a proxy got `unavailable` from a node that had just resumed. The write changed no row. The record does not tell a repeated poll, which must get `unknown_outcome`, from one after a further 202 |
| `FailoverTime`, in 12 of 18 single failures | Reads of up to 2.1 s, none of which failed. Probably a lack of CPU time: in the 9 failures of seed 106 the slowest took 0.48 s |
| `Availability`, in 2 of 5 deploys | Four writes got the 429 of an unconfirmed write that is delayed behind a newer one, which is a known issue. None did in the 4 deploys of seed 106 |
