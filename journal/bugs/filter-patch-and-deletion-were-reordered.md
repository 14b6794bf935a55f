# A patch and a deletion by filter were reordered

- **Found by** the simulation: seeds 1525, 3105 and 4552 of `3304f09` failed with `ReplayedWrite`.
- **Symptom.** An abandoned write with a patch or a deletion by filter committed after a newer write with the other operation and the same filter.
- **Cause.** Their footprints did not overlap, unless the patch set an attribute of the filter. A late deletion removed the rows of an acknowledged patch.
  A late patch matched no row, but its write still broke the order.
- **Fix.** A patch by filter overlaps every earlier deletion by filter, and a deletion overlaps an earlier patch whose filter requires one of its values.
  The second rule is narrower, so that file saves do not wait for a large patch.
- **Wrong guess.** The two arrivals of seed 1525 were 633 ms apart, which suggested an error in the estimate of a clock offset.
- **Tests.** `filter_waits_for_an_older_write_that_would_undo_it`, `deletion_waits_for_an_older_patch_with_the_same_filter`.
