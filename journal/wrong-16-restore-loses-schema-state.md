# A restore lost untyped attributes, inferred types and the tokenizer's revision

**Found by** the independent test of the operator's tools.

**Symptom.** A restored namespace refused a filter and a write that its source accepted, and ranked other rows.

**Cause.** The export saved the schema of the metadata route, which omits the inference state and calls every revision
`code`.

**Fix.** `pin_snapshot` also returns `restore_schema`, with the exact revision and the setting `inferred`, which writes
accept. It does so from format version 3 on, because an older node would refuse the setting. Earlier exports cannot be
repaired.

**Rejected.** Leaving inferred attributes out of the schema: their other settings, and the type of one without values, would
be lost.

**Test.** `restored_namespace_has_the_inference_state_and_tokens_of_its_source`.
