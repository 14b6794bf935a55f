# A joining node loaded nothing before it took its slots

- **Found by** the independent review of signed peer messages.
- **Symptom:** after every start, the first queries of the node's namespaces were cold.
- **Cause:** the node asked for the lists of active namespaces while it was still storing its proof, so the requests were not sent.
  The existing test missed it, since previous owners also announce moved namespaces, and tiny ones load before the test reads them.
- **Fix:** the prediction of a join waits for the proof.
- **Cost:** each owner reads the proof within the request for its list. If that takes longer than a probe allows, its namespaces load only after the join.
- **Test:** `node_loads_its_namespaces_before_it_joins`.
