# A client that polled only its first `Location` never got a result

**Found by** the independent test against the vendor's documentation.

**Symptom.** If its first poll came after the write's deadline, each poll got `running` and a new `Location`. The 202 also lacked `token`.

**Cause.** A new attempt needs a new challenge, and the vendor's protocol has none.

**Fix.** The third poll with an outdated nonce answers the challenge with the age of the operation. The owner then applies the write unless an overlapping one has arrived since its start, and else refuses it.
A client with `return=representation` never takes this path. The 202 has `token`.

**Rejected.** Running such a copy without its client, as the vendor does: a late request would undo a deletion. A longer deadline: any failover would still hang.

**Test.** `client_that_polls_only_its_first_location_gets_a_result`.
