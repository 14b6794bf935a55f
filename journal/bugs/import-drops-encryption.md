# An encrypted namespace's export was imported unencrypted, without a notice

- **Found by** the independent test of clients and connectors.
- **Cause.** The export did not record the key.
- **Fix.** The exported schema has it as the setting `encryption` of `id`. A new namespace takes it. An existing one keeps its own, with a warning if it has none.
- **Cost.** Release 0.4.0 refuses such a schema. JSON Lines without a schema file cannot name the key.
- **Test.** `test_export_is_imported_with_its_key`.
