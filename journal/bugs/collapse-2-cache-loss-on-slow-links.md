# A cache loss on slow links failed most queries for minutes

- **Found by** the independent test of limits, after the run on 300 nodes (known-20).
- **Symptom.** Six nodes with 20 MB/s each answered a fifth of the queries within 2 s, loaded nothing, opened hundreds of connections a second, and demoted and evicted each other.
- **Causes.** First [the units](collapse-1-slowdown-fills-link-indefinitely.md). Without them three remained.
  The limit of one query applied to each bucket, while the bottleneck was the node's link. Loads had one connection among hundreds. And the link's queue looked like a fault of peers.
- **Fix.** [One window](../link-window.md) bounds the reads over the link, admits each query once, and gives loads a third. [A node's own delay](../local-delay.md) extends the timeouts by which it judges others.
- **Demotions.** With the window, two of six nodes still gave up their slots for slow links to their peers, and a third of the bandwidth then stayed idle.
  A node reported its shortest round trip, which is zero if one of its peers shares its machine. So the others stood out while all links were full. It now reports the lower median as their baseline.
  Its own transfers explain a delay from 4 MB/s on, instead of 20. At most a tenth of the nodes, or one, is demoted in 30 s.
- **Cost.** While a link is overloaded, the loads' share is refused to queries. Several slow nodes of a small cluster are demoted 30 s apart.
- **Tests.** `overloaded_link_answers_or_refuses_each_query_in_time_and_leaves_a_share_to_loads`, `peer_on_the_same_machine_hides_no_queue_from_the_others`, `slow_nodes_give_up_their_slots_one_after_another` and `cache_loss_on_slow_links_fails_most_queries.py`.
