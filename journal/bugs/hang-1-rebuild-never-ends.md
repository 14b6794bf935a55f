# An index rebuild never ended

**Found by** the independent tests of histories, the data lifecycle and stress: queries got 409 `index_not_ready` indefinitely.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A deploy with replicas | Only the node that answered the 409 resumed maintenance, and that was a replica | The owner resumes it when any reader, including a replica's check, makes it read an unsettled head | `any_read_resumes_the_maintenance_of_an_earlier_owner` |
| A kill during a purge | A commit skips a reserved tail, and no background policy rebuilt one | The idle policy selects it. A merge without live rows only swaps the head | `tail_is_rebuilt_after_an_interrupted_merge` |
| A slow build | One deadline covered computation and storage, and each retry had the same | Only storage requests time out | `rebuild_that_computes_for_long_commits` |
| A pin during the rebuild | The pinned segments never get the index | The pin moves to the current head if that has its version. Otherwise the query is a 410 that names the attribute | `a_pin_does_not_wait_for_an_index_that_it_will_never_have` |

Removing such a pin would have been simpler, but would end an export that shares it and needs no index.

**Cost.** A first query can start a merge.
