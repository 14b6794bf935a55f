# Abandoned upsert undoes filter write

- **Found by** the independent test of request histories.
- **Symptom.** If its upload was slow and its close was lost, an abandoned upsert undid a newer patch or deletion by filter.
- **Cause.** `overlaps_footprint` compared a filter's matches only with the ids of earlier patches and conditional writes.
- **Fix.** It compares them with the ids of every earlier write. A patch by filter also overlaps every earlier deletion by filter, whose matches are unknown.
- **Cost.** While an earlier write is pending, a write by filter reads the ids of its matches.
- **Test.** `filter_waits_for_an_older_write_that_would_undo_it`.
