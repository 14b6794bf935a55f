# loss-4: the glob `**/` matched every string

- **Found by** the independent test of keyword and filter results.
- **Symptom.** `delete_by_filter` with `"**/" + name` and an empty name deleted every row.
- **Cause.** `globset` treats `**/` like `**`. It also mistranslates `**` at the end of an alternative: `{**/**}` and `{a\,**}`.
- **Fix.** `normalize_wildcards` reduces each run of stars to `*`, which also matches `/`, unless it is the component `**/`. After a final `**/` it appends an empty alternative.
- **Not chosen.** A translator of our own would have to repeat the library's rules for classes and escapes.
- **Cost.** The binder translates each glob.
- **Test.** `a_directory_wildcard_matches_only_directories`.
