# A striped copy failed while a larger one ran

- **Found by** the independent test of the operator's procedures.
- **Symptom.** A copy of 2 MB between buckets got a 429 at its deadline while one of 400 MB ran on its node.
- **Cause.** The block cache passes one striped object at a time, to bound its memory. That wait followed the [queue of copies](concurrent-copies-miss-deadline.md), so it counted toward the deadline.
- **Fix.** The queue admits one copy with a striped segment at a time.
- **Rejected.** One striped copy for each size class would triple that memory.
- **Cost.** Such a copy can wait for a much larger one. Striped copies within one bucket also take turns, since the store may refuse to copy them.
- **Wrong guess.** The first script slowed the large copy by a link of 8 MB/s. It still failed after the fix, because every small request then took over 1 s.
- **Test.** `wait_for_other_striped_copies_does_not_count_toward_the_deadline`.
