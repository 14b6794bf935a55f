# Restarts, a pin, or writes under version 1 extended the erasure deadline

**Found by** the independent test of the data lifecycle, and by the review of the journal.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Downtime at the same phase of every sweep interval | A new process looked back only one step | A process sweeps each owned slot whose last turn it has not swept. Its look-back doubles with each check, and late turns have a random order | `downtime_at_every_turn_of_a_slot_does_not_extend_the_deadline` |
| A pin in use | Its objects were renewed without a bound | Once its head is replaced, a pin ends when its oldest deleted row reaches 5/8 of the deadline | `pin_in_use_ends_in_time_for_the_deadline_of_its_deleted_rows` |
| Writes under format version 1 | The head has no times, so deletions counted from the last write | Under version 1, every sweep rewrites the segments with deleted rows | `writes_do_not_extend_the_deadline_under_version_1` |

A stored checkpoint of the sweep was rejected. One for the cluster hides a slow node's unfinished slots, one for each node does not follow slots that move, and one for each slot triples the cost of a pass.
Counting version 1's deletions from the namespace's creation fails for copies.

**Cost.** A restart or a move costs one more sweep of the slots concerned, within about half an hour. A process must live for 1/256 of the sweep interval, 5.4 minutes by default, to sweep at all.
