# A slow handover gave unconfirmed writes a 429

**Symptom.** During a rolling deploy, a plain HTTP client occasionally got a retryable 429 for a write that overlapped no other. Release 0.3.0 had none.

**Cause.** A new owner does not know the rows of its predecessor's commits, and assumed that they had arrived as late as its own activation. A write that had waited over 400 ms for that
activation was therefore older than any commit beyond the version that its entry node had read, after 100 ms. If the draining node's last swap took over about 200 ms, both held: the
swap landed after that read, and the node held its term for another 400 ms.

**Wrong guess.** Slowing the storage of all nodes by up to 80 ms did not reproduce it, nor did two deploys of real processes with 1,268 saves. Slowing only the draining node by 250 ms
refused 7 of 1,600 writes. That this caused the observed 429s is an inference: they left no log.

**Fix.** No write that arrives after a term has ended commits under it. From format version 4 on, a release states how long ago that was, and the new owner uses that bound.

**Test.** `handover::unconfirmed_writes_to_distinct_rows_succeed_throughout_a_deploy`.
