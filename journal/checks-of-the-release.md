# Checks of the release

The product's code is that of `d4d6226d`. It differs from `07bce56e` only in `verify` and in the restore points that a repair imports.

| Check | Commit | Result |
|---|---|---|
| An independent record: five nodes with TLS, encryption, clock steps and a held format version | `07bce56e` | 786,770 requests and 90,150 life cycle calls under 150 faults hold. The checker rejects 30 of 30 falsifications. It omits backups, restore points, erasure, proxies, memory and latency |
| Simulation, seeds 0 to 99,999, a tenth of them encrypted | `07bce56e` to seed 43,999, then `d4d6226d` | **Two open failures:** [a refused deletion](bugs/refused-deletion-applies-later.md) and [a late write](bugs/write-misses-deadline-after-faults.md) |
| The scripts of bugs that earlier releases fixed | `d4d6226d` | 117 of 118 hold. That of loss-1 fakes a day by a lagging node clock, which the node now corrects; its replacement is in `tests/faults` |
| The scripts of the bugs of 0.4.0 | `d4d6226d` | 70 of 72 hold, among them the four collapses. The other two are the clients that confirm nothing behind a default proxy |
| [The main job at full size](full-scale-release.md) | `780cfd1e` | No wrong answer |
| The release archive, from a fresh clone | `d4d6226d` | The Python tests pass on its binary |

Two earlier runs of the simulation, of about 30,000 and 58,000 seeds, had six failures. Two were bugs of the product: [a refusal of an applied branch](bugs/applied-operation-gets-refusal-of-repeat.md) and [slow deletions](bugs/test-objects-are-deleted-one-at-a-time.md).
Four were errors of the check: [one](bugs/simulation-ignores-exclusions-of-the-backup-time.md) about the backup's time, and [three](bugs/simulation-takes-a-500-for-a-refusal.md) about a 500. All six seeds pass on `07bce56e`, although a changed product can give a seed another schedule.

The latest independent test still found bugs in repairs, so more are likely there.
