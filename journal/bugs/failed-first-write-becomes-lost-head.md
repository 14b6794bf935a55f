# A failed first write of 0.2.0 became a lost head

- **Found by** a review of the [detection of lost heads](loss-22-missing-head.md). A test confirmed it.
- **Symptom.** If the write had left a segment, its name stayed in the listing, and after 48 hours was a 500 until a `DELETE`.
- **Cause.** An old empty marker proves a head only if a sweep would have deleted it otherwise. The sweep now keeps such a marker, for the sake of its segments.
- **Fix.** The sweep makes that marker *headless*. Its age is then no evidence, and the listing omits the name.
- **Cost.** A head of 0.2.0 that is lost in its first 48 hours, before a write or a sweep, stays a 404 instead of becoming a 500. Its segments still stay.
- **Test.** `failed_first_write_of_an_earlier_release_does_not_become_a_lost_head`.
- **What remains.** If no sweep runs for 48 hours, the stored objects equal those of an old namespace without its head. The 500 is the answer that loses nothing.
  The expected failure is `failed_first_write_of_an_earlier_release_is_repeated_after_two_days_without_a_sweep`.
