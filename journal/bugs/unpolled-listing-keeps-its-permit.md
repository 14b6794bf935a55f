# Slow listings of new names blocked a node's reads

- **Found by** the simulation, with `NoRecovery` in one of about 20,000 seeds. Three attempts with separate processes did not show it.
- **Symptom.** After some lost responses, a node sent no read for seconds and refused queries with a 429, although the store was healthy.
- **Cause.** After 1.5 s without the listing of its markers, a request reads two objects instead. It did not poll the listing meanwhile, which therefore neither timed out nor released its request permit.
  Once such listings held every permit of a window, those reads waited until their deadline.
- **Wrong guess.** The error is the same as [after throttling](backlog-outlasts-throttling.md), but this run had no 503.
- **Fix** (`lost_head.rs`). The listing runs concurrently with the reads.
- **Test.** `overdue_listings_of_new_names_release_their_request_permits`.
