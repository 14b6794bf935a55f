# Open findings of the simulation

These replay at commit `2ea392fe`, among seeds 0 to 99,999. None is known to lose a write or give a wrong answer. They were found after the format and the protocols were frozen for the release's checks.

## Sweeps restart a merge without end (seed 23786)

The run sweeps about once a second, and a merge takes 1.3 s. Each sweep lists an uncommitted output and raises the upload generation, which makes every running merge stale.
Its output is the next sweep's orphan. No merge commits, and writes get a 429. The default interval is 23 hours, so a merge there restarts at most once. An `--erasure-deadline` of 6 minutes gives 22 s.
`merge_commits_although_each_sweep_finds_an_orphan` is the expected failure.

| Option | Verdict |
|---|---|
| No fence while the owner merges | A namespace that always merges would keep its orphans beyond the erasure deadline |
| The sweep waits for the running merges | Its wait is bounded by a 256th of the interval, which is too short exactly where this happens |
| The owner's commit accepts an output of an earlier generation if it has made every fence since, and has spared that name | Probably right. It changes the rule on which the safety of collection rests, so it needs a full run of seeds |

## A shared fault evicts one node (seed 7441)

A second bucket is unreachable for 4 s. As it returns, three of five nodes lose the routing map. The first of them is evicted 1.6 s later, and the coordinator reports the other two leases as expired 0.24 s after that.
So it had counted one expired lease, which is no shared fault. The node was probably still a suspect from the first outage, and so was examined before the usual delay; that is not confirmed.
It has since been [confirmed and fixed](known-50-shared-fault-evicts-earlier-suspect.md). The evicted node had no lease, and could serve nothing anyway.

## The first read after the faults gets a 429 (seed 15890)

The namespace is absent, so the check has no write or collection to wait for, and reads in the same instant as the traffic stops. The node permits 8 storage requests,
and was refusing the other readers too. The check should probably wait for the requests in flight.

**Fixed in the check.** The first read now waits for the readers' queries in flight, until at most 5 s after the traffic has stopped, which is the longest wait in a node's queue. It must still succeed at once.
The seed was not replayed, since its schedule has changed.

## A repeated poll commits again (seed 58370)

The check reports `DuplicateWrite`. A poll was repeated 13 s after its write, whose receipt had expired. The manual permits that if the write changes nothing, and no write had touched its row since the first commit.
It then shared a swap with two later upserts of that row, and the head lists it first. The check infers the order within a swap, trying keyed writes first, and probably put it second, where it would change the row.
That was read from the log.

**Fixed in the check.** `late_repeat_may_precede_two_upserts_of_its_row_in_one_group` gives the checker that swap, and got the same `DuplicateWrite`. It now prefers an order in which no repeat changes a row.
The seed itself was not replayed. A repeat after 13 s is [now a failure](../simulation-workloads.md#repeated-polls) unless the namespace is busy.
