# A repeated poll of a schema update lacked its version

**Found by** a comparison of the manual with the promise that every response states its version.

**Cause.** The schema routes state it in a header, and a node kept only the status and body of a finished operation.

**Fix.** A result keeps that header. A backup node gets it in a new message, from format version 5.

**Tests.** `repeated_poll_of_a_schema_update_states_its_version`, `backup_node_states_the_version_of_a_schema_update`.

**Remains.** The Python and TypeScript SDKs build a new response from the body of a poll, and so drop the header that the node sends. They take each field of that body for an attribute.
A field inside an attribute was rejected: the results of `update_schema` and `schema` would differ. A `write` with only `schema` makes the same change, and has the version in its body.
An answer without a poll would keep the header, but lose the order behind a proxy. The expected failure is `test_schema_update_states_its_version`.
