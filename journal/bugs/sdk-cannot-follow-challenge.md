# Some SDKs could not complete a confirmed write

- **Symptom.** Every write of the Python SDK 2.2.0 was a 404. With the poll loop of the Go and Java SDKs, 8 of 20 writes still got a 202 after 20 polls
  when another node was deployed between the 202 and the poll. That loop was copied from their source; those two SDKs were not run.
- **Cause.** Every SDK sends `Prefer: respond-async` by itself, and the design had been checked against one version each for Python and TypeScript.
  Python 2.2.0 appends a relative `Location` to its base URL. Go and Java poll only the first `Location`, so they never answer a second challenge.
  Java also reads a poll's 404 as a malformed response.
- **Fix.** A request that names its SDK gets a 202 only from Python, TypeScript and Ruby 2.3.0 or later. Any other gets the synchronous answer and the TCP probe.
  Python 2.3.0, 2.4.0, 2.14.0 and 3.5.1, TypeScript 2.5.0, 2.8.0 and 2.17.1, and Ruby 2.13.0 failed no write while a node was killed.
- **Alternatives, not built.** An absolute `Location` breaks behind a proxy that removes a prefix. A 303 for each later challenge may serve Go and Java, but needs a test with those SDKs.
- **Test.** `sdk_that_cannot_follow_every_challenge_gets_a_synchronous_answer`.
