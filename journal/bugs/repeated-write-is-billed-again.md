# The repeat of a write is billed again

- **Open. Found by** the independent test of the runbooks. Release 0.4.0 has it too.
- **Symptom.** One copy, sent five times with one `Idempotency-Key`, has five times the `written_bytes`.
- **Cause.** The handlers meter each successful response.
- **Failed attempt.** A response from a receipt was not metered. The independent test of that fix showed that a write whose client times out during its swap, and repeats it, was then never billed: 0 of 10.
  Its first handler is dropped before it meters. So the change was reverted.
- **Next.** Meter in the commit, which outlives the handler. That was not built.
- **Test.** The expected failure `usage_omits_the_repeats_of_a_key`.
