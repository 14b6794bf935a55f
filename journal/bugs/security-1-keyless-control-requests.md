# A client without a key got a healthy node evicted

- **Found by** the independent stress test.
- **Symptom:** pipelined `POST /internal/cluster` requests on 3,000 connections delayed a node's heartbeats until it was evicted.
- **Cause:** the listener kept a connection on the control thread because of its first bytes, or its ALPN name, and also after a 403.
- **Fix:** the listener parses the first request's headers and authenticates them before it keeps the connection. Any other connection goes to the request
  threads, and closes after one unauthenticated request. With TLS, the client's hello must carry a token that derives from the secret, once the cluster has format version 3.
- **Cost:** a membership message whose headers arrive in pieces closes its connection.
- **Test:** `request_without_a_key_is_the_last_of_its_connection`.
