# `code-search sync --base` uploaded an ignored file

- **Found by** the independent test of clients and connectors.
- **Symptom.** After `git rm --cached .env` and an entry in `.gitignore`, the current secrets reached the overlay.
- **Cause.** Each path of `git diff` was read from disk.
- **Fix.** Only the paths that a whole sync would read are read. Any other path of the commit becomes a tombstone. A new binary or blank file hides nothing, so it no longer takes one of the 10,000 shadowed values of a query.
- **Test.** `test_edited_file_that_git_ignores_is_a_tombstone`, `test_new_file_without_text_needs_no_tombstone`.
