# A partial patch never committed

**Found by:** The independent test of the data lifecycle.

**Symptom:** A patch of 50,000 rows with 5.6 KB of indexed text was a 503 after over 20 s each time, also with `allow_partial`.

**Cause:** The row limit ignored the time of the build.

**Fix:** A partial patch stops at an estimated cost, or after 30% of its time. If its build takes 60% of the rest, it starts again with an
eighth of the cost. It does not rewrite rows that already have its values, so a filter that still matches them makes progress too.

A small fixed limit was rejected, since it would split patches that complete in one request.

**Cost:** A slow attempt wastes its time. A patch whose filter alone outlasts the deadline is still a 503. A [complete patch](complete-patch-never-commits.md) has its own fix.

**Tests:** `partial_patch_makes_progress_if_its_build_is_too_slow`.
