# A cold node with a slow link is demoted late

- **Found by** the independent test of the overload fixes.
- **Symptom.** One of four nodes drops from 200 to 12 MB/s and loses its cache. It is demoted after 15 to 18 s, and was after 2 to 8 s in 0.4.0.
- **Cause.** Since [collapse-2](collapse-2-cache-loss-on-slow-links.md), a node's own transfers explain the delay of its links from 4 MB/s on, instead of 20.
- **Not undone,** because the old threshold let nodes on equally slow links demote each other.
- **Fix.** A node that has had a queue on its link tells its peers the rate. Transfers explain a delay only from half of the lowest such rate on, or from 20 MB/s if no peer knows one.
- **Result.** Demoted after 2 to 5 s in four runs, with no late query. A fifth took 18 s. All its nodes had stalled just before the fault, and [such a stall defers demotions](../congested-membership.md) by 10 s.
- **Tests.** `transfers_explain_a_slow_link_only_if_they_would_fill_half_of_a_peers` and `tests/faults/cold_node_with_slow_link_is_not_demoted.py`.
