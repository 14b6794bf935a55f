# A starting node failed polls

- **Found by** `test_deploy_fails_no_call_without_retries`, on a busy machine.
- **Symptom.** In the 80 ms after a restarted node had read its first map, two polls through it got `unknown_outcome`.
- **Cause.** A node sends nothing to its peers until it has stored its proof. Reads and writes repeat such an attempt, but a poll asked each holder once.
- **Fix.** A poll waits up to 5 s for the proof.
- **Test.** `starting_node_relays_a_poll`.
