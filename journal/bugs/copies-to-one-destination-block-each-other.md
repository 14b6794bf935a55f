# Copies to one destination blocked each other

- **Found by** the independent comparison with release 0.2.0.
- **Symptom.** 150 clients each sent a copy to one destination, and then an upsert. The copies took up to 24 s instead of 0.7 s, and half of the upserts got a 429.
- **Cause.** Later copies held all 32 permits while their commits waited for an earlier copy, which waited for a permit. After 2 s they overtook it.
  Its refusal then kept all later writes from passing the queued copies.
- **Fix.** A copy releases its permit before its commit if an earlier write to its destination is pending.
- **Rejected.** Releasing it in every case would leave the heads of slow commits without a bound.
- **Test.** `copies_that_wait_for_an_earlier_copy_leave_it_a_permit`.
