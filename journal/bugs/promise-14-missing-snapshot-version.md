# Some responses stated no snapshot version

**Found by** the review of the documents against the brief.

**Symptom.** The responses of the schema, purge, recall, `explain_query` and cache hint routes had no version.

**Cause.** Their handlers dropped the version of the head that they had used.

**Fix.** Each body has `snapshot_version`. The SDKs take every field of a schema response for an attribute, so those routes use the
header `X-Snapshot-Version`. A listing and an error describe no snapshot, and have none.

**Test.** `schema_and_diagnostic_responses_state_their_snapshot_version`.
