# A restore lost untyped attributes, inferred types and the tokenizer's revision

**Found by** the independent test of the operator's tools.

**Symptom.** A restored namespace refused a filter and a write that its source accepted, and ranked other rows.

**Cause.** The export saved the schema of the metadata route, which omits the inference state and calls every revision
`code`.

**Fix.** `pin_snapshot` also returns `restore_schema`, with the exact revision and the setting `inferred`, which writes
accept. Earlier exports cannot be repaired.

The first fix returned it only from format version 3 on, because a 0.2.0 node refuses the setting. That left the backups of a
cluster under `--max-format-version 2` inexact for good. Now every export is exact, and `import` omits the settings, with a
warning, from a request that such a node has refused. The node cannot decide: in the map, a 0.2.0 member looks like a newer one under
that option.

**Rejected.** Leaving inferred attributes out of the schema: their other settings, and the type of one without values, would
be lost.

**Test.** `restored_namespace_has_the_inference_state_and_tokens_of_its_source`, `pin_has_the_restore_schema_under_format_version_2`.
