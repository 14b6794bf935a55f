# `code-search` uploaded ignored files from a hook of a linked worktree

- **Found by** the independent test of clients and connectors.
- **Symptom.** `code-search -C src sync` in a commit hook uploaded the ignored `src/.env` to a new namespace. `ask --path` with a name that is not UTF-8 ended in a traceback.
- **Cause.** Git gives that hook `GIT_DIR` without `GIT_WORK_TREE`, so `git -C src` took `src` as the root. `--path` did not escape its bytes as `sync` does.
- **Fix.** The repository variables apply only together with `GIT_WORK_TREE` or `core.worktree`, as absolute paths. `--path` escapes such bytes.
- **Failed attempt.** The first fix overlooked `core.worktree`, and the second honored it in a submodule's linked worktree. Independent tests showed both.
- **Tests.** `test_configured_worktree_is_found_in_a_git_hook`, `test_root_of_a_linked_worktree_is_found_in_a_git_hook`, `test_path_that_is_not_utf8_selects_its_files`.
