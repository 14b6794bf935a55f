# A 503 counted as a swap that had not applied

**Found by.** The independent test of storage and disks.

**Symptom.** The store applied a swap and answered 503. The retry got a 412, the head was unreadable, and the node deleted the live segment.

**Cause.** The scheduler repeated a throttled swap, and reported only its last attempt.

**Fix.** Any failure after a throttled attempt is an unknown outcome. So is a 412 while the head cannot be read, since a proxy may repeat a
PUT. Treating a 409 as unknown too was tried and dropped: it is the ordinary answer in a race. The simulated cluster now applies some
throttled swaps.

**Cost.** A write that is throttled until its deadline gets `unknown_outcome` instead of an earlier 429.

**Tests.** `applied_swap_with_an_error_response_keeps_its_segment_and_its_reference`,
`failure_of_a_swap_is_not_definite_after_a_throttled_attempt`.
