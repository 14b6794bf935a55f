# A large patch waited for memory inside its commit

- **Found by** a review of [the fix](large-patch-refused-after-its-start.md) that caused it. It was reproduced only in virtual time.
- **Symptom.** While other tenants held the memory of writes, the commit of a large patch made other writes of its namespace miss their deadlines.
- **Cause.** The patch's longer wait stayed on its ticket, so it also applied when the commit rewrote the rows that had changed since the build.
- **Fix.** Inside the commit it waits 7 s, as any write does. It then leaves the commit, and waits outside for the memory of those rows.
- **Failed attempt.** Ending the longer wait alone gave the patch a 429 after its build.
- **Test.** `large_patch_does_not_block_its_namespace_until_it_gets_memory`.
