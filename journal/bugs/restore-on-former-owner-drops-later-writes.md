# A restore on a node with the lost head dropped the writes after a rollback

**Found by** the independent test of the fixes of lost data.

**Cause.** That node took a stored head with a lower sequence for a damaged one, and replaced it without a restore point.

**Fix.** The restore reads such a head without the cache, and replaces it as an intact one. It supersedes the cached head too.

**Limit.** A `DELETE` on such a node still leaves no restore point. That was not reproduced.

**Test.** `restore_on_a_node_with_the_lost_head_keeps_the_later_writes`.
