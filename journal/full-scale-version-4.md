# Full scale with format version 4

## Questions for many machines

One machine has neither the disk nor the cores for these.

1. Do 200M rows in 2M namespaces, on 300 nodes at 20,000 queries a second, keep the targets through a cache loss on `brief` and `throttled`, a slow node, a zone's loss and a deploy?
2. Does the monorepo keep its targets at 20M rows and 1,000 queries a second on 16 reference nodes?

The rehearsal with 300 and 1,000 processes needs one quiet machine of 32 cores. At a load average of 370, four nodes evicted each other during the load.
