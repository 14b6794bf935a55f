# Waiting uploads exceeded the memory bound

- **Found by** a fault test with 8,000 uploads that each sent 200 kB of 1 MB.
- **Symptom.** Each took about 140 KiB outside every budget.
- **Cause.** Once a body is polled, its connection reads ahead. So does that of a refused body which is discarded.
- **Fix.** While others wait for memory, a body of a declared size reserves it before it is read. At most 512 refused bodies are read at once. The same test peaks at 577 MiB.
- **Cost.** A refused upload may wait for its turn to be discarded.
- **Tests.** `uploads_are_not_read_while_they_wait_for_memory_or_for_their_disposal`.
