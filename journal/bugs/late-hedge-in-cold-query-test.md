# The cold-query test counted a late hedge as a round trip

`first_queries_are_correct_and_within_their_storage_budget` sometimes failed on a busy machine, with two round trips for one head.

**Cause.** The test was wrong. It delays each read by 300 ms, and a new node hedges after 100 ms and again after 300 ms. If the response is in transit then, the store logs the second hedge after the end of the first read. The test recognized only hedges that overlap a read.
In 5 of 22 cold queries on a real node, a cancelled GET arrived up to 0.8 ms after that end. The node had counted two hedges each time.

**Fix.** A cancelled read that follows a response for its key is also a hedge. The node must still have counted every omitted read as one, and an answered repeat is still a round trip. The delay and the budgets are unchanged.

**Test.** `late_read_counts_as_a_round_trip_only_if_it_was_answered`.
