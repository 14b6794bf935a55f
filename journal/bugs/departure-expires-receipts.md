# A member's departure expired the receipts of a node with a wrong clock

- **Found by** the independent test of the fixes of order and retries.
- **Symptom.** One of three clocks was constantly 11 minutes ahead, and another node stopped. Retries then overwrote newer writes in 36 of 60 namespaces.
  Before [the median](clock-step-expires-receipts.md), they did so in 12.
- **Cause.** Two clocks have no majority, and the node's own won the tie. So its time of receipts jumped forward.
- **Fix** (`clocks.rs`). In a tie, the previous median continues on the monotonic clock, between the two middle values. Each heartbeat updates it.
  A node that starts beside only one other [continues the median of that one](clock-step-expires-receipts.md).
- **Test.** `retry_is_recognized_while_one_of_two_remaining_clocks_is_wrong`.
