# `--skip-column` was ignored inside a list of objects or a map

- **Found by** the independent test of clients and connectors.
- **Symptom.** The excluded field was stored, and a misspelled name was accepted silently.
- **Cause.** Names were compared only while objects were flattened.
- **Fix.** They are also compared while JSON text is written. A name that matches nothing gets a warning before the first write; it is no error, since one command may serve files with different columns.
- **Test.** `test_skipped_field_is_removed_from_a_list`.
