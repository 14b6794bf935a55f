# A pause that had ended delayed a later failover

**Found by** the independent test of the fixes of overload. The fix of collapse-4 had caused it.

**Symptom.** An entry node was paused for 0.8 s, shortly before another node hung. Its queries then took 2.7 s instead of 0.65.

**Cause.** The longest delay of a tick in the last 2 s extended every timeout.

**Fix.** The second longest counts, beside the delays of the latest and the current tick. A lack of CPU time delays several ticks, and a pause only one.

**Failed attempt.** Without the latest tick, a node that ticks once in 2 s had no delay. On a busy machine, the script of collapse-4 then failed in two of four runs, and in none of three before.

**Test.** `one_pause_extends_no_later_timeout_and_repeated_delays_do`.
