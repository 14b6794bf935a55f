# A purge left the objects of an interrupted restore

**Found by** simulation seeds 6780 and 6822, in which no sweep deleted a segment and a listing marker with the counter 1,800,000,050,862,000.

A restore from the backup over a damaged head takes its counters from the clock, and stores its objects and marker under them. In the seeds, only the *reads* of the head were damaged.
The restore noticed that after its copy, started again over the intact head, and left the first copy. The fence of a sweep or purge raised the upload generation by one,
so it never reached them. **A purge succeeded while they held every row of the backup.** A head that an operator repairs after an interrupted restore has the same effect,
and a rollback of the store a shorter one.

| Change | Why | Test |
|---|---|---|
| The fence passes the highest listed generation and incarnation | It replaces a special case for promoted backups | `purge_erases_the_objects_of_an_interrupted_restore` |
| A deletion raises the incarnation to at least the upload generation | A live head cannot change its incarnation, so this is what fences a marker above it. Otherwise a late DELETE could unlist a later incarnation | `late_deletion_of_a_marker_above_the_head_does_not_unlist_a_later_incarnation` |
| The scan of the markers fences such a marker | A restore of inline rows leaves no object, and the sweep of a slot lists no markers for a first incarnation | `sweeps_collect_the_objects_and_the_marker_of_an_interrupted_restore` |
| The restore proves the damage before its copy, and its swap names that ETag | It copies nothing after a damaged read. And now that a sweep can delete its objects, a head that was intact in between must reject the swap | `restore_does_not_publish_objects_that_a_sweep_has_deleted_during_its_copy` |

Deleting the copy when the restore fails would have fixed both seeds, but not a node that dies. Listing the markers in every sweep of a namespace would cost a LIST in place of a GET.
