# A write overtook a queued copy after 2 s

- **Found by** the independent test of the fixes of copies, as a lead: pipelined copies got more 429s than on `d7be2ea`.
- **Symptom.** 200 clients each sent an upsert, a deletion, a copy of 4 MB and an upsert, 50 ms apart, while swaps took 300 ms longer.
  138 and 148 copies were refused as overtaken, and 163 and 147 on `d7be2ea`. So this load shows no regression.
- **Cause.** A copy set its footprint only after the queue of copies, and a branch never did. Later writes wait only 2 s for a write with unknown rows.
- **Fix.** Both set it first, so later writes wait for three quarters of their time. A queued copy into a namespace with rows and no earlier write does not, since it will be refused.
- **Cost.** Those writes wait up to 7 s. After that they still overtake the copy, as they do a running one.
- **Test.** `write_waits_for_a_queued_copy_and_for_a_slow_branch`.
