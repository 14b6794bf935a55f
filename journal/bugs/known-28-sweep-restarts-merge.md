# Each sweep restarted a merge that outlasted its interval

- **Found by** the simulation, with [seed 23786](open-findings-of-the-simulation.md).
- **Symptom.** With a short sweep interval, no merge committed, and writes got 429s.
- **Cause.** A sweep that lists an orphan raises the upload generation, which makes every running merge stale. The output of that merge was the next sweep's orphan.
- **Fix.** The owner remembers the inputs of a merge that a new generation has made stale. While they are merged again, the sweep leaves the namespace's segments to its next pass.
  So a merge is restarted at most once, and the first sweep after it fences again. The rule that makes collection safe is unchanged.
- **Rejected.** Naming outputs with the next generation would break the bound that a checkpoint takes from the head's generation.
- **Cost.** An orphan can stay for the length of one merge longer.
- **Test.** `merge_commits_although_each_sweep_finds_an_orphan`.
