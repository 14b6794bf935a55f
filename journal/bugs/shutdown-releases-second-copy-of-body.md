# A shutdown dropped both copies of an unpolled write

- **Found by** the independent test of nodes. Release 0.4.0 has it too.
- **Symptom.** After a SIGTERM of the entry node, a poll 15 s after the 202 got `unknown_outcome` for good. After a SIGKILL it committed.
- **Cause.** A closing node drops such a body after 10 s, and ended the operation as it does after a timeout, which releases the second holder's copy.
- **Fix.** A closing node releases no copy without a result. The second holder keeps it for its own 75 s.
- **Cost.** That memory, which still yields to other bodies after 10 s.
- **Test.** `second_holder_answers_a_late_poll_after_a_shutdown_of_the_entry_node`.
