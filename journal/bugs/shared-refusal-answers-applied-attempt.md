# Another node's refusal answered an attempt that had applied

Found by simulation seed 49707. The entry node of a confirmed `DELETE` got a 404, but a partition held back both its response and its message to the backup node.
The poll fell back to the backup node, whose own attempt deleted the namespace, which had been created meanwhile. The delayed message then ended that attempt with the 404.

A running attempt now accepts only a success from another node, since a refusal says nothing about other attempts. The seed is in `regression_seeds_keep_every_guarantee`.
