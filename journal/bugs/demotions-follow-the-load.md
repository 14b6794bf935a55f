# Demotions followed the load

- **Found by** the run on 300 machines, at twice the rate.
- **Symptom.** 41 nodes demoted themselves in a minute. Each replica of the busiest namespace was replaced by a cold one.
- **Cause.** Work never explained a stall of the threads, and a wait for cores did not explain a longer round trip. A tenth of the nodes could be demoted in 30 s.
- **Fix.** A lack of CPU time is explained by 1.5 times the node's usual work, or twice that of its peers. A wait for cores raises the limits of links and disks. At most 2% are demoted in 30 s.
- **Cost.** A slow zone of many nodes loses its slots five times more slowly.
- **Tests.** `node_that_has_got_more_work_is_not_slow_for_its_lack_of_cores` and `wait_for_cores_explains_a_slightly_longer_round_trip`. The logs lacked the utilization, and that run was not repeated, so the first rule is inferred.
