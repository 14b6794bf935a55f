# Forwarded results exceeded the memory bound

- **Found by** the independent test of clients and answers.
- **Symptom.** 400 clients read results of 7 MB through one of three nodes. It reached 2,008 MiB, with a bound of 768.
- **Cause.** A node reserved a response's memory after it had received all of it from the owner.
- **Fix.** The transport reserves by `Content-Length` before it reads the body, also on a relay. Without memory it closes the connection and answers 429,
  as it did afterwards. The peak is 584 MiB.
- **Rejected.** A wait for the budget would leave the response on the owner, without a bound. If the owner charged it to the same budget, two nodes could wait for each other.
- **Test.** `tests/faults/concurrent_results_exceed_memory_bound.py --forwarded`, `responses_of_peers_are_reserved_once_and_before_their_bodies`.
