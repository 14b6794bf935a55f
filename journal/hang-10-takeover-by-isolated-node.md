# An isolated node took over, and locked the majority out

- **Found by** the independent check of request histories.
- **Symptom:** after a storage outage of four connected nodes, the fifth was the only member, and the four refused writes.
- **Cause:** as the only member it had a majority, and cleared every takeover request.
- **Fix:** an evicted node whose request does not succeed finds the other waiting nodes by their proofs. If those that are isolated too, and connected to it in both directions, outnumber
  the members, it completes the takeover. The group must be larger, so the two sides do not alternate. Nodes that were never members cannot start this.
- **Cost:** one LIST, and a GET for each waiting node, with each takeover request of an evicted node.
- **Test:** `connected_majority_reverses_the_takeover_of_an_isolated_node`.

**Not confirmed on real processes.** In eight runs at `cd60005`, `isolated_node_locks_out_majority.py` held once, failed in its set-up five times, and
was broken twice, once of them in its control. The set-up also fails on 0.2.0. Its proxies had over 400 threads in one failed run.
