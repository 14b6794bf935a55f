# Two damaged responses counted as a corrupt branch index

- **Found by** the simulation, in about one of 1,000 seeds: a shard remained whose root had no flag.
- **Cause.** An object of the index counted as corrupt after two equal damaged responses. A root then counted as sharded, and a swap could drop the entries of an intact object.
- **Fix.** Reads of other byte ranges must confirm the damage, as for a head. A corrupt root counts as empty and without the flag, since [shard 0](lost-root-of-branch-index.md) reveals any shards.
- **Cost.** Two more GETs for a corrupt object.
- **Tests.** `damaged_responses_neither_shard_nor_empty_the_branch_index`, `sweep_rebuilds_a_corrupt_branch_index`.
