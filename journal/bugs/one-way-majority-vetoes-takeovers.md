# Writes stayed blocked if half of the nodes accepted no connections

- **Found by** the independent test of membership, with packet filters.
- **Symptom:** every forwarded write failed for as long as the fault lasted, and all nodes stayed ready.
- **Cause:** the reachable nodes had no majority, and requested a takeover. A filtered node reached them, so it counted a majority and cleared each request.
  It evicted nobody, because the reports went to a coordinator without a majority.
- **Fix:** a member clears another member's request only if a majority also reaches it. It tests that with a heartbeat to itself through each voter.
  The request of a node outside the map is cleared as before: relayed messages may need new connections, whose shared failure must not let a new node take over.
- **Failed:** awaiting the test in the coordinator's loop delayed an eviction to 9.55 s, above its limit of 9 s. It now runs in the background.
- **Wrong guess:** that a node without outbound connections would now take over before its eviction. A delay against that changed no test's result, and was removed.
- **Cost:** up to 62 relayed heartbeats for each check of a member's request, which is cleared up to 0.5 s later.
- **Tests:** `writes_resume_if_half_of_the_nodes_accept_no_connections`, `writes_resume_with_any_broken_links_between_three_nodes`, `writes_resume_with_random_broken_links`.
