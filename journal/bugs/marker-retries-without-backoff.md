# A short storage fault failed a first write

**Found by.** The independent test of the storage fixes.

**Symptom.** While a nearby store answered PUTs with a 500 for 80 ms, every first write got a 503. Release 0.2.0 had no failure.

**Cause.** The marker's PUT had become conditional, and its six attempts had no backoff.

**Fix.** They have the backoff of other requests, 310 ms in all.

**Cost.** None.

**Tests.** `attempts_to_store_a_marker_have_a_backoff`.
