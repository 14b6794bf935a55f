# An idle bucket that answered in 1.2 s counted as an outage

- **Found by** the independent test of [the fix for a slow store](slow-store-counts-as-outage.md).
- **Symptom.** Two of three cold queries of a bucket without the map got a 503 after 1.4 s.
- **Cause.** A read's first attempt is cancelled after 1.1 s, and the probe that starts at 0.5 s is answered too late. In the map's bucket, the lease reads supply answers.
- **Fix.** After a probe has taken over 500 ms, a waiting read starts one at once, and then every 500 ms.
- **Open.** The reads before that first answer still fail. A longer first attempt would leave no time to replace a dead connection before the outage verdict.
  An earlier first probe would add requests on a healthy store.
- **Tests.** `slow_idle_bucket_fails_at_most_one_read_of_each_node`. The expected failure is `slow_idle_bucket_fails_no_read`.
