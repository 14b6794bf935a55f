# A client that polled only its first `Location` never got a result

**Found by** the independent test against the vendor's documentation.

**Symptom.** If its first poll came after the write's deadline, each poll got `running` and a new `Location`. The 202 also lacked `token`.

**Cause.** A new attempt needs a new challenge, and the vendor's protocol has none.

**Fix.** The third poll with an outdated nonce answers the challenge with the age of the operation. The owner then applies the write unless an overlapping one has arrived since its start, and else refuses it.
Only the write route takes this path, and never for an SDK or with `return=representation`. The 202 has `token`.

**A bug of the first fix.** It took this path on every route. The independent test of the fix then delivered five polls of an abandoned purge late. A purge checks no age, so it removed a newer restore point.

**Rejected.** Running such a copy without its client, as the vendor does: a late request would undo a deletion. A longer deadline: any failover would still hang.

**Tests.** `client_that_polls_only_its_first_location_gets_a_result`, and the two `late_repeats_of_a_poll_do_not_confirm` tests.
