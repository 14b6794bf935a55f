# A merge leaked its output every 2 s while the store refused swaps

- **Found by** the independent test of the fixes of disks and swaps.
- **Symptom.** With a 403 for each PUT of a head, the bucket held 38 times the namespace's bytes after 80 s.
- **Cause.** [A refused swap keeps its objects](repeated-swap-conflicts-with-itself.md), and each retry built a new output.
- **Fix.** After a refusal, the merge keeps its inputs reserved, and rewrites only the head until the store stops refusing that.
- **Rejected.** A backoff up to 10 minutes still leaks 144 outputs a day.
- **What remains.** One output waits for the sweep. So do the objects of a refused write or copy, which a purge cannot reach if the name has no head.
- **Test.** `merge_uploads_one_output_while_swaps_are_refused`.
