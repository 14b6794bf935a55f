# A serial write kept its memory while it waited

- **Found by** the review of [an earlier deadlock](stale-writes-deadlock-on-parsed-bodies.md).
- **Symptom.** A write that was prepared inside its commit held its part of the budget of parsed bodies during backpressure and prebuilds. An earlier write could need that part. No deadlock was observed.
- **Cause.** It kept its parsed request, to bind that again after another schema change.
- **Fix.** It releases the request and the reservation before it waits, and keeps its built rows. If those become stale, the body is parsed again.
- **Test.** `serial_write_releases_its_reservation_while_it_waits_for_a_merge`.
