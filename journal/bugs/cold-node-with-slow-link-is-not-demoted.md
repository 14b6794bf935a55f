# A cold node with a slow link is demoted late

- **Found by** the independent test of the overload fixes. **Open.**
- **Symptom.** One of four nodes drops from 200 to 12 MB/s and loses its cache. It is demoted after 15 to 18 s, and was after 2 to 8 s in 0.4.0.
- **Cause.** Since [collapse-2](collapse-2-cache-loss-on-slow-links.md), a node's own transfers explain the delay of its links from 4 MB/s on, instead of 20.
- **Not undone,** because the old threshold let nodes on equally slow links demote each other.
- **Next.** No fixed rate separates the two cases. Compare the link rate that the node has estimated with those of its peers, which needs that estimate in `DelayReport`.
- **Test.** `tests/faults/cold_node_with_slow_link_is_not_demoted.py`, an expected failure.
