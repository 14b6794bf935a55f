# `code-search sync` failed in a git hook of a checkout with a submodule

**Found by** the independent test of the fixes to the commands.

**Symptom.** "index file open failed: Not a directory".

**Cause.** Git gives a hook `GIT_INDEX_FILE`, and at times `GIT_DIR`. The submodule's `git ls-files` inherited them.

**Fix.** Commands in a submodule run without the variables that select a repository.

**Test.** `test_submodule_is_listed_in_a_git_hook`.
