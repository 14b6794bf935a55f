# The keyed repeat of a metadata update returned a later state

- **Found by** the independent check of recorded histories.
- **Symptom.** The repeat of a `PATCH` returned the current version instead of its own, and `unknown_outcome` once the namespace was deleted.
- **Cause.** The handler discarded the outcome of the commit, and read the metadata again.
- **Fix.** The response has the update's version and flag. A receipt holds no schema or sizes, so those fields stay current, as in a repeated schema
  update, and are empty for a deleted namespace.
- **Cost.** None.
- **Test.** `repeat_of_a_metadata_update_returns_its_first_version`.
