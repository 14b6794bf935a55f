# A lost forwarded body blocked writes for a minute

- **Found by** the history check: a history of 1,033,843 calls on `5030394` had three availability violations.
- **Symptom.** From a split with packet loss on, some writes to one namespace stalled for 7 s, also during a later deploy. A restore got the 429 "receives writes faster than it commits".
  The stalls ended when the owner gave the namespace away. Its drain then took 41 s, and ended 60 s after the split had begun.
- **Cause.** A forwarded write has its position from its headers on. The split lost the body and the forwarder's reset, so the position lasted for the 60 s in which a body may arrive.
  Small writes pass a stalled body, except those that overlap a write that was refused as overtaken in the last 120 s, since the body may be its retry. The record has two such refusals.
  No log shows the lost body. A proxy that loses one gave the same 429 after 7.1 s, and the same drain.
- **Fix** (`routing/write/forwarded_arrival.rs`). The owner asks the forwarder of a stalled body every 500 ms whether it still waits, and otherwise drops the positions of the write and its pipeline.
  If the body arrives after all, the write is checked like one whose headers were delayed. A peer's body must arrive within 20 s plus 1 s for each MB.
- **Rejected.** Closing the connection after a failed confirmation would give a slow transfer an unknown outcome. Passing every small stalled body would reorder writes whose clients still wait.
- **Wrong guess.** The restore looked like the cause. It only overlaps every write, so it passed the wait on to all later ones.
- **Cost.** Two messages a second for each stalled body.
- **Tests.** `restore_does_not_wait_for_a_body_that_its_forwarder_has_abandoned`, `owner_stops_waiting_for_a_lost_body_within_its_shutdown_time`.
