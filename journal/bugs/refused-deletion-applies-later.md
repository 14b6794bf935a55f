# A confirmed deletion applies after its poll has got a 404

**Found by** seed 76334 of the simulation at `d4d6226d`, at format version 5 with a log of two receipts. Open; no fix was tried, and it was not shown on real processes.

**How it showed.** `RefusedWriteApplied`. A keyed deletion got a 404 on one node after 5.6 s, but its polls got `unknown_outcome` and were repeated for 20 s, with several in flight at the end.
The last got the 404 at 41.56 s. At 42.99 s, another attempt of the same operation committed the deletion.

**Cause,** inferred from the log. Two nodes held the operation. A refusal leaves no receipt, and a running attempt ignores the refusal of another node's attempt. So one node can give the client a final refusal while the other's confirmed attempt is under way.

**A possible fix.** An attempt of a node that took the operation over, or knows of another holder's attempt, answers a refusal with `unknown_outcome`; or the refusal commits a fingerprint.

**Test.** None in CI. `cargo run --release -p coldtier-simulation -- --seed 76334 --log debug` replays it on that commit.
