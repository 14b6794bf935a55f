# A write got its 202 although its second node had refused the body

**Found by** the independent test of request histories, from the code.

**Cause.** At its limit of operations for an API key, an owner or a backup node dropped the body and reported success. A crash of the entry node would then have failed the call.

**Fix.** Both check the limit when the request arrives, and the write gets the 429 of that limit. A request that has passed the check is always held.

**Cost.** A key with 8,192 unconfirmed writes on a node is also refused for the namespaces that this node owns or backs up.

**Test.** `write_gets_no_challenge_unless_a_second_node_holds_its_body`.

**Remains.** If the backup node does not answer within 500 ms, the write goes on, so that a slow node fails no write of another one.
