# A hanging bucket stopped the sweep of the others

**Found by.** The independent test of the operator's tools.

**Symptom.** Three intervals swept about 100 of 8,192 healthy slots.

**Cause.** All slots shared one queue, and each of the hanging bucket took up to 60 s.

**Fix.** Each bucket has its own task. Any listing fails early in an outage, since markers and members may be in another bucket.

**Cost.** Buckets are swept concurrently.

**Tests.** `hanging_bucket_does_not_delay_the_sweep_of_another`.
