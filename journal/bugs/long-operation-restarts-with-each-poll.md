# An SDK call of over a minute never ended

- **Found by** the independent test of the SDKs, with a purge of 28,000 branches and with a large patch.
- **Symptom.** The call neither succeeded nor failed, whatever its timeout. Release 0.4.0 did not confirm a purge, and finished it in 150 s.
- **Cause.** The SDKs close a poll after 60 s, which ended the attempt. Its repeat started another, whose 202 renewed the SDK's retries.
- **Fix** (`operations/task.rs`).
  - After 45 s an SDK's poll gets `running`, after which it polls again until its own timeout.
  - An attempt of that age outlasts a closed poll by 12 s, so the repeat joins it. That also covers a proxy's timeout. Its order rests on the answered challenge, as before.
  - After five 202s, the repeat of a closed poll gets a final error. So a client with a shorter timeout fails.
- **Not chosen.** A 202 instead of `running`: the Python SDK gives each nested poll loop only the 60 s of one poll. For that reason it gets no `running` after a second 202, and then has five polls of 60 s.
- **Cost.** Such an attempt can run for 12 s after its client has left.
- **Tests.** `cluster/operations/long_attempts.rs`.
