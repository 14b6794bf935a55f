# `code-search sync` crashed if its cache was deleted or damaged

**Found by** the second independent test of clients.

**Symptom.** A traceback of `sqlite3`, although the manual calls the cache safe to delete.

**Cause.** One connection lasted the whole sync, and no error was handled.

**Fix.** Each batch opens the file. A failure counts as a miss, and a damaged file is removed.

**Test.** `test_cache_is_recreated_after_deletion_or_damage`.
