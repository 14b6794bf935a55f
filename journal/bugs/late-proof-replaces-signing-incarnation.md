# A late proof replaced the incarnation that a member signs with

Found by simulation seed 44164: after all faults had ended, the only member refused every join as unreachable. The code of 0.3.0 has the same cause.

A paused node renewed its incarnation and joined, while the PUT of its earlier incarnation's proof was still in flight. That PUT's completion made the
earlier incarnation the signer again, and its proof was then deleted. Every peer rejected the node's requests, and only a newer map would have corrected the signer.

A proof now counts only while its incarnation is the node's. The seed is in `regression_seeds_keep_every_guarantee`.
