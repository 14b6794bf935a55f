# Two reads of the map passed the download lock to each other forever

- **Found by** one of 3,000 seeds of the simulation, which exceeded its limit on polls.
- **Symptom:** the control thread of a joining node spun, and the node never read the map again.
- **Cause:** a read that found a download in flight waited for the lock, released it and tried again at once. The lock is fair, so with two such reads the other one always held it.
- **Fix:** after a wait, a read starts with the prefix, which usually suffices.
- **Test:** `two_reads_complete_after_waiting_for_one_download`.
