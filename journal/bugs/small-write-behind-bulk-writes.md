# A small write waited behind disjoint bulk writes

- **Found by** the independent review of receipts, retries and the order of writes.
- **Symptom.** While 12 clients loaded a namespace, a write of an unrelated id took 2.1 s (median). File saves waited for whole
  conditional bulk upserts (median 6.5 s, one run).
- **Cause.** A write waits up to 2 s for an earlier one whose footprint is unknown. A bulk write got its footprint only at the start of its
  build, after the queues for parsing memory and for the bulk pool.
- **Fix** (`commit/early_footprint.rs`). The waiting write requests the footprint. The queued write is then parsed and bound once more, on
  threads that do not queue behind builds, and only the footprint is kept. The median is under 0.4 s. No rule of the order changes: the same
  function computes the footprint from the owner's head, the preparation replaces it, and the commit checks the replacement.
- **Rejected.** A shorter wait lets a small writer overtake overlapping bulk writes, which then get 429s. Parsing every body early
  costs a load that has no concurrent writer.
- **Cost.** A second parse of each bulk write that blocks another write, and the memory of one more parsed body of up to 32 MiB on a node.
- **Filters.** An operation by filter waited for every earlier write with a condition or a patch, since their requests cannot show that this is needless.
  Let row 1 have path `a`. An earlier upsert gives it path `b` under a condition that fails, and a later write deletes path `a`. In order, the row is
  gone. In reverse order the upsert finds no row, ignores its condition, and undoes the deletion. The commit now compares the ids that the filter matches with those that earlier writes read.
- **What remains.** The wait of up to 2 s behind a body above 32 MiB after decompression. Parsing that outside the budgets would exceed the memory bound.
- **Tests.** `queued_write_is_parsed_on_demand_and_blocks_only_overlapping_writes`, `disjoint_write_does_not_wait_for_a_queued_compressed_body` and
  `filter_waits_only_for_conditions_and_patches_that_concern_its_rows`. `disjoint_write_does_not_wait_for_a_queued_body_above_32_mib` is expected to fail.
