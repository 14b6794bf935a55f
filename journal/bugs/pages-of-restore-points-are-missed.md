# Pins, repairs and imports missed what only a page of restore points names

**Found by** the independent test of backups.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An export got a 410 | The objects of an expired page are orphans, and only garbage was checked for pins | Each deletion of a segment checks them | `pin_keeps_the_segment_of_an_expired_page` |
| `verify --repair` succeeded, and 128 points gave a 500 | It repaired the page after it had listed the objects | It checks the namespace again after such a repair | `repair_of_a_lost_page_also_repairs_the_objects_of_its_points` |
| A restore dropped 128 points | Two damaged responses passed for a corrupt page, and so for a corrupt record | Other ranges must confirm the damage | `restore_drops_no_page_or_record_whose_responses_are_damaged` |
| A lost page failed the purge of a branch, and stopped the backup's time | Both needed it to release a segment | They leave the segment to a later sweep | `lost_page_stops_neither_the_backup_nor_the_purge_of_a_branch` |
| With an interval above the retention, a point outlasted that by far | A page has the points of one interval, and expires with the last | It spans at most an eighth of the retention | `long_interval_does_not_let_a_page_extend_the_retention_of_its_points` |

**Cost.** A branch that releases a shared segment asks the origin's owner for its pins.
