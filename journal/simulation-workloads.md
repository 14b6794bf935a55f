# Encryption, pages and repeated polls in the simulation

## Problem

The simulation ran no encrypted namespace, never reached the 144 restore points that a page needs, and let a repeated poll commit again sooner than the manual does.

| Option | Verdict |
|---|---|
| Enable both features in a share of the seeds | Rejected: it changes the workload of existing seeds |
| **Further workloads, `--encrypted` and `--paged`** | Kept. Seeds 0 to 29 have the same 3,082,148 task polls as before. A long run needs one command for each |

## Encryption

Keys last 0.5 to 10 s. Up to 60% of the key service's calls fail, and a tenth of those hang. No stored object may name an attribute; without encryption, that check fails at the first head.

An [earlier patch](encryption.md#what-the-simulation-found) failed 24 of 2,000 seeds on a cached error. **The check was wrong:** its key faults lasted until the instant of the first read, and the manual says that errors are cached for a second.
They now end with the other faults, and the traffic continues for 1.15 s instead of 1 s, which is that second on the slowest clock and one call. With 1 s, 300 seeds passed too.

## Pages of restore points

| Option | Verdict |
|---|---|
| Lower the threshold, and decode the pages | Not built. Both need changes of the product, and the checker would trust the page's contents |
| **Write 128 to 272 points first, and remember every point that a head has listed** | Kept |

Such a run has no expiry, and no purge before its end. So no record or segment of any point may be deleted, and clients query, restore and branch all of them under faults.
At the end each is read from the store and from the backup. Purges follow, after which no page or segment may remain. `paged-objects-swept` fails each of the first three seeds.
**Not covered:** the expiry of a page, and a purge under faults.

## Repeated polls

| | Before | Now |
|---|---|---|
| A second commit that changes no row | If the head lacked the receipt, or after 10 s | After 120 s; after 10 s if the namespace has had over 256 writes; or once the writes fill the log of receipts |
| A 400 or 404 after a repeated poll | Never counted as a refusal | Counts, unless the write has committed and that window has ended |

The rule counts the writes itself, and reads no receipt. `checker/tests.rs` shows it on heads that lack one.

A full log displaces the receipts without a key first, and the rule follows that. So after 4,096 keyed writes within 10 minutes, the receipt of a poll can go with the next commit, sooner than the manual's 10 s.
Its owner still has the result in memory, and after a failover the repeat may change no row. That is from reading.

## The probe during the outage of a bucket

If the other writers commit but the probe fails, it is repeated without them. That was called weaker than one probe under load. A control shows that **the single probe was wrong**:

| Seeds 0 to 39,999, 1,893 checks | Failed first probes |
|---|--:|
| With the outage | 3 |
| Without any fault | 3 |

The repeat could still hide a slowdown, so the quick seeds may now use it at most once.
