# Upgrading a running cluster to format version 2

## Problem

Release 0.1 has no version in its members or messages, and refuses any map, head or segment whose version is not 1. A rolling deploy runs
it beside the new release on one store. So the new nodes must write version 1 until the last old member is gone, and no old node may join
after that. Meanwhile old nodes must read the map, edit it and admit new nodes.

## Where a member's version lives

| Option | Verdict |
|---|---|
| A field of `Member` | Records are positional, so 0.1 could decode neither the map nor a join. |
| A tag in the incarnation or the address | Old editors preserve it, but it hides a field inside another one forever. |
| An object for each member | The switch and a join would not be one swap, so an old node could join between the check and the switch. |
| **A record after the map's payload** | Chosen. `postcard::from_bytes` ignores trailing bytes, so 0.1 reads it. |

Only the last was built. An edit by 0.1 drops the record, which errs on the safe side: an unknown version counts as 1. The first plan had
each member submit its version again, but an old coordinator would refuse that from every node twice a second. Instead the reply to a
heartbeat has the version as a final field, and the first member probes those whose version the map lacks. If the first member is old,
nothing is repaired, and nothing needs to be.

The edit that leaves only members of version 2 also writes the map as version 2. That is the whole fence: an old node cannot decode the
map, so it gets no lease and no secret, and editors refuse a join of its that was already queued.

## The switch is automatic and final

An eviction of the last old node switches too. Switching only after a graceful leave was considered, but a deploy that kills its nodes
would then never finish upgrading. `--max-format-version 1` holds the switch for a canary or a trial period. It also gives the simulation
its old nodes: half of the seeds mix versions, and about 6% of all seeds switch under faults.

## Measurements

The old nodes are the release build of 2fae0cf, and the new ones a debug build. The machine has 32 cores and had a load average of 70 to 100.

```sh
options='--upgrade-from OLD_BINARY --namespaces 12 --rows 3000 --node-arg=--threads=2'
coldtier bench run node-loss $options --rate 100 --record-rate 300 --duration 60s
coldtier bench run deploy $options --rate 200 --nodes 4 --disks kept
```

| Run, once each | Result |
|---|---|
| `node-loss`: a kill and a pause in the mixed cluster, the switch, then random faults | 30,622 operations, 13 faults, no violation. In the mixed cluster no query through a live node failed, and writes resumed after 3.6 and 3.9 s |
| `deploy` | None of 4,026 queries and 185 writes failed; p99 11.6 ms |
| Writes with `--max-format-version 1`, then the old binary | It reads and writes the namespace |
| The old binary after the switch | Unready, and logs the map's version. A write gets 503. A query gets the right rows from a version 1 namespace, and a 500 that names the version from a version 2 one |

## Known limits

- The last old node cannot read the map that records its leave, so it logs warnings and exits only after its timeout of 5 s. It has no
  requests by then.
- Release 0.1 calls an object of version 2 "corrupt", though its message gives the version.
