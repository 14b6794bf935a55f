# Probes of buckets starved the checks of links

- **Found by** the independent check of request histories.
- **Symptom.** With three buckets, a round trip of 30 ms and 20 slow queries a second, writes over one broken link failed as long as that load lasted. Release 0.4.0 relayed them after 1.2 s.
- **Cause.** Each slow read took two attempts from the node's budget. That never again held the five which a check of a link costs after any local delay.
- **Fix.** A node may start one unpaid check every 4 s, of a link that is relayed or has been silent for 2 s. A constant round trip also [counts as no delay](long-links-count-as-congestion.md) any more.
- **Cost.** A congested node with such a link sends about one more message a second, or five while it searches for a route.
- **Failed attempt.** Limiting the probes to the upper half of the budget left more to other attempts. After the guard's pause of all nodes, 89% to 92% of the writes then succeeded instead of 97%.
- **Test.** `write_passes_around_a_broken_link_while_cheap_attempts_empty_the_budget`.
- **What remains.** A check of new connections can still starve in the same way.
