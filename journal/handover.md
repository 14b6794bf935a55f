# Handover: a deploy without cold queries

## Problem

Draining already failed no request, but every namespace that moved started cold. In
`coldtier bench run deploy` on three nodes, each namespace moves at least twice within about 12 s, so
8 to 11% of the queries read storage and the p99 was over 300 ms.

## Steps

`bench run deploy --rows 20000 --namespaces 12`, 200 queries a second, one run each. The first four
rows are from a 32-core machine with a load average of 40 to 110, so their counts mean more than
their times. Cells are empty disks / kept disks.

| Variant | Queries that read storage | p99 ms |
|---|---|---|
| `baseline` | 252 of 2,288 / 153 of 2,040 | 308 / 361 |
| Preload, revalidation and relay; debug build | not counted; one round trip at most | 89 / 130 |
| Everything but the preload (`--handover-timeout 0s`); debug build | 94 of 2,422 / 38 of 2,084 | 910 / 338 |
| Everything; debug build | 0 of 3,806 / 0 of 2,577 | 278 / 46, and 44 / 77 in another run |
| Everything; release build on an idle machine | 0 round trips | **7.4 / 7.0** |

1. **Preload.** Placement is deterministic, so a node computes which slots its drain or join would
   move. A draining node sends each successor its recent namespaces; a joining one asks the owners.
2. **Revalidation.** A lease covers only heads read after its activation, so the new owner reads them
   all at that moment instead of leaving it to each first query.
3. **Relay.** Other nodes see the new map up to 580 ms late. The old owner passes their reads on
   instead of answering them from storage.
4. **Inheritance.** The new owner asks the old one for the head until its own read has returned.

## Wrong guess: preloading is enough

It left a p99 of 89 to 130 ms, nearly all of it single head reads. A slot spends about 100 ms between
the old owner's last answer under its lease and the new owner's first, and that is 2% of a deploy that
replaces a node every 4 s. A slow deploy of 300 nodes would hide this; a small one does not.

| Option | Verdict |
|---|---|
| Send the final heads with the release | Not built. It delays every release by megabytes, and misses the time before the release. |
| Send the new map with the refresh message | Not built. The map would go to every affected member on the control thread. |
| **The new owner asks the previous one** | Kept. It reuses the messages of replicas. |

The previous owner needs no lease: a head that it confirmed after its activation has every write of
its tenure and of earlier ones. The new owner checks that this tenure directly precedes its own, that
its own lease holds, and that it has not committed yet. A timestamp of each namespace's creation in
memory was added for the last condition and removed again: a confirmation from before the activation
already proves it.

The coordinator saw its map 80 ms before the others. When it was the old owner, reads waited for the
new one to catch up: about 0.5% of the queries in a deploy of three nodes, or half of what a p99 allows. A coordinator that
gives up slots now reads the map like everybody else before it adopts it. That is the same as a slow reply to its swap, so no rule changes.
An old owner whose regular poll lands within those 80 ms is still early.

`deploy --cores-per-node 2 --namespaces 12 --rows 20000`, alternating on a quiet machine. The commits differ in other changes too. Cells are empty disks / kept disks.

| Commit | p99 ms | p99.9 ms |
|---|---|---|
| `9f956fd` | 6.8, 24.7, 19.9 / 13.9, 20.6, 17.1 | 44, 78, 49 / 62, 79, 84 |
| `f24c6e4` | 17.2, 8.1, 13.3 / 5.8, 7.4, 4.0 | 36, 44, 43 / 20, 42, 10 |

On a busy machine, five of six deploys with the change had a p99 of 8 to 15 ms. The sixth had 85 ms without a storage round trip; its cause was not found.

## Several nodes at once

On 48 real nodes, replacing a tenth of them every 6 s hit the timeout of 20 s almost every time, with a
p99 of 543 ms. The three changes below have tests, but their gains were not measured separately.

| Cause | Change |
|---|---|
| The list held every namespace whose head was confirmed in 15 minutes: 2,000 a node after a bulk load, 40 of them active. A preload itself counted as a use. | Each namespace has a moving query rate, which orders the list and moves with it. |
| A prediction ignored the other joins and drains. | It repeats until the map has not changed during a round. |
| A slot can still go to an unpredicted node. | A node that loses a slot sends its list to the actual owner. |

## Checks

The simulation drains, joins and rejoins with preloads and inheritance: 14,000 seeds over three
versions had no failure. With one condition removed (`tests/mutations`):

| Removed | First failing seed |
|---|---|
| The tenure directly precedes this one | 1,827 |
| The new owner holds a lease | None of 3,000; `successor_without_a_lease_does_not_inherit` tests it |
| The head was confirmed in the previous tenure | None of 3,000; `previous_owner_exports_only_a_head_of_its_tenure` tests it |

The new seeds also found an older livelock. A group with a sweep raises the upload generation, and
its tail flush then uploaded a segment of the old generation, again and again until the sweep's
deadline. Such a group no longer flushes.
